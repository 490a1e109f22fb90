// The directory .NAME-relay beside a database, in which its relay keeps what is no part of the database: the standbys
// that it has seen, where etcd is, an unfinished copy, and the socket for commands. Losing it costs only time.
#pragma once

#include <filesystem>
#include <map>

#include "net/sockets.h"

namespace wharf::cluster {

// Everything here throws Refused or Error.
class Home {
 public:
  // The database need not exist.
  explicit Home(const std::filesystem::path& database);

  const std::filesystem::path& database() const { return database_; }
  const std::filesystem::path& directory() const { return directory_; }

  // Makes the directory if need be. False if a relay, or a command in its place, has the database. The lock lasts as
  // long as this object.
  [[nodiscard]] bool try_lock();
  bool is_new() const { return is_new_; }  // whether try_lock had to make the directory
  // From now on no program creates a database at that name.
  void claim_name() const;

  bool has(const std::string& name) const;
  std::optional<std::string> read(const std::string& name) const;
  void replace(const std::string& name, std::string_view bytes) const;  // in one durable step
  bool remove(const std::string& name) const;                           // durably. False if there was none

  // The address of each host that has followed this one, and of the last that it has followed, by name. Only the relay's user is shown any.
  std::map<Name, std::string> standbys() const;
  void add_standby(const Name& name, const std::string& address) const;
  void note_primary(const Name& name, const std::string& address) const;
  bool remove_standby(const Name& name) const;
  // Whether that list may lack some.
  bool has_forgotten() const;
  void set_forgotten(bool has_forgotten) const;

 private:
  void remember(const Name& name, const std::string& address) const;
  void end_hold_if_alone() const;

  std::filesystem::path database_;
  std::filesystem::path directory_;
  std::optional<Descriptor> lock_;
  bool is_new_ = false;
};

}  // namespace wharf::cluster
