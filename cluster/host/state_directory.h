// The directory .NAME-relay beside a database, in which its relay keeps what is no part of the database: the host's record,
// an unfinished copy, and the socket for commands. Losing it costs only time.
#pragma once

#include <filesystem>

#include "host/record_file.h"
#include "net/sockets.h"

namespace wharf::cluster {

// Everything here throws Refused or Error.
class StateDirectory {
 public:
  // The database need not exist.
  explicit StateDirectory(const std::filesystem::path& database);

  const std::filesystem::path& database() const { return database_; }
  const std::filesystem::path& directory() const { return directory_; }

  // Makes the directory if need be. False if a relay, or a command in its place, has the database. The lock lasts as
  // long as this object.
  [[nodiscard]] bool try_lock();
  bool is_new() const { return is_new_; }  // whether try_lock had to make the directory
  // Stores the record, after which no program creates a database at that name. Any database there must have been opened as
  // a member, since the notes go that held an older release's primary.
  void claim_name(const Name& name, const std::string& address, const std::string& key_file = {}) const;

  RecordFile& record() const { return record_; }

 private:
  std::filesystem::path database_;
  std::filesystem::path directory_;
  mutable RecordFile record_;
  std::optional<Descriptor> lock_;
  bool is_new_ = false;
};

// Whether the relays of those two databases share no key, and so are of two clusters. False if this user cannot tell.
bool have_other_keys(const std::filesystem::path& database, const std::filesystem::path& other);

}  // namespace wharf::cluster
