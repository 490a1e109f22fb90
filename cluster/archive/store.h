// Where an archive lies: named objects, in a folder or under a prefix of an S3 bucket. docs/internals/archive-format.md says which.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "encryption/keys.h"
#include "platform/file.h"

namespace wharf::archive {

struct Listed {
  std::string name;
  uint64_t bytes = 0;
};

struct Keys {
  std::optional<encryption::PublicKey> to_encrypt{};
  std::vector<encryption::PrivateKey> to_decrypt{};
};

// Any thread may call it. Failures are Errors, and Errc::io is for those that may pass.
class Store {
 public:
  explicit Store(std::string place) : place_(std::move(place)) {}
  virtual ~Store() = default;

  const std::string& place() const { return place_; }
  virtual std::string full_name() const { return place_; }  // which tells it from any other
  std::string place_of(const std::string& name) const { return place_ + "/" + name; }

  // Durably, and in one step. If it throws, the object may still appear, at any later time.
  virtual void put(const std::string& name, ByteSpan bytes) = 0;
  // The same, for some of the rows of an object that exists. It gets that one's rights.
  virtual void put_part_of(const std::string& /*whole*/, const std::string& name, ByteSpan bytes) {
    put(name, bytes);
  }
  // An object that the disk cannot read comes back empty, and so counts as damaged. One in cold storage is Errc::corrupt.
  virtual std::optional<std::string> get(const std::string& name) = 0;
  virtual void remove(
      const std::vector<std::string>& names) = 0;  // durably, in any order. They need not exist
  // All that is under a folder, by name. Of objects that are put meanwhile in that order, it gives only the first ones.
  virtual std::vector<Listed> list(const std::string& folder) = 0;
  // An object's file, if it has one, for the rights of what is restored from it.
  virtual std::optional<platform::File> file_of(const std::string& /*name*/) { return std::nullopt; }

  uint64_t failed_reads() const { return failed_reads_; }

  Keys keys;  // for the rows in its objects. They are set before its first use

 protected:
  std::atomic<uint64_t> failed_reads_ = 0;

 private:
  std::string place_;
};

inline constexpr size_t object_bytes_max = 64 << 20;

struct StoreOptions {
  std::string place;       // a path, or s3://BUCKET/PREFIX
  std::string endpoint{};  // for S3, if the environment is not to say
  // The database that is archived. A folder is then made if need be, and its files are no more readable than this.
  const platform::File* database = nullptr;
  std::function<bool()> interrupted = [] { return false; };
  std::string public_key_file{};
  std::string private_key_file{};
};

// Errc::invalid_argument if they are malformed or incomplete. It looks neither at the place nor for credentials.
void check_settings(const StoreOptions& options);
std::unique_ptr<Store> open_store(const StoreOptions& options);
std::unique_ptr<Store> open_folder(const StoreOptions& options);
std::unique_ptr<Store> open_s3(const StoreOptions& options);

}  // namespace wharf::archive
