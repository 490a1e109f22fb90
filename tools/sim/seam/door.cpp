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

}  // namespace

struct Door::State {
  std::optional<File> answer;  // on its way
  uint64_t offered = 0;        // a socket is known by the inode of its name
  uint64_t chosen = 0;
};

Door::Door(const File& main, Path name) : main_(main), name_(std::move(name)), state_(new State) {}

Door::~Door() {
  stop_answering();
}

std::optional<File> Door::knock(Nanos patience) {
  World& world = World::current();
  world.step(sim::Step::call);
  const sim::Inode* const node = world.files.find(name_);
  bool has_listener = false;
  for (const sim::Doorman& doorman : world.doormen) {
    if (node == nullptr || doorman.socket != node->identity || !doorman.process->alive) continue;
    has_listener = true;
    if (state_->answer || doorman.process->paused_until > world.now() || world.random.one_in(16)) continue;
    world.trace("    p", doorman.process->id, " answers at ", name_);
    state_->answer = File(world.files.open_again(doorman.memory, world.scheduler.process()), main_.path());
    state_->offered = doorman.socket;
  }
  if (!has_listener && !state_->answer) return std::nullopt;
  const bool comes = state_->answer && !world.random.one_in(8);
  sleep_for(comes ? 20 * microsecond : patience);
  world.step(sim::Step::call);
  return comes ? std::exchange(state_->answer, std::nullopt) : std::nullopt;
}

void Door::share_socket() {
  state_->chosen = state_->offered;
}

bool Door::make_socket(const File& /*memory*/) {
  remove(name_);
  return succeeds([&] { state_->chosen = File::open(name_, Access::create).value().provenance().birthmark; });
}

void Door::answer(const File& memory) {
  stop_answering();
  World& world = World::current();
  world.doormen.push_back({this, &world.scheduler.process(), state_->chosen, memory.descriptor_});
  world.step(sim::Step::call);
}

void Door::stop_answering() noexcept {
  std::erase_if(World::current().doormen, [&](const sim::Doorman& doorman) { return doorman.door == this; });
}

bool Door::keeps_locks() const {
  return true;
}

bool Door::has_its_name() const {
  const sim::Inode* const node = World::current().files.find(name_);
  return node != nullptr && node->identity == state_->chosen;
}

void Door::copy_rights(const File& /*memory*/) const {}

void Door::remove(const Path& name) {
  if (World::current().files.find(name) != nullptr) remove_file(name);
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
  if (std::ranges::all_of(holders_that_count(world, label), is_out_of_reach))
    process.found_all_paused_at = world.now();
  return std::nullopt;
}

std::vector<Holder> Door::heirs_of(const Holder& /*holder*/) {
  return {};
}

}  // namespace wharf::platform
