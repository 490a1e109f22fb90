#include "gateway/dataset.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

#include "gateway/schema.h"
#include "harness/clock.h"
#include "harness/crew.h"
#include "harness/system.h"

namespace bench::gateway {
namespace {

namespace fs = std::filesystem;

constexpr const char* manifest_name = "gateway.json";

bool has_files(const fs::path& directory) {
  return std::ranges::any_of(fs::directory_iterator(directory),
                             [](const auto& entry) { return entry.path().filename() != "lost+found"; });
}

}  // namespace

Dataset::Dataset(const fs::path& directory, Store store, double gb)
    : directory_(fs::weakly_canonical(fs::absolute(directory))),
      store_(std::move(store)),
      container_count_(std::llround(gb * containers_per_gb)) {
  store_.path = directory_ / "gateway.db";
  store_.tables = table_names();
  fs::create_directories(directory_);
  lock_ = checked(open(directory_.c_str(), O_RDONLY), "open " + directory_.string());
  if (flock(lock_, LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(directory_.string() + " is in use by another benchmark");
  }
  if (read_manifest()) return;
  write_manifest(false);
  store_.remove_files();
  load();
  write_manifest(true);
}

bool Dataset::is_loaded(const fs::path& directory) {
  std::ifstream file(directory / manifest_name);
  return file && Json::parse(file).at("loaded");
}

Dataset::~Dataset() {
  close(lock_);
}

void Dataset::set_checked_rows(CheckedRows rows) {
  checked_rows_ = rows;
  write_manifest(true);
}

// Returns whether the data is there.
bool Dataset::read_manifest() {
  std::ifstream file(directory_ / manifest_name);
  if (!file) {
    if (!has_files(directory_)) return false;
    throw std::runtime_error(directory_.string() + " holds other files; name an empty or new directory");
  }
  const Json manifest = Json::parse(file);
  if (!manifest.at("loaded")) {
    fmt::print(stderr, "The last load of {} did not finish; starting it again.\n", directory_.string());
    return false;
  }
  if (manifest.at("engine") != store_.engine || manifest.at("containers") != container_count_) {
    throw std::runtime_error(
        fmt::format("{} was loaded with --engine {} --gb {}; use those, or another directory",
                    directory_.string(), manifest.at("engine").get<std::string>(),
                    manifest.at("containers").get<double>() / containers_per_gb));
  }
  checked_rows_ = {manifest.at("events"), manifest.at("ledger")};
  return true;
}

void Dataset::write_manifest(bool loaded) const {
  const Json manifest = {{"engine", store_.engine},
                         {"containers", container_count_},
                         {"loaded", loaded},
                         {"events", checked_rows_.events},
                         {"ledger", checked_rows_.ledger}};
  replace_file(directory_ / manifest_name, manifest.dump() + "\n");
}

void Dataset::load() const {
  fmt::print(stderr, "Loading {} containers into {}\n", container_count_, store_.path.string());
  const uint64_t begin_ns = now_ns();
  run_in_child([&] {
    const auto connection = store_.connect(Access::alone);
    connection->load(containers, [&](const Visitor& append) {
      for (uint64_t number = 0; number < container_count_; ++number) {
        append(Container::key_of(number), Container{number}.value());
      }
    });
    connection->load(accounts, [&](const Visitor& append) {
      for (uint64_t number = 0; number < account_count; ++number) {
        append(Account::key_of(number), Account{number}.value());
      }
    });
    return Json();
  });
  fmt::print(stderr, "Loaded {:.0f} MB in {:.1f} s\n", to_mb(store_.main_bytes()),
             to_seconds(now_ns() - begin_ns));
}

}  // namespace bench::gateway
