// The simulator's definition of platform/door.h. A member answers unless it is paused, and an answer may be lost, or
// come long after that member has gone.
#include "platform/door.h"

#include <algorithm>

#include "attach/handover.h"
#include "world.h"

namespace wharf::platform {

using sim::World;

namespace {

// While a session has members, a newcomer who sleeps with an earlier one's memory is of no use to anyone.
std::vector<const sim::Process*> holders_that_count(World& world, const Path& main) {
  const auto members = world.files.locks_in(main, Door::member_bytes);
  std::vector<const sim::Process*> holders;
  for (const auto& [owner, byte] :
       world.files.locks_in(main, {Door::member_bytes.offset, 2 * Door::member_bytes.size})) {
    const auto memory_at = [](uint64_t at) {
      return at % Door::member_bytes.size / Handover::bytes_per_memory;
    };
    if (members.empty() || memory_at(byte) == memory_at(members[0].second)) holders.push_back(owner);
  }
  return holders;
}

// Whether there is a memory whose every holder passes the test.
bool has_memory_only_with(World& world, const Path& main,
                          const std::function<bool(const sim::Process*)>& test) {
  std::map<uint64_t, bool> all_pass;
  for (const auto& [owner, byte] : world.files.locks_in(main, Handover::newcomer_bytes))
    all_pass.try_emplace(byte / Handover::bytes_per_memory, true).first->second &= test(owner);
  return std::ranges::any_of(all_pass, [](const auto& memory) { return memory.second; });
}

sim::Doorman* doorman_of(const Door* door) {
  World& world = World::current();
  const auto found = std::ranges::find_if(world.doormen, [&](const sim::Doorman& doorman) {
    return doorman.door == door && doorman.process == &world.scheduler.process();
  });
  return found == world.doormen.end() ? nullptr : &*found;
}

bool is_held(const sim::Inode* node) {
  return node != nullptr && std::ranges::any_of(World::current().doormen, [&](const sim::Doorman& doorman) {
           return doorman.socket == node->identity && doorman.process->alive;
         });
}

}  // namespace

struct Door::State {
  bool has_knocked = false;
  std::optional<File> answer;  // on its way
  uint64_t offered = 0;        // a socket is known by the inode of its name
  uint64_t chosen = 0;
  std::vector<File> parked;  // the main file and the log
};

Door::Door(const File& main, Path name) : main_(main), name_(std::move(name)), state_(new State) {}

Door::~Door() {
  stop_answering();
}

std::optional<File> Door::knock(Nanos patience) {
  World& world = World::current();
  world.step(sim::Step::call);
  std::vector<uint64_t> sockets;
  for (const Path& name : sim::door_names(name_)) {
    const sim::Inode* const node = world.files.find(name);
    if (is_held(node) && (state_->has_knocked || sockets.empty())) sockets.push_back(node->identity);
  }
  state_->has_knocked = true;
  for (const sim::Doorman& doorman : world.doormen) {
    if (std::ranges::count(sockets, doorman.socket) == 0 || !doorman.process->alive) continue;
    if (state_->answer || doorman.process->paused_until > world.now() || world.random.one_in(16)) continue;
    world.trace("    p", doorman.process->id, " answers at ", name_);
    state_->answer = File(world.files.open_again(doorman.memory, world.scheduler.process()), main_.path());
    state_->offered = doorman.socket;
  }
  if (sockets.empty() && !state_->answer) return std::nullopt;
  const bool comes = state_->answer && !world.random.one_in(8);
  sleep_for(comes ? 20 * microsecond : patience);
  world.step(sim::Step::call);
  return comes ? std::exchange(state_->answer, std::nullopt) : std::nullopt;
}

Tripwire::State Door::answerers_tripwire() const {
  return Tripwire::State::intact;
}

void Door::share_socket() {
  state_->chosen = state_->offered;
}

bool Door::make_socket(const File& /*memory*/, HeldNames held) {
  World& world = World::current();
  const std::vector<Path> names = sim::door_names(name_);
  const Path& name = *std::find_if(names.begin(), names.end() - 1, [&](const Path& one) {
    return held == HeldNames::take || !is_held(world.files.find(one));
  });
  if (world.files.find(name) != nullptr) remove_file(name);
  return succeeds([&] { state_->chosen = File::open(name, Access::create).value().provenance().birthmark; });
}

void Door::answer(const File& memory, const Tripwire& /*tripwire*/) {
  World& world = World::current();
  if (doorman_of(this) == nullptr)
    world.doormen.push_back({this, &world.scheduler.process(), 0, memory.descriptor_, {}});
  doorman_of(this)->socket = state_->chosen;
  world.step(sim::Step::call);
}

bool Door::park(std::span<const ByteLock> on_main, const File& log, std::span<const ByteLock> on_log) {
  std::vector<File> parked;
  for (const auto& [file, locks] : {std::pair{&log, on_log}, std::pair{&main_, on_main}}) {
    const File& fresh = *parked.insert(parked.begin(), file->open_afresh().value());
    for (const ByteLock& lock : locks) {
      if (!fresh.try_lock(lock.bytes.offset, lock.bytes.size, lock.kind)) return false;
    }
  }
  state_->parked = std::move(parked);
  doorman_of(this)->parked = {state_->parked[0].descriptor_, state_->parked[1].descriptor_};
  return true;
}

// A share in a description is a copy that has the same locks.
bool Door::borrow(const File& log, Nanos patience) {
  World& world = World::current();
  world.step(sim::Step::call);
  const auto lender = std::ranges::find_if(world.doormen, [&](const sim::Doorman& doorman) {
    return doorman.process->alive && doorman.process->paused_until <= world.now() &&
           !doorman.parked.empty() &&
           world.files.description(doorman.parked[1]).inode == world.files.description(log.descriptor_).inode;
  });
  if (lender == world.doormen.end()) return sleep_for(world.random.one_in(8) ? patience : 0), false;
  std::vector<int> shares;
  for (const int descriptor : lender->parked)
    shares.push_back(world.files.share(descriptor, world.scheduler.process()));
  state_->parked.push_back(File(shares[0], main_.path()));
  state_->parked.push_back(File(shares[1], log.path()));
  doorman_of(this)->parked = shares;
  world.step(sim::Step::call);
  return true;
}

void Door::unpark() noexcept {
  if (sim::Doorman* const doorman = doorman_of(this)) doorman->parked.clear();
  for (File& file : state_->parked) const File closed = std::move(file);
  state_->parked.clear();
}

void Door::stop_answering() noexcept {
  unpark();
  std::erase_if(World::current().doormen, [&](const sim::Doorman& doorman) { return doorman.door == this; });
}

bool Door::set_alarm(Nanos /*delay*/, const std::function<void()>& /*on_ring*/) {
  return false;
}

void Door::ignore_alarm() noexcept {}

bool Door::keeps_locks() const {
  return true;
}

bool Door::has_its_name() const {
  return std::ranges::any_of(sim::door_names(name_), [&](const Path& name) {
    const sim::Inode* const node = World::current().files.find(name);
    return node != nullptr && node->identity == state_->chosen;
  });
}

void Door::copy_rights(const File& /*memory*/) const {}

void Door::remove(const Path& name) {
  for (const Path& one : sim::door_names(name)) {
    if (World::current().files.find(one) != nullptr) remove_file(one);
  }
}

void Door::remove_unless_in_use(const File& main, const Path& name) {
  if (!main.find_lock(member_bytes.offset, member_bytes.size, LockKind::shared)) remove(name);
}

File Door::make_memory(const Path& label) {
  return File::anonymous(label.text() + sim::memory_ending);
}

Holder Door::own_address(const File& memory) {
  const sim::Process& process = World::current().scheduler.process();
  return {process.container, process.id, memory.descriptor_};
}

bool Door::is_in_own_namespace(const Holder& holder) {
  return holder.process_namespace == World::current().scheduler.process().container;
}

std::optional<File> Door::take_from(const Holder& holder, const Path& label) {
  World& world = World::current();
  world.step(sim::Step::call);
  sim::Process& process = world.scheduler.process();
  if (!world.files.is_open(holder.descriptor)) return std::nullopt;
  if (is_in_own_namespace(holder)) return File(world.files.open_again(holder.descriptor, process), label);
  const auto is_out_of_reach = [&](const sim::Process* other) {
    return other == &process || (other->container != process.container && other->paused_until > world.now());
  };
  const auto is_others = [&](const sim::Process* other) {
    return other != &process && is_out_of_reach(other);
  };
  const std::vector<const sim::Process*> holders = holders_that_count(world, label);
  // With no member, every newcomer's memory must be ended, so one that is out of reach is enough.
  const bool has_members = !world.files.locks_in(label, member_bytes).empty();
  if (std::ranges::all_of(holders, is_out_of_reach) ||
      (!has_members && has_memory_only_with(world, label, is_others)))
    process.found_all_paused_at = world.now();
  return std::nullopt;
}

bool Door::search(const std::optional<Holder>& near, const std::function<bool(const Holder&)>& visit,
                  const std::function<bool()>& is_over) {
  if (near) return false;
  std::vector<Holder> holders;
  for (const sim::Doorman& doorman : World::current().doormen)
    holders.push_back({doorman.process->container, doorman.process->id, doorman.memory});
  for (const Holder& holder : holders) {
    if (is_over && is_over()) return false;
    if (visit(holder)) return true;
  }
  return false;
}

}  // namespace wharf::platform
