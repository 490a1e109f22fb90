// The two ends of writing from any host, as a relay sees them. docs/internals/forwarding.md explains the whole.
//
// A standby's Courier and an Applier on the primary exchange *messages*, which the relays carry without looking inside. A *link*
// joins one Courier to one new Applier. It delivers messages whole, in order and at most once, until it is lost for good. It may
// be lost at any time, and the two ends need not hear of that together. No message of one link may be delivered on another.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "platform/process.h"

namespace wharf {
class Handle;
}
namespace wharf::replica {
class Replica;
}
namespace wharf::txn {
class Engine;
}

namespace wharf::txn::forward {

inline constexpr size_t message_bytes_max = 64 << 10;

// One at a time for each database, in the relay of every host of a quorum. For the Replica's thread. No call waits.
// Its beginning and its end each count as the loss of a link.
class Courier {
 public:
  Courier(Handle& handle, replica::Replica& replica);
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;
  ~Courier();

  // Whether the operator lets this host's programs write. While that is so they wait for a link, up to their timeout, and otherwise
  // a standby gives Errc::not_primary. It lasts through elections and past this object. A session starts without it, so call this
  // before its first reads are released, and on the primary too.
  void allow(bool is_allowed);
  // Call it as early, for a host that has had that right. It needs a link too, which settles what it sent then.
  void expect_link();

  // Call it once this host follows a primary that will make an Applier for it. A primary that takes writes
  // links to itself, which settles what its programs had sent before. Any earlier link is lost.
  void begin_link();
  void lose_link();  // it may be called when there is none

  // The next messages for the primary: about `bytes_max` of them, and none without a link. Replica::await_news wakes for them.
  // It also wakes workers whose commits have come. So call it after every turn of the loop, and about every 100 ms.
  std::vector<std::string> take(size_t bytes_max);
  bool has_messages() const;  // a few loads, for Replica::poll_news
  // A message from the Applier. It may come before or after the commits that it speaks of, but behind them is quicker.
  // After Errc::invalid_argument, lose the link.
  void deliver(std::string_view message);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// One for each link, on the primary. Use it on one thread, and never in the relay's loop: `apply` waits as any commit may, for up
// to about the engine's timeout, though not for a flush. Appliers may share an Engine, which must be able to write.
// It may outlive its host's time as the primary, and run beside a later one for the same host.
class Applier {
 public:
  using Send = std::function<void(std::string message)>;  // called inside `apply`

  // `host` is the name that the standby has in the cluster. If it may not write, its link only fences the earlier ones.
  Applier(Engine& engine, std::string_view host, Send send, bool may_write = true);
  Applier(const Applier&) = delete;
  Applier& operator=(const Applier&) = delete;
  ~Applier();  // gives up what it holds for the host. It does not wait

  // Pass all the messages that have come, since they share commits. They may be any bytes. Returns how soon to call again if
  // no message comes, then with none. After an Error, which says why, lose the link and make no further call.
  platform::Nanos apply(std::span<const std::string> messages);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wharf::txn::forward
