// How a handle comes by its session's memory, and passes that on. platform/door.h has the two ways.
//
// Whoever has the memory holds two exclusive byte locks on the main file, which only a writer of that file can take.
// One names the memory, so that a stranger's is never believed, and says whether its holder is a member or a newcomer.
// The other says where in /proc the holder keeps it.
// A handle takes them before it vouches for the session (attach/membership.h), and drops them with its other locks.
//
// A newcomer may be paused with the memory in its hands, and wake after that session and later ones are over. So a
// first opener marks the memory of every such newcomer as ended, unless that one has vouched and so carries it on.
#pragma once

#include "platform/door.h"
#include "shared/layout.h"

namespace wharf {

class Handover {
 public:
  // For an answer at the door. A joiner doubles its patience with each try, and a late answer still counts.
  static constexpr platform::Nanos first_patience = 2 * platform::millisecond;
  static constexpr platform::Nanos patience_max = 32 * platform::millisecond;
  static constexpr uint64_t bytes_per_memory = uint64_t{1} << 20;  // of the main file, for its holders' locks
  static constexpr platform::ByteRange newcomer_bytes{uint64_t{27} << 58, platform::Door::member_bytes.size};

  // `main` must be open for writing whenever a method but the first two is called.
  // The handle's `tripwire` is laid before it asks for the memory or offers it, and stays until let_go.
  Handover(const platform::File& main, const std::optional<platform::Tripwire>& tripwire, bool uses_socket)
      : main_(main), tripwire_(tripwire), uses_socket_(uses_socket) {}

  const platform::File& memory() const { return *memory_; }
  void make_memory();  // for a first opener, or a handle that shares nothing

  using IsVouchedFor = std::function<bool(const SessionHeader&)>;
  // For a first opener, before it changes anything. False if it must wait, or join a session that a newcomer carries on.
  bool try_end_earlier_sessions(const IsVouchedFor& is_vouched_for) const;
  void offer_memory();  // for a first opener, before it vouches
  // For a joiner. False if nobody has handed over a session's memory yet. It waits for `patience` at most.
  bool try_fetch(platform::Nanos patience, const IsVouchedFor& is_vouched_for);
  // That of whoever had the memory, at a moment after this handle's was laid. So if it is intact, this handle's is as good.
  platform::Tripwire::State givers_tripwire() const { return givers_tripwire_; }
  void become_member();  // once the joiner is attached
  // Any but this handle that shows where it keeps a memory.
  std::optional<platform::Holder> find_holder(
      const std::function<bool(const platform::Holder&)>& is_wanted) const;
  // For an error message: a process that a newcomer is waiting for, if one can be told.
  std::optional<std::string> name_a_holder() const;
  void let_go() noexcept;  // once the handle's locks are dropped

  // The rest are for a member, and are thread-safe. handle/maintenance.h calls them, and keeps the promise that
  // platform::Door::answer asks for. A member that cannot answer can still be reached through /proc.
  void try_answer() noexcept;
  void stop_answering() noexcept;
  bool is_answering() const { return is_answering_.load() != 0; }
  // False if another handle may have this description of the memory. Otherwise none will, since this one never answers.
  bool try_keep_description();
  // On the main file, if its descriptor is closed.
  bool locks_are_kept() const { return locks_are_kept_.load() != 0; }
  bool should_answer() const { return uses_socket_ && !is_answering() && keeps_description_.load() == 0; }
  bool came_without_socket() const { return came_without_socket_; }  // so it hears no knock before `tend`
  // For attach/parking.h. The first adds a member's byte to those locks. After the second, the handle may drop its two.
  bool try_park_locks(std::vector<platform::ByteLock> on_main, const platform::File& log,
                      std::span<const platform::ByteLock> on_log);
  bool try_borrow_locks(const platform::File& log, bool is_crowded);
  void unpark_locks() noexcept;
  void leave_to_parked() const;
  void take_back_from_parked() const;
  // As in platform::Door.
  bool try_set_alarm(platform::Nanos delay, const std::function<void()>& on_ring);
  void ignore_alarm() noexcept;
  // Passes on the main file's rights, and mends a door that was deleted or replaced.
  void tend();

  // For a new snapshot. Errc::io if the program has closed the handle's descriptors, and nothing has kept its locks.
  // A later session could not tell it so. This makes a system call only on an overlay, and with no thread at the door.
  void check_has_locks() const {
    if (!locks_are_kept()) main_.status();
  }

 private:
  bool is_a_writers(const platform::File& memory) const;
  void show_address() const;
  void show_tripwire();
  void take_members_byte() const;
  using LookAtGiver = std::function<std::optional<platform::Tripwire::State>(const platform::File& memory)>;
  bool try_accept(std::optional<platform::File> memory, const IsVouchedFor& is_vouched_for,
                  const LookAtGiver& look);
  platform::Door& door();
  void mend_door();
  void note_who_keeps_locks();

  const platform::File& main_;
  const std::optional<platform::Tripwire>& tripwire_;
  const bool uses_socket_;
  std::optional<platform::File> memory_;
  platform::Tripwire::State givers_tripwire_ = platform::Tripwire::State::unknown;
  platform::Mapping sign_;  // to the tripwire, once that is known to be as good as any
  bool came_without_socket_ = false;
  bool mappings_keep_locks_ = true;
  Atomic<uint32_t> is_answering_{}, locks_are_kept_{}, keeps_description_{};
  platform::Mutex mutex_;  // for the rest, once this is a member
  std::optional<platform::Door> door_;
  bool has_answered_ = false;
  platform::FileTime rights_followed_at_ = 0;  // the main file's time of change
};

// Nullopt until a first opener has built the state, and once a later one has ended that session.
std::optional<SessionHeader> read_session_header(const platform::File& memory);

}  // namespace wharf
