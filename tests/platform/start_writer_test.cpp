#include "platform/start_writer.h"

#include <csignal>

#include "operations/fixture.h"
#include "platform/calls.h"

namespace wharf::test {
namespace {

using platform::Access;
using platform::File;
using platform::StartWriter;

// One that has written so often that it has its mapping.
struct BusyWriter {
  BusyWriter() {
    for (uint32_t round = 0; round < StartWriter::calls_before_mapping; ++round) write('a');
  }
  void write(char letter) {
    std::array<char, StartWriter::start_bytes> bytes{};
    bytes.fill(letter);
    writer.prepare();
    writer.write(bytes);
    EXPECT_EQ(read_file(dir.file()), std::string(bytes.size(), letter));
  }

  TempDir dir;
  File file = File::open(dir.file(), Access::create).value();
  StartWriter writer{file};
};

void with_busy_writer(const std::function<void(BusyWriter&)>& body) {
  Child child([&] {
    BusyWriter busy;
    body(busy);
  });
  EXPECT_TRUE(child.succeeds()) << child.ending();
}

TEST(StartWriting, ABusyWriterMakesNoWriteCall) {
  with_busy_writer([](BusyWriter& busy) {
    calls.on_write = [](auto&&...) { ADD_FAILURE(); };
    busy.write('b');
  });
}

TEST(StartWriting, AFileThatWasCutIsWrittenThoughTheProgramBlocksEverySignal) {
  with_busy_writer([](BusyWriter& busy) {
    sigset_t all;
    sigfillset(&all);
    for (uint32_t round = 0; round < 3 * StartWriter::calls_before_mapping; ++round) {
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      busy.file.truncate(0);
      busy.write('b');
    }
  });
}

TEST(StartWriting, AProgramThatHasTakenBusErrorsForItselfGetsNone) {
  with_busy_writer([](BusyWriter& busy) {
    std::signal(SIGBUS, SIG_DFL);
    busy.file.truncate(0);
    busy.write('b');
  });
}

}  // namespace
}  // namespace wharf::test
