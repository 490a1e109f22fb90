// The local socket in a relay's StateDirectory, through which `wharf cluster` asks it something. A request is a word and any argument, and its
// answer is one message. The database's readers may ask, and the relay is told whether that is its own user or root.
// Those two have a second socket to themselves, so that no reader can fill their queue.
#pragma once

#include <array>
#include <functional>
#include <list>

#include "host/state_directory.h"
#include "platform/file.h"
#include "protocol/context.h"

namespace wharf::cluster {

class AdminSocket {
 public:
  using Answer = std::function<std::string(const std::string& request, bool is_trusted)>;

  // The caller has locked `home`. Throws Refused.
  explicit AdminSocket(const StateDirectory& state_dir);
  AdminSocket(const AdminSocket&) = delete;
  AdminSocket& operator=(const AdminSocket&) = delete;
  ~AdminSocket();

  void open_to_readers_of(const platform::File& main);  // until then it is private
  // Answers whatever has been asked, and waits for nobody. A request whose asker has given up is dropped.
  void serve(const Answer& answer, Time now);

 private:
  struct Visitor {
    Descriptor socket;
    Time came_at;
  };

  struct Entrance {
    const char* name;
    Descriptor listener;
    std::list<Visitor> visitors{};
  };

  Entrance listen_at(const char* name) const;

  std::filesystem::path path_;
  Descriptor directory_;
  std::array<Entrance, 2> entrances_;
  uint64_t rights_ = 0;  // a digest of the database's, when the readers' socket last got them
};

struct AdminAnswer {
  bool has_relay = false;
  std::optional<std::string> text;  // none if the relay did not answer in time
};

AdminAnswer ask_relay(const StateDirectory& state_dir, const std::string& request,
                      Time timeout);  // throws Refused

}  // namespace wharf::cluster
