// The bytes on a link. A frame is a 32-bit length and a body. The first body each way is a Greeting, and each later
// one is a byte for the kind of Message, and then its fields. Numbers are 64-bit and little-endian, a flag is one
// byte, and a string or a list starts with its 32-bit length. There is no checksum, since TLS has one.
//
// To add a message, put it at the end of Message. A greeting says how many kinds its relay knows, and a Connection sends a peer
// no other, so hosts can be upgraded one at a time. To change or remove a message needs a new version, and so a full stop.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/messages.h"
#include "protocol/roll_call.h"

namespace wharf::cluster {

inline constexpr uint64_t protocol_version = 3;
inline constexpr size_t frame_bytes_max = 64 << 20;

// Whom a standby greets when it knows only an address.
inline constexpr const char* the_primary = "*";
// The name under which a relay only asks for a greeting, before it joins. A peer with its own name would refuse that.
inline constexpr const char* an_inquirer = "-inquiry";

struct Greeting {
  uint64_t version = protocol_version;  // comes first in every version
  std::string database;                 // its id; empty from a host that awaits its first copy
  std::string page_format;              // whatever two engines must share to use each other's commits
  Name from;
  Name to;                   // empty from the end that accepted
  std::string address;       // at which others reach it
  Standing standing{};       // all zeros if etcd elects the primary
  std::string etcd;          // its URLs, with commas between them, if that elects the primary instead
  bool has_primary = false;  // it leads a quorum, or has lately heard the primary that it follows
  uint64_t last_term = 0;  // of its log, or 0. Without etcd, the latest that it has heard of if that is later
  uint64_t message_kinds = std::variant_size_v<Message>;

  bool operator==(const Greeting&) const = default;
};

// `dialled` is empty if the other end dialled.
inline Answer answer_in(const Greeting& theirs, const std::string& dialled, Time asked_at) {
  return {theirs.from, theirs.address,     dialled,         theirs.standing, !theirs.etcd.empty(),
          asked_at,    theirs.has_primary, theirs.last_term};
}

// Everything here throws Refused, naming the cause.
void append_frame(std::string& stream, const Greeting& greeting);
void append_frame(std::string& stream, const Message& message);
Greeting decode_greeting(std::string_view body);
Message decode_message(std::string_view body);

// A relay has dialled its own address.
struct ReachedItself : Refused {
  using Refused::Refused;
};

// Another relay has this one's name. If both lead, one's files are a copy of the other's.
struct Namesake : Refused {
  explicit Namesake(const Standing& theirs)
      : Refused("its name is this node's own; give one of them another --name"), standing(theirs) {}

  Standing standing;
};

// The peer has the cluster's key, and is of a release that cannot work with this one.
struct OtherVersion : Refused {
  using Refused::Refused;
};

// Refuses a peer that does not belong on this link.
void check_greeting(const Greeting& ours, const Greeting& theirs);

// Cuts a stream into frames. It holds only bytes that have arrived, whatever length they announce.
class FrameReader {
 public:
  void feed(std::string_view bytes);
  // The next whole body, which lasts until `feed` is called.
  std::optional<std::string_view> next();
  bool is_inside_frame() const { return start_ != buffer_.size(); }

 private:
  std::string buffer_;
  size_t start_ = 0;
};

}  // namespace wharf::cluster
