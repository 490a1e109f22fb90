// The simulator's definitions of platform/atomic.h, platform/process.h and base/hooks.h.
#include "platform/process.h"

#include <algorithm>

#include "base/hooks.h"
#include "check/shared_state.h"
#include "log/second_copy.h"
#include "platform/vm_generation.h"
#include "world.h"

namespace wharf {

using sim::Step;
using sim::World;

namespace {

// The engine reaches this once it alone has the files and is about to rebuild the shared state.
constexpr std::string_view recovery_step = "open.recovering";
// Every record passes this on its way to the log file.
constexpr std::string_view flush_step = "flush.before_write";

// On Linux, this would be a SIGBUS. Read-only mappings are guarded against it, and give zeros.
void check_mapped(World& world, const void* address, size_t size) {
  const sim::StoredFile* file = world.files.mapped_at(address);
  if (file == nullptr || !file->in_memory() || size == 0) return;
  const auto offset = static_cast<uint64_t>(static_cast<const char*>(address) - file->data());
  if (offset + size > file->size()) {
    world.violate("touched a mapping of ", file->name(), " at ", offset, ", past its end at ", file->size());
  }
}

void check_log_cap(World& world) {
  const sim::StoredFile* const memory = world.memory_of(world.scheduler.process());
  if (memory == nullptr) return;
  const uint64_t backlog = sim::backlog_bytes(*memory);
  const uint64_t cap = world.plan.options.log_bytes_max / log_copies;
  if (backlog > cap) world.violate("the log holds ", backlog, " bytes, and its cap is ", cap);
}

// A page of a read-only mapping that is missing, or that once could not be read, is zeros from then on.
void zero_lost_pages(World& world, char* to, const char* from, size_t size) {
  const sim::StoredFile* file = world.files.mapped_at(from);
  if (file == nullptr || file->in_memory()) return;
  std::set<const char*>& lost = world.scheduler.process().lost_pages;
  const auto begin = static_cast<uint64_t>(from - file->data());
  for (uint64_t at = begin; at < begin + size;) {
    const uint64_t page = at / sim::block_bytes * sim::block_bytes;
    const uint64_t next = std::min(begin + size, page + sim::block_bytes);
    if (page >= file->size() || (world.injector.has_had_io_error() && world.random.one_in(100)))
      lost.insert(file->data() + page);
    if (lost.contains(file->data() + page)) std::memset(to + (at - begin), 0, next - at);
    at = next;
  }
}

void copy_part(World& world, char* to, const char* from, size_t size) {
  world.step(world.files.mapped_at(to) == nullptr ? Step::load : Step::store);
  check_mapped(world, to, size);
  check_mapped(world, from, size);
  if (size > 0) std::memcpy(to, from, size);
  zero_lost_pages(world, to, from, size);
}

}  // namespace

void reached(const char* step) {
  World& world = World::current();
  world.trace("  ", step);
  // A process that is attached already is opening the standby.
  if (step == recovery_step && !world.scheduler.process().attached) {
    world.history.begin_epoch();
    world.recovered_at = world.now();
  }
  if (std::string_view(step) == "open.recovered" && !world.scheduler.process().attached) {
    const sim::StoredFile* const memory = world.memory_of(world.scheduler.process());
    if (memory != nullptr && !world.history.note_recovered_end(sim::head_of_log(*memory)))
      world.violate("a recovery brought back a commit that an onlooker had called lost");
  }
  if (step == flush_step) check_log_cap(world);
  if (std::string_view(step) == "commit.after_order") world.has_ordered_a_commit = true;
  world.progress.at_step(step);
  if (const std::string_view name = step; name != "store.reads_again")
    world.scheduler.thread().reads_for_checkpoint = name == "sweep.reads_part";
  world.injector.at_named_step(step);
  world.step(Step::store);
}

bool sometimes(const char* choice) {
  World& world = World::current();
  const std::vector<std::string_view>& allowed = world.plan.choices;
  if (!allowed.empty() && std::ranges::count(allowed, std::string_view(choice)) == 0) return false;
  // That stands for a failed read, which together with a full disk rightly stops commits.
  if (std::string_view(choice) == "log.seems_damaged" && world.plan.may_have(sim::Fault::fill_disk))
    return false;
  if (std::string_view(choice) == "background_check.seems_damaged" && !world.injector.is_enabled())
    return false;
  if (!world.random.one_in(world.plan.unusual_one_in)) return false;
  if (std::string_view(choice) == "replica.undo_meets_damage") {
    if (!world.lets_host_forget()) return false;
    world.scheduler.process().undo_met_damage_at = world.now();
  }
  if (std::string_view(choice) == "log.seems_damaged") world.has_had_false_alarm = true;
  world.count("step.", choice);
  world.trace("  ", choice, " (by choice)");
  return true;
}

namespace platform {

void before_shared_access(const void* address, bool is_write) {
  World& world = World::current();
  world.step(is_write ? Step::store : Step::load);
  check_mapped(world, address, 1);
}

// The two parts are copied in either order, as memcpy promises none.
void copy_shared(void* to, const void* from, size_t size) {
  World& world = World::current();
  char* target = static_cast<char*>(to);
  const char* source = static_cast<const char*>(from);
  if (size < 2 || !world.random.one_in(world.plan.split_one_in))
    return copy_part(world, target, source, size);
  const size_t split = world.random.between(1, size - 1);
  const bool forwards = world.random.one_in(2);
  if (forwards) copy_part(world, target, source, split);
  copy_part(world, target + split, source + split, size - split);
  if (!forwards) copy_part(world, target, source, split);
}

Nanos now() {
  World& world = World::current();
  world.scheduler.spend(25);
  return world.now() + world.scheduler.process().clock_offset;
}

void sleep_for(Nanos duration) {
  World& world = World::current();
  world.step(Step::load);
  const bool signalled = world.random.one_in(50);
  const Nanos nap = signalled ? microsecond : std::max(duration, microsecond);
  world.scheduler.sleep(nap);
  world.progress.waited(nap);
}

void spin_once() {
  sleep_for(microsecond);
}

void yield() {
  sleep_for(5 * microsecond);
}

void nap_if_real_time() {}

int usable_cores() noexcept {
  World& world = World::current();
  return static_cast<int>((world.plan.seed + world.scheduler.process().id) % 4 * 4);
}

bool is_rationed_below(int /*cores*/) noexcept {
  World& world = World::current();
  return (world.plan.seed + world.scheduler.process().id) % 5 == 0;
}

std::optional<Nanos> idle_time() noexcept {
  World& world = World::current();
  return world.plan.seed % 3 == 0 ? std::nullopt
                                  : std::optional<Nanos>(world.plan.seed % 3 == 1 ? 1 : world.now());
}

uint64_t bytes_from_disk() noexcept {
  return 0;
}

std::optional<Nanos> cpu_quota() noexcept {
  World& world = World::current();
  return (world.plan.seed + world.scheduler.process().id) % 8 == 0 ? std::optional(millisecond)
                                                                   : std::nullopt;
}

uint64_t memory_limit() {
  return 64 << 10;  // so that pages compete for the places of their prints
}

void make_huge_page(void* /*page*/, size_t /*size*/) {}

bool bind_to_core(int /*core*/) noexcept {
  return !World::current().random.one_in(20);
}

void unbind() noexcept {}

void lower_priority() noexcept {}

bool take_precedence() noexcept {
  return World::current().plan.seed % 2 == 0;
}

void drop_precedence() noexcept {}

void forget_memory(void* /*memory*/, size_t /*size*/) noexcept {}
void prefer_huge_pages(void* /*memory*/, size_t /*size*/) {}

void futex_wait(const Atomic<uint32_t>& word, uint32_t expected, Nanos timeout, uint32_t channels) {
  World& world = World::current();
  world.step(Step::call);
  if (word.load() != expected || world.random.one_in(50)) return;
  const Nanos began = world.now();
  world.scheduler.wait(&word, std::max(timeout, microsecond), channels);
  if (world.scheduler.process().paused_until < began) world.progress.waited(world.now() - began);
  world.step(Step::load);
}

int futex_wake(const Atomic<uint32_t>& word, int waiters, uint32_t channels) {
  World& world = World::current();
  world.step(Step::call);
  return world.scheduler.wake(&word, waiters, channels);
}

uint64_t random_u64() {
  return World::current().random.next();
}

// Nonces are forgotten in time, so the epochs must do without them. Half of the runs see to that, with nonces that tell nothing apart.
uint64_t processor_random() {
  World& world = World::current();
  if (world.plan.checks_nonces) return world.rollback_signs.draw_for_new_nonce();
  return world.plan.seed % 2 == 0 ? random_u64() : 0;
}

// Each call seems to come from another thread, which is the harder case.
uint32_t thread_number() {
  return now() / microsecond;
}

int process_id() {
  return World::current().scheduler.process().id;
}

bool has_call_filter() {
  return false;
}

int parent_process_id() {
  return 0;
}

std::string program_name() {
  return "wharf-sim";
}

std::string host_name() {
  return "simulated";
}

Nanos clock_offset() {
  return World::current().scheduler.process().clock_offset;
}

Nanos uptime() {
  return World::current().now();
}

uint64_t ReseedCounter::read() {
  return World::current().rollback_signs.reseeds();
}

uint64_t device_event_count() {
  return World::current().rollback_signs.device_events();
}

std::string boot_id() {
  return "simulated";
}

std::vector<ForeignProcess> foreign_processes() {
  return {};
}

uint64_t fork_count() {
  return 0;
}

bool main_thread_has_ended() {
  World& world = World::current();
  return (world.plan.seed + world.scheduler.process().id) % 3 == 0;
}

bool program_has_threads() {
  return true;
}

uint64_t thread_tag() {
  return reinterpret_cast<uintptr_t>(&thread_pointer()) ^ static_cast<uint64_t>(process_id()) << 48;
}

void*& thread_pointer() {
  return World::current().scheduler.thread().pointer;
}

std::atomic<uint64_t>& process_counter() {
  return World::current().scheduler.process().counter;
}

std::atomic<uint64_t>& process_mark(uint64_t /*key*/) {
  return World::current().scheduler.process().mark;
}

std::shared_ptr<void> process_object(std::pair<const void*, uint64_t> key,
                                     const std::shared_ptr<void>& successor) {
  std::weak_ptr<void>& object = World::current().scheduler.process().objects[key];
  if (successor) object = successor;
  return object.lock();
}

void futex_rest(const Atomic<uint32_t>& word, uint32_t expected, Nanos timeout) {
  futex_wait(word, expected, main_thread_has_ended() ? std::min(timeout, second) : timeout);
}

struct Thread::State {
  const sim::Thread& thread;
};

Thread::Thread(std::function<void()> body) {
  World& world = World::current();
  if (world.injector.take_call_failure(false)) {
    world.injector.note_io_error();
    fail(Errc::io, "wharf", "simulated failure to start a thread");
  }
  sim::Scheduler& scheduler = world.scheduler;
  state_ = std::make_unique<State>(State{scheduler.add_thread(scheduler.process(), std::move(body))});
}

Thread::~Thread() {
  World::current().scheduler.join(state_->thread);
}

}  // namespace platform
}  // namespace wharf
