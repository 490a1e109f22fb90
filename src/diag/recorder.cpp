#include "diag/recorder.h"

#include <mutex>
#include <utility>
#include <vector>

#include "diag/state.h"
#include "platform/liveness_futex.h"
#include "platform/process.h"

namespace wharf::diag {
namespace {

constexpr size_t early_errors_max = 16;
constexpr size_t deferred_waits_max = 256;
constexpr Nanos deferred_group_time = 100 * platform::microsecond;
constexpr int line_length_max = 64;

void count_error(State& state, std::string_view name, const ErrorNote& note) {
  const uint64_t hash = checksum(name) | 1;
  for (ErrorEntry& entry : state.errors) {
    if (!entry.name_hash.compare_exchange(0, hash) && entry.name_hash.get() != hash) continue;
    entry.name.store({name});
    entry.notes[entry.count.get() % entry.notes.size()].store(note);
    return entry.count.add();
  }
}

}  // namespace

struct Recorder::Private {
  uint64_t fork_count = platform::fork_count();
  Identity identity;
  // For the rest, and for changes of state_. Nothing waits while it is held, so the simulator need not know of it.
  std::mutex mutex;
  bool has_begun = false;
  std::vector<std::pair<const char*, ErrorNote>> early_errors;
  std::vector<DeferredWait> deferred;
  std::atomic<bool> has_deferred = false;  // may be read without the mutex
};

uint64_t state_bytes() {
  return sizeof(State);
}

Recorder::Tie::Tie(Recorder& recorder, char* memory) : recorder_(recorder) {
  const std::lock_guard lock(recorder_.own_->mutex);
  recorder_.state_ = reinterpret_cast<State*>(memory);
}

Recorder::Tie::~Tie() {
  const std::lock_guard lock(recorder_.own_->mutex);
  recorder_.own_->has_begun = false;
  recorder_.state_ = nullptr;
}

void Recorder::Tie::begin(uint64_t incarnation) {
  Private& own = *recorder_.own_;
  const std::lock_guard lock(own.mutex);
  own.identity.incarnation = incarnation;
  own.has_begun = true;
  for (auto& [name, note] : std::exchange(own.early_errors, {})) {
    note.handle = own.identity;
    count_error(recorder_.state(), name, note);
  }
}

Recorder::Recorder(std::string_view label) : own_(std::make_unique<Private>()) {
  own_->identity = {.process_id = static_cast<uint32_t>(platform::process_id()),
                    .process_namespace = platform::process_namespace(),
                    .clock_offset = clock_offset_,
                    .program{platform::program_name()},
                    .host{platform::host_name()},
                    .label{label}};
}

Recorder::~Recorder() = default;

const Identity& Recorder::identity() const {
  return own_->identity;
}

void Recorder::record(const char* name, std::string_view message) const noexcept {
  if (platform::fork_count() != own_->fork_count)
    return;  // the handle is the parent's, and so is its mapping
  const HostTime now = host_time(platform::now());
  const std::lock_guard lock(own_->mutex);
  const ErrorNote note{.time = now, .handle = own_->identity, .message{message}};
  if (own_->has_begun) return count_error(*state_, name, note);
  if (own_->early_errors.size() < early_errors_max)
    unrecorded("no memory is left to record it in", [&] { own_->early_errors.emplace_back(name, note); });
}

void Recorder::sign_slot(uint32_t slot) const {
  Activity& activity = state_->slots[slot].activity;
  for (Counter* word : {&activity.began_at, &activity.waits_for, &activity.deferred_position,
                        &activity.handle_commits, &activity.handle_conflicts})
    word->set(0);
  state_->slots[slot].identity.store(own_->identity);
}

uint32_t Recorder::head_of_line(uint32_t slot) const {
  for (int length = 0; length < line_length_max; ++length) {
    const uint64_t next = state_->slots[slot].activity.waits_for.get();
    if (next == 0) break;
    slot = (next - 1) % slots_in_all;
  }
  return slot;
}

void Recorder::record_for_caller(const Error& error) const noexcept {
  static constexpr auto names =
      std::to_array<std::pair<Errc, const char*>>({{Errc::busy, "call.busy"},
                                                   {Errc::outcome_unknown, "call.outcome_unknown"},
                                                   {Errc::no_space, "call.no_space"},
                                                   {Errc::corrupt, "call.corrupt"},
                                                   {Errc::io, "call.io"}});
  for (const auto& [code, name] : names) {
    if (code == error.code()) record(name, error.what());
  }
}

// Commits in quick succession count as if each were the first of them, which is wrong by deferred_group_time at most.
// Otherwise settling them would keep the mutex from a fast writer. So do all commits past the limit.
void Recorder::defer(const DeferredWait& wait) const noexcept {
  const std::lock_guard lock(own_->mutex);
  if (std::vector<DeferredWait>& kept = own_->deferred; !kept.empty()) {
    DeferredWait& last = kept.back();
    const bool is_alike = wait.deferred_at - std::min(last.began_at, wait.began_at) < deferred_group_time;
    if (is_alike || kept.size() == deferred_waits_max) {
      last.position = std::max(last.position, wait.position);
      last.commits += wait.commits;
      return;
    }
  }
  unrecorded("it costs only a count", [&] { own_->deferred.push_back(wait); });
  own_->has_deferred = true;
}

void Recorder::settle_deferred(uint64_t durable) const noexcept {
  if (!own_->has_deferred) return;
  const Nanos now = platform::now();
  const std::lock_guard lock(own_->mutex);
  std::erase_if(own_->deferred, [&](DeferredWait wait) {
    if (wait.position > durable) return false;
    wait.times[index_of(Phase::flush)] += std::max<Nanos>(now - wait.deferred_at, 0);
    state_->waits.add(wait.slot, wait.times, wait.commits, host_time(now));
    return true;
  });
  own_->has_deferred = !own_->deferred.empty();
}

void Recorder::note_durable_on_node(uint64_t position) const noexcept {
  state_->flushes.note(position, host_time(platform::now()));
}

std::string Recorder::describe_owner(uint32_t slot) const {
  const std::optional<Identity> owner = state_->slots[slot % slots_in_all].identity.load();
  return owner ? describe(*owner) : "an unknown process";
}

}  // namespace wharf::diag
