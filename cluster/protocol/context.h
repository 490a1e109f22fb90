// What the parts of a node are given to work with, and what they ask of their host.
#pragma once

#include <chrono>
#include <optional>

#include "protocol/engine.h"
#include "protocol/messages.h"
#include "protocol/record.h"

namespace wharf::cluster {

using Time = std::chrono::microseconds;  // a span, or a reading of the host's monotonic clock

struct Settings {
  Time heartbeat = std::chrono::milliseconds(50);
  // A standby that has not heard its primary for this long wants an election. It doubles with each that fails.
  Time silence = std::chrono::milliseconds(500);
  // A link with no round trip for this long is closed. Imaging a machine and restoring it must take longer.
  Time link_timeout = std::chrono::seconds(1);
  // A voter that is away for this long stops being one, if the quorum stays as large without it.
  Time absence = std::chrono::seconds(5);
  Time etcd_poll = std::chrono::milliseconds(250);
  Time batch_gap{};  // the least time between two sendings of commits to one standby
  Time
      non_voter_gap{};  // with a quorum, the least between two messages to all the hosts with no vote, in turn
  size_t message_bytes = 256 << 10;  // of commits or of a copy; a single commit may be larger
  size_t step_bytes =
      256 << 10;  // of commits for one standby in one step, so that one that is far behind delays no other
  size_t catch_up_bytes = 16 << 10;  // the same for commits that a quorum has confirmed without that standby
  size_t window_bytes = 2 << 20;     // the most commits on their way to one standby; a slow link gets fewer

  // The host calls Node::step at least this often.
  Time tick() const { return heartbeat / 5; }
};

// One request to etcd: store `change`, if there is one and the revision is still this; then read the record.
struct EtcdRequest {
  std::optional<Record> change;
  uint64_t revision = 0;
};

struct EtcdAnswer {
  std::optional<StoredRecord> stored;  // without it, the change may be stored or not, even later
  bool changed = false;
  std::string failure;     // why there is no record
  bool is_absent = false;  // etcd says that it has none
  // It came on the connection of the answer before, and within 2 s of that by etcd's own clock. A restored machine gets no such answer.
  bool is_on_same_link = false;
};

// The host sends the messages first, and then closes the links.
struct Output {
  std::vector<std::pair<Name, Message>> messages;
  Names hang_ups;
  std::optional<EtcdRequest> etcd;
  std::vector<std::string> notes;   // for the operator
  std::optional<Name> mark;         // a link, for Participant::note_bytes_after_mark
  std::optional<Time> step_within;  // if a tick would be too long to wait

  void forget(const Name& peer) {
    std::erase_if(messages, [&](const auto& each) { return each.first == peer; });
    hang_ups.erase(peer);
  }
};

struct Context {
  const Name& self;
  const Settings& settings;
  Engine& engine;
  Output& output;
  Time now;

  void send(const Name& to, Message message) const { output.messages.emplace_back(to, std::move(message)); }
  void note(std::string text) const { output.notes.push_back(std::move(text)); }
  void refuse(const Name& peer, const std::string& cause, bool has_parted = false) const {
    note("refused '" + peer + "': " + cause);
    send(peer, Refusal{cause, has_parted});
  }
};

}  // namespace wharf::cluster
