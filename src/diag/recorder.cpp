#include "diag/recorder.h"

#include <mutex>
#include <vector>

#include "diag/state.h"
#include "platform/file.h"
#include "platform/lifeline.h"
#include "platform/process.h"

namespace wharf::diag {
namespace {

constexpr size_t early_errors_max = 16;

void count_error(State& state, std::string_view name, const ErrorNote& note) {
  const uint64_t hash = checksum(name) | 1;
  for (ErrorEntry& entry : state.errors) {
    if (!entry.name_hash.compare_exchange(0, hash) && entry.name_hash.get() != hash) continue;
    entry.name.store(Text<38>(name));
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
  const std::lock_guard lock(own_->mutex);
  const ErrorNote note{
      .date = static_cast<Date>(platform::file_time_now()), .handle = own_->identity, .message{message}};
  if (own_->has_begun) return count_error(*state_, name, note);
  if (own_->early_errors.size() < early_errors_max)
    unrecorded("no memory is left to record it in", [&] { own_->early_errors.emplace_back(name, note); });
}

void Recorder::sign_slot(uint32_t slot) const {
  state_->slots[slot].identity.store(own_->identity);
}

std::string Recorder::describe_owner(uint32_t slot) const {
  const std::optional<Identity> owner = state_->slots[slot % limits::slots_max].identity.load();
  return owner ? describe(*owner) : "an unknown process";
}

}  // namespace wharf::diag
