#include "attach/handover.h"

#include <mutex>
#include <set>

#include "base/hooks.h"
#include "files/side_names.h"

namespace wharf {
namespace {

using platform::ByteLock;
using platform::ByteRange;
using platform::Door;
using platform::File;
using platform::Holder;
using platform::LockKind;
using platform::Tripwire;

// Each memory has a range of the members' and of the newcomers' bytes, in which a holder takes a byte that follows from its address.
constexpr ByteRange member_bytes = Door::member_bytes;
constexpr ByteRange holder_bytes{uint64_t{28} << 58, uint64_t{1} << 59};
constexpr uint64_t bytes_per_memory = Handover::bytes_per_memory;
constexpr int bytes_to_try = 8;
constexpr int addresses_wanted = 16;

constexpr platform::Nanos mending_patience = 50 * platform::millisecond;
constexpr int mending_knocks = 3;  // the last is for a socket that another has made meanwhile

uint64_t range_of(const File& memory) {
  return memory.status().identity.digest() % (member_bytes.size / bytes_per_memory) * bytes_per_memory;
}

uint64_t usual_byte_of(const Holder& holder) {
  return checksum(bytes_of(holder.pack())) % bytes_per_memory;
}

bool try_take_byte(const File& main, ByteRange whole, const File& memory) {
  const uint64_t first = whole.offset + range_of(memory);
  if (main.try_lock(first + usual_byte_of(Door::own_address(memory)), 1, LockKind::exclusive)) return true;
  for (int tries = 0; tries < bytes_to_try; ++tries) {
    if (main.try_lock(first + platform::random_u64() % bytes_per_memory, 1, LockKind::exclusive)) return true;
  }
  return false;
}

// Whether `is_wanted` holds for the offset of any byte in `whole` that another has locked exclusively. The kernel names
// any one lock in a range, so the search goes on at both sides of it.
// Another program's lock on the whole file cannot lie over one of ours.
bool any_locked_byte(const File& main, ByteRange whole, const std::function<bool(uint64_t)>& is_wanted) {
  for (std::vector<ByteRange> left{whole}; !left.empty();) {
    const ByteRange range = left.back();
    left.pop_back();
    const std::optional<ByteRange> lock = main.find_lock(range.offset, range.size, LockKind::shared);
    if (!lock || lock->size != 1) continue;
    if (is_wanted(lock->offset - whole.offset)) return true;
    if (lock->offset > range.offset) left.push_back({range.offset, lock->offset - range.offset});
    if (lock->end() < range.end()) left.push_back({lock->end(), range.end() - lock->end()});
  }
  return false;
}

}  // namespace

std::optional<SessionHeader> read_session_header(const File& memory) {
  SessionHeader header{};
  if (memory.read(0, mutable_bytes_of(header)) < sizeof header || header.magic != shared_magic ||
      header.session == 0) {
    return std::nullopt;
  }
  return header;
}

void Handover::make_memory() {
  sign_ = {};
  memory_ = Door::make_memory(main_.path());
}

std::optional<Holder> Handover::find_holder(const std::function<bool(const Holder&)>& is_wanted) const {
  Holder holder;
  const auto visit = [&](uint64_t address) { return is_wanted(holder = Holder::unpack(address)); };
  return any_locked_byte(main_, holder_bytes, visit) ? std::optional(holder) : std::nullopt;
}

// Only newcomers can hold a memory now, and they answer no door. One that takes its locks after our last look finds
// nobody who vouches for its session, unless that has been ended.
bool Handover::try_end_earlier_sessions(const IsVouchedFor& is_vouched_for) const {
  std::set<uint64_t> ended;
  const auto carries_on = [&](const Holder& holder) {
    const std::optional<File> memory = Door::take_from(holder, main_.path());
    if (!memory || !is_a_writers(*memory)) return false;
    if (const std::optional<SessionHeader> header = read_session_header(*memory)) {
      if (is_vouched_for(*header)) return true;
      reached("open.ends_earlier_session");
      memory->write(offsetof(SessionHeader, session), bytes_of(uint32_t{0}));
    }
    ended.insert(range_of(*memory));
    return false;
  };
  const auto is_left = [&](uint64_t byte) { return !ended.contains(byte - byte % bytes_per_memory); };
  return !find_holder(carries_on) && !any_locked_byte(main_, newcomer_bytes, is_left);
}

bool Handover::is_a_writers(const File& memory) const {
  return std::ranges::any_of(std::array{member_bytes, newcomer_bytes}, [&](ByteRange whole) {
    return any_locked_byte(main_, {whole.offset + range_of(memory), bytes_per_memory},
                           [](uint64_t) { return true; });
  });
}

// That byte may be taken by a process whose namespace cannot be told from ours, which leaves the door as the way to us.
void Handover::show_address() const {
  main_.try_lock(holder_bytes.offset + Door::own_address(memory()).pack(), 1, LockKind::exclusive);
}

void Handover::show_tripwire() {
  if (tripwire_ && sign_.data() == nullptr) sign_ = tripwire_->show_to_holders_of(memory());
}

void Handover::take_members_byte() const {
  if (!try_take_byte(main_, member_bytes, memory()))
    fail(Errc::busy, main_.path(), "another program has locked the file");
}

void Handover::become_member() {
  show_tripwire();
  take_members_byte();
  main_.unlock(newcomer_bytes.offset, newcomer_bytes.size);
  mappings_keep_locks_ = main_.mappings_keep_locks();
  note_who_keeps_locks();
}

void Handover::offer_memory() {
  memory().copy_rights(main_);
  show_address();
  become_member();
  door_.reset();  // with what it had asked of an earlier session
  came_without_socket_ = uses_socket_ && (sometimes("door.is_late") || !door().make_socket(memory()));
  if (came_without_socket_) reached("door.has_no_name");
}

bool Handover::try_accept(std::optional<File> memory, const IsVouchedFor& is_vouched_for,
                          const LookAtGiver& look) {
  if (!memory || !is_a_writers(*memory)) return false;
  const std::optional<SessionHeader> header = read_session_header(*memory);
  if (!header || !is_vouched_for(*header)) return false;
  const std::optional<Tripwire::State> seen = look(*memory);
  if (!seen) return false;
  reached("open.accepts_memory");
  memory_ = std::move(memory);
  givers_tripwire_ = *seen;
  sign_ = {};
  if (seen == Tripwire::State::intact) show_tripwire();
  show_address();  // first, so that a first opener can reach every memory that it must end
  return try_take_byte(main_, newcomer_bytes, *memory_);
}

bool Handover::try_fetch(platform::Nanos patience, const IsVouchedFor& is_vouched_for) {
  reached("open.knocks");
  const auto as_answered = [&](const File& /*memory*/) { return door().answerers_tripwire(); };
  const auto is_answered = [&](platform::Nanos within) {
    if (!uses_socket_ || !try_accept(door().knock(within), is_vouched_for, as_answered)) return false;
    door().share_socket();
    came_without_socket_ = false;
    return true;
  };
  if (is_answered(patience)) return true;
  came_without_socket_ = uses_socket_;
  reached("open.unanswered");
  // One that shows no tripwire is the last resort, since the joiner must then read much of the file.
  std::optional<Holder> last_resort;
  std::set<int>
      blind;  // processes. Each look reads all their mappings, and their other handles would show no more
  const auto gives_it = [&](const Holder& holder) {
    if (blind.contains(holder.process)) return false;
    return try_accept(Door::take_from(holder, main_.path()), is_vouched_for, [&](const File& memory) {
      reached("open.looks_at_tripwire");
      const Tripwire::State seen = sometimes("open.sees_no_tripwire")
                                       ? Tripwire::State::unknown
                                       : Tripwire::look_in(holder.process, memory);
      if (seen == Tripwire::State::unknown) blind.insert(last_resort.emplace(holder).process);
      return seen == Tripwire::State::unknown ? std::nullopt : std::optional(seen);
    });
  };
  // The program may have closed that descriptor, while the door's thread has another. Most of a crowd show no address.
  // And where locks cannot be parked, a dead member's child may keep its session from ending.
  const auto has_it_elsewhere = [&](const Holder& holder) {
    return !blind.contains(holder.process) && Door::search(holder, gives_it);
  };
  if (find_holder(gives_it) || find_holder(has_it_elsewhere)) return true;
  if (patience < patience_max) return false;
  // On a machine with many descriptors the search takes seconds, and the members may be merely slow, or dying.
  const auto has_members = [&] {
    return main_.find_lock(member_bytes.offset, member_bytes.size, LockKind::shared).has_value();
  };
  bool has_come = false;
  platform::Nanos looked_at = platform::now();
  const auto is_over = [&] {
    if (platform::now() - looked_at < patience_max && !sometimes("open.search_is_slow")) return false;
    reached("open.looks_again");
    has_come = is_answered(platform::millisecond) || find_holder(gives_it);
    looked_at = platform::now();
    return has_come || !has_members();
  };
  if (has_members()) {
    reached("open.searches_all");
    if (Door::search(std::nullopt, gives_it, is_over) || has_come) return true;
  }
  return last_resort && try_accept(Door::take_from(*last_resort, main_.path()), is_vouched_for,
                                   [](const File& /*memory*/) { return Tripwire::State::unknown; });
}

// A newcomer may sleep with an earlier session's memory. It is in the way only if there is no member, and it is out of reach.
std::optional<std::string> Handover::name_a_holder() const {
  std::set<uint64_t> members;
  any_locked_byte(main_, member_bytes,
                  [&](uint64_t byte) { return members.insert(byte % bytes_per_memory), false; });
  const std::optional<Holder> holder = find_holder([&](const Holder& one) {
    return members.empty() ? !Door::take_from(one, main_.path()) : members.contains(usual_byte_of(one));
  });
  if (!holder) return std::nullopt;
  return concat("process ", holder->process,
                Door::is_in_own_namespace(*holder) ? "" : " of another container");
}

void Handover::let_go() noexcept {
  door_.reset();
  sign_ = {};
  memory_.reset();
  is_answering_.store(0);
}

Door& Handover::door() {
  return door_ ? *door_ : door_.emplace(main_, door_path(main_.path()));
}

void Handover::note_who_keeps_locks() {
  locks_are_kept_.store(mappings_keep_locks_ || (is_answering() && door().keeps_locks()) ? 1 : 0);
}

void Handover::try_answer() noexcept {
  const std::lock_guard lock(mutex_);
  if (!should_answer()) return;
  if (!main_.errors().attempt("door.answer", [&] { door().answer(memory(), tripwire_.value()); }))
    return reached("door.has_no_thread");  // it is tried again
  has_answered_ = true;
  is_answering_.store(1);
  note_who_keeps_locks();
}

bool Handover::try_keep_description() {
  const std::lock_guard lock(mutex_);
  if (uses_socket_ && (!came_without_socket_ || has_answered_)) return false;
  keeps_description_.store(1);
  return true;
}

void Handover::stop_answering() noexcept {
  const std::lock_guard lock(mutex_);
  is_answering_.store(0);
  note_who_keeps_locks();
  if (door_) door_->stop_answering();
}

bool Handover::try_park_locks(std::vector<ByteLock> on_main, const File& log,
                              std::span<const ByteLock> on_log) {
  const std::lock_guard lock(mutex_);
  const uint64_t byte = member_bytes.offset + range_of(memory()) + platform::random_u64() % bytes_per_memory;
  on_main.push_back({{byte, 1}, LockKind::exclusive});
  return is_answering() && door().park(on_main, log, on_log);
}

// Enough members keep their own locks that one with no door seldom has to search for the memory. So does one beside
// another thread of the program's: a raw child that it made meanwhile would keep the shared locks, which nobody may undo.
bool Handover::try_borrow_locks(const File& log, bool is_crowded) {
  const std::lock_guard lock(mutex_);
  int addresses = 0;
  const auto are_enough = [&](const Holder& /*holder*/) { return ++addresses == addresses_wanted; };
  if (!is_answering() || !(sometimes("open.borrows_locks") ||
                           (is_crowded && find_holder(are_enough) && !platform::program_has_threads())))
    return false;
  return door().borrow(log, mending_patience);
}

void Handover::unpark_locks() noexcept {
  const std::lock_guard lock(mutex_);
  if (door_) door_->unpark();
}

void Handover::leave_to_parked() const {
  reached("open.borrowed_locks");
  main_.unlock(member_bytes.offset, holder_bytes.end() - member_bytes.offset);
}

void Handover::take_back_from_parked() const {
  show_address();
  take_members_byte();
}

bool Handover::try_set_alarm(platform::Nanos delay, const std::function<void()>& on_ring) {
  const std::lock_guard lock(mutex_);
  return is_answering() && door().set_alarm(delay, on_ring);
}

void Handover::ignore_alarm() noexcept {
  const std::lock_guard lock(mutex_);
  if (door_) door_->ignore_alarm();
}

void Handover::tend() {
  const std::lock_guard lock(mutex_);
  if (const platform::FileTime changed = main_.provenance().changed; changed != rights_followed_at_) {
    memory().copy_rights(main_);
    if (door_) door_->copy_rights(memory());
    // Two changes may share a time, and the memory's owner may be yet to follow this one.
    if (platform::file_time_now() - changed > 2 * platform::second) rights_followed_at_ = changed;
  }
  if (is_answering() && !door().has_its_name() && main_.has_its_name()) mend_door();
}

// Another member may have mended it already, under any of its names, and only a second knock goes to all of those. A
// socket that gives no answer keeps its name: its holders may wake, and this member may be paused in its turn.
void Handover::mend_door() {
  reached("door.mends");
  bool has_socket = false;
  for (int knocks = 1; knocks <= mending_knocks && !has_socket; ++knocks) {
    const std::optional<File> theirs = door().knock(mending_patience / 2);
    if (theirs && theirs->status().identity == memory().status().identity) {
      door().share_socket();
      has_socket = true;
    } else if (theirs || knocks > 1) {
      has_socket = door().make_socket(memory(), theirs ? Door::HeldNames::take : Door::HeldNames::spare);
    }
  }
  if (!has_socket) reached("door.has_no_name");
  door().answer(memory(), tripwire_.value());
  reached("door.mended");
}

}  // namespace wharf
