#include "platform/linux/limits.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "support/temp_dir.h"

namespace wharf::platform {
namespace {

TEST(Limits, OnlyALimitOnWritesToTheFilesOwnDiskCounts) {
  EXPECT_EQ(write_interval_in("8:16 10\n8:1 100\n", "8:1", "", 1), 10 * millisecond);
  EXPECT_EQ(write_interval_in("8:16 10\n", "8:1", "", 1), 0);
  const std::string version_2 = "254:0 rbps=5 wbps=4096000 riops=5 wiops=max\n";
  EXPECT_EQ(write_interval_in(version_2, "254:0", "wbps=", 4096), millisecond);
  EXPECT_EQ(write_interval_in(version_2, "254:0", "wiops=", 1), 0);
}

TEST(Limits, OnlyAVirtualDiskWithOneQueueOnOneCoreHasAnInterruptCore) {
  const test::TempDir top;
  const auto put = [&](const std::string& name, const std::string& text) {
    const std::filesystem::path path = top.file(name);
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  };
  const auto add_interrupt = [&](const std::string& number, const std::string& name,
                                 const std::string& cores) {
    put("sys/dev/block/254:0/msi_irqs/" + number, "msix");
    put("sys/kernel/irq/" + number + "/actions", name);
    put("proc/irq/" + number + "/effective_affinity_list", cores);
  };
  const auto core = [&] { return interrupt_core_in(top.file("sys"), top.file("proc"), "254:0"); };
  EXPECT_EQ(core(), no_core);
  put("sys/dev/block/254:0/device/vendor", "0x1af4");
  add_interrupt("35", "virtio1-config", "9");
  EXPECT_EQ(core(), no_core);
  add_interrupt("36", "virtio1-req.0", "4-7");
  EXPECT_EQ(core(), no_core);
  add_interrupt("36", "virtio1-req.0", "31");
  EXPECT_EQ(core(), 31);
  add_interrupt("37", "virtio1-req.1", "30");
  EXPECT_EQ(core(), no_core);
}

}  // namespace
}  // namespace wharf::platform
