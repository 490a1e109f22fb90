#include "platform/linux/porter.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <bit>
#include <cstdio>
#include <cstring>

#include "platform/door.h"
#include "platform/linux/signals_blocked.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

// It looks for work by the clock once the program has closed the socket that would wake it. A raw child can hide that.
constexpr int wait_ms_unless_woken = 30'000, wait_ms_once_cut_off = 100;
constexpr int parking_tries = 4;

// Returns the lock that the kernel answers with.
std::optional<struct flock> bare_lock(int descriptor, int command, int type, ByteRange bytes) {
  struct flock lock {};
  lock.l_type = static_cast<short>(type);
  lock.l_start = static_cast<off_t>(bytes.offset);
  lock.l_len = static_cast<off_t>(bytes.size);
  return syscall(SYS_fcntl, descriptor, command, &lock) == 0 ? std::optional(lock) : std::nullopt;
}

// A new description of the same file. It has no number if that or any lock is refused.
BareDescriptor open_and_lock(int descriptor, std::span<const ByteLock> locks) {
  std::array<char, 40> link{};
  std::snprintf(link.data(), link.size(), "/proc/thread-self/fd/%d", descriptor);
  BareDescriptor fresh(syscall(SYS_openat, AT_FDCWD, link.data(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  for (const ByteLock& lock : locks) {
    if (!bare_lock(fresh.number(), F_OFD_SETLK, lock.kind == LockKind::shared ? F_RDLCK : F_WRLCK,
                   lock.bytes))
      return {};
  }
  return fresh;
}

// A fork protects every page against writing, so this grows with the next store to the stack. It does without getrusage,
// which an open needs for nothing else, and a filter may therefore forbid.
std::optional<uint64_t> faults_by_proc() {
  std::array<char, 256> text{};
  const BareDescriptor file(syscall(SYS_openat, AT_FDCWD, "/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
  syscall(SYS_read, file.number(), text.data(), text.size() - 1);
  const char* field = std::strrchr(text.data(), ')');
  for (int fields = 0; fields < 8 && field != nullptr; ++fields) field = std::strchr(field + 1, ' ');
  return field != nullptr ? std::optional(std::strtoull(field, nullptr, 10)) : std::nullopt;
}

bool is_open_for_writing(const BareDescriptor& descriptor, FileIdentity file) {
  return descriptor.number() >= 0 && status_of(descriptor.number()).value_or(FileStatus{}).identity == file &&
         (syscall(SYS_fcntl, descriptor.number(), F_GETFL) & O_ACCMODE) == O_RDWR;
}

}  // namespace

// Thread-safe.
class Porter {
 public:
  using Task = std::function<void(Message& files)>;

  static std::shared_ptr<Porter> of_this_process(const Path& name);

  explicit Porter(const Path& name);
  Porter(const Porter&) = delete;
  Porter& operator=(const Porter&) = delete;
  ~Porter() {
    run_there([this](Message& /*files*/) { is_stopping_ = true; });
  }

  bool has_own_table() const { return has_own_table_; }
  // Runs `task` on the thread, and waits for it. With its own table, the thread gets copies of `files`, and the task is
  // not run if they cannot be passed. Returns an error number.
  int run_there(const Task& task, std::initializer_list<int> files = {}) noexcept;

  // For a task. Only one of the members that watch a door is woken for a request.
  bool watch(int descriptor, Lodge::Cue* cue, uint32_t events = EPOLLIN | EPOLLEXCLUSIVE) const;
  void forget(int descriptor) const;

 private:
  void run() noexcept;
  bool try_take_own_table() const;
  bool is_cut_off() const { return near_->is_lost(); }
  void do_task(Message& message);

  Socket near_, far_;  // the ends of the socket that brings tasks
  int far_number_ = -1;
  std::mutex mutex_;  // held from a task's posting to its end
  std::atomic<const Task*> task_ = nullptr;
  std::atomic<bool> awaits_files_ = false;
  Atomic<uint32_t> tasks_done_{};  // its start is the first
  // The thread sets the next three before that.
  bool has_own_table_ = false;
  int error_ = 0;
  int waits_ = -1;
  bool is_stopping_ = false;
  std::optional<Thread> thread_;
};

// One whose socket the program has closed is left to end with the handles that it has.
std::shared_ptr<Porter> Porter::of_this_process(const Path& name) {
  return shared_in_process<Porter>(
      0, [](const std::shared_ptr<Porter>& found) { return !found->is_cut_off(); }, name);
}

Porter::Porter(const Path& name) {
  std::array<Socket, 2> ends = socket_pair(SOCK_SEQPACKET);
  if (!ends[0]) fail_with(errno, name, "listen");
  near_ = std::move(ends[0]);
  far_ = std::move(ends[1]);
  far_number_ = far_->descriptor();
  thread_.emplace([this] { run(); });
  while (tasks_done_.load() == 0) futex_wait(tasks_done_, 0, second);
  if (error_ != 0) fail_with(error_, name, "listen");
  if (has_own_table_) far_.reset();
}

// A task with files is done when they come. Any other is done whenever the thread wakes.
int Porter::run_there(const Task& task, std::initializer_list<int> files) noexcept {
  const std::lock_guard lock(mutex_);
  const uint32_t done = tasks_done_.load();
  const bool passes_files = has_own_table_ && files.size() != 0;
  int error = 0;
  const Task checked = [&](Message& message) { message.lost_files ? void(error = EMFILE) : task(message); };
  awaits_files_ = passes_files;
  task_ = &checked;
  errno = EBADF;
  const bool is_sent = !is_cut_off() && send_message(near_->descriptor(), done,
                                                     passes_files ? files : std::initializer_list<int>{});
  if (!is_sent && passes_files) return task_ = nullptr, errno;
  if (!is_sent && has_own_table_ && !is_cut_off())  // a filter may have been added since the thread began
    syscall(SYS_write, near_->descriptor(), &done, sizeof done);
  while (tasks_done_.load() == done) futex_wait(tasks_done_, done, second);
  return error;
}

bool Porter::watch(int descriptor, Lodge::Cue* cue, uint32_t events) const {
  epoll_event event{.events = events, .data = {.ptr = cue}};
  return syscall(SYS_epoll_ctl, waits_, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Porter::forget(int descriptor) const {
  syscall(SYS_epoll_ctl, waits_, EPOLL_CTL_DEL, descriptor, nullptr);
}

void Porter::run() noexcept {
  has_own_table_ = try_take_own_table();
  BareDescriptor waits(waits_ = static_cast<int>(syscall(SYS_epoll_create1, EPOLL_CLOEXEC)));
  // The report of a crash on this thread must not land in a database.
  for (int number = waits_ + 1; has_own_table_ && number <= STDERR_FILENO; ++number) syscall(SYS_dup, waits_);
  if (waits_ < 0 || !watch(far_number_, nullptr)) error_ = errno;
  is_stopping_ = error_ != 0;
  tasks_done_.store(1);
  futex_wake(tasks_done_);
  for (int wait_ms = has_own_table_ ? wait_ms_unless_woken : 1000; !is_stopping_;) {
    epoll_event event{};
    if (waits_ >= 0) syscall(SYS_epoll_pwait, waits_, &event, 1, wait_ms, nullptr, size_t{0});
    Message message;
    if (!has_own_table_ && (waits_ < 0 || is_cut_off() || far_->is_lost())) {
      waits_ = (waits.release(), -1);  // any of our numbers may have become the program's
      sleep_for(wait_ms_once_cut_off * millisecond);
    } else if (const auto* cue = static_cast<const Lodge::Cue*>(event.data.ptr)) {
      std::invoke(cue->act, cue->lodge);
    } else if (std::optional<Message> received = receive_message(far_number_)) {
      message = std::move(*received);
      if (message.word == 0) forget(far_number_), wait_ms = wait_ms_once_cut_off;
    }
    do_task(message);
  }
}

void Porter::do_task(Message& message) {
  const Task* task = task_;
  if (task == nullptr || (awaits_files_ && message.word != tasks_done_.load()) ||
      !task_.compare_exchange_strong(task, nullptr))
    return;
  (*task)(message);
  message = {};  // a copy of a descriptor would keep its locks
  tasks_done_.fetch_add(1);
  futex_wake(tasks_done_);
}

bool Porter::try_take_own_table() const {
  constexpr long close_range = 436, and_unshare = 2;  // which older headers lack
  if (syscall(close_range, far_number_ + 1, ~0U, and_unshare) != 0) return false;
  syscall(close_range, 0, far_number_ - 1, 0);
  return true;
}

std::optional<uint64_t> proof_byte(int reply) {
  const std::optional<uint64_t> cookie = cookie_of(reply);
  if (!cookie) return std::nullopt;
  return Door::proof_bytes.offset + *cookie % Door::proof_bytes.size;
}

Lodge::Held::Held(BareDescriptor copy, std::shared_ptr<Description> original)
    : own(std::move(copy)), shared(own.number() < 0 ? std::move(original) : nullptr) {}

Lodge::Lodge(std::shared_ptr<Description> main, std::shared_ptr<Description> memory, const Tripwire& tripwire,
             const Path& name)
    : porter_(Porter::of_this_process(name)), main_identity_(main->identity()), tripwire_(tripwire) {
  const auto hold = [&](Message& copies) {
    main_ = {std::move(copies.files[0]), main};
    memory_ = {std::move(copies.files[1]), memory};
  };
  if (const int error =
          porter_->run_there(hold, {main->checked_descriptor(name), memory->checked_descriptor(name)}))
    fail_with(error, name, "listen");
}

Lodge::~Lodge() {
  porter_->run_there([this](Message& /*files*/) {
    stop_listening();
    replace_alarm({});
    main_.own = {};
    memory_.own = {};
    drop_parked();
  });
}

bool Lodge::has_own_table() const {
  return porter_->has_own_table();
}

void Lodge::listen_to(Socket socket, const Description* alarm, const Path& name) {
  int error = 0;
  Socket earlier;  // the porter's thread must not wait for a fork, as the end of a Description does
  const auto listen = [&](Message& copies) {
    stop_listening();
    earlier = std::exchange(socket_, {std::move(copies.files[0]), socket}).shared;
    if (!porter_->watch(socket_.number(), &knocked_)) error = errno;
    if (copies.files[1].number() >= 0) replace_alarm(std::move(copies.files[1]));
  };
  const int number = socket->checked_descriptor(name);
  if (const int refusal = alarm != nullptr
                              ? porter_->run_there(listen, {number, alarm->checked_descriptor(name)})
                              : porter_->run_there(listen, {number}))
    error = refusal;
  if (error != 0) fail_with(error, name, "listen");
}

void Lodge::stop_listening() {
  if (socket_.number() >= 0) porter_->forget(socket_.number());
  socket_.own = {};
}

int Lodge::alarm() {
  if (alarm_.number() < 0 && has_own_table())
    alarm_ = BareDescriptor(syscall(SYS_timerfd_create, CLOCK_MONOTONIC, TFD_CLOEXEC));
  return alarm_.number();
}

// Nobody reads the timer, so it stays ready until it is set again, and a member that was paused hears it on waking.
bool Lodge::set_alarm(Nanos delay, const std::function<void()>& on_ring) {
  const itimerspec when{.it_value = {.tv_sec = delay / second, .tv_nsec = delay % second}};
  bool is_set = false;
  porter_->run_there([&](Message& /*files*/) {
    is_set = syscall(SYS_timerfd_settime, alarm(), 0, &when, nullptr) == 0 &&
             (porter_->watch(alarm(), &rang_, EPOLLIN | EPOLLET) || errno == EEXIST);
    on_ring_ = is_set ? &on_ring : nullptr;
  });
  return is_set;
}

// The task runs between rings, so none is under way afterwards.
void Lodge::ignore_alarm() noexcept {
  if (on_ring_ != nullptr) porter_->run_there([this](Message& /*files*/) { on_ring_ = nullptr; });
}

void Lodge::ring() {
  if (const auto* const on_ring = on_ring_.load()) (*on_ring)();
}

// Whoever counted on the old one must set the new one.
void Lodge::replace_alarm(BareDescriptor alarm) {
  if (alarm_.number() >= 0) porter_->forget(alarm_.number());
  alarm_ = std::move(alarm);
  ring();
}

// A raw child that is made between the two steps of `keep` gets the description. Its locks must then be undone at the
// close, so nobody may borrow them.
bool Lodge::park(std::span<const ByteLock> on_main, const Description& log,
                 std::span<const ByteLock> on_log) {
  const NoFork no_fork;
  const auto open = [&](Message& copies) {
    parked_are_shared_ = may_lend_ = false;
    for (int tries = 0; tries < parking_tries && !may_lend_; ++tries) {
      drop_parked();
      BareDescriptor parked_log = open_and_lock(copies.files[0].number(), on_log);
      BareDescriptor parked_main = open_and_lock(main_.number(), on_main);
      const std::optional<uint64_t> faults = faults_by_proc();
      has_parked_ = keep(std::move(parked_main), std::move(parked_log));
      if (!has_parked_) return;
      may_lend_ = faults && faults == faults_by_proc();
    }
  };
  porter_->run_there(open, {log.descriptor()});
  return has_parked_;
}

// Only a writer can have sent such descriptors, so nobody else can undo their locks.
bool Lodge::take_parked(const Description& reply, const Description& log) {
  const NoFork no_fork;
  const SignalsBlocked blocked;  // since a handler may call _Fork
  const auto take = [&](Message& copies) {
    syscall(SYS_shutdown, copies.files[0].number(), SHUT_RD);
    while (std::optional<Message> answer = receive_message(copies.files[0].number())) {
      if (answer->word != asks_for_locks) break;
      auto& files = answer->files;
      if (!has_parked_ && is_open_for_writing(files[0], main_identity_) &&
          is_open_for_writing(files[1], log.identity()))
        has_parked_ = keep(std::move(files[0]), std::move(files[1]));
    }
    parked_are_shared_ = may_lend_ = true;
  };
  porter_->run_there(take, {reply.descriptor()});
  return has_parked_;
}

bool Lodge::keep(BareDescriptor main, BareDescriptor log) {
  const long page =
      log.number() < 0 ? -1 : syscall(SYS_mmap, nullptr, 1L, PROT_NONE, MAP_SHARED, main.number(), 0L);
  if (page == -1) return false;
  syscall(SYS_madvise, page, 1L, MADV_DONTFORK);
  parked_mapping_ = {std::bit_cast<char*>(page), 1};
  parked_main_ = std::move(main);
  parked_log_ = std::move(log);
  return true;
}

void Lodge::unpark() noexcept {
  if (std::exchange(has_parked_, false)) porter_->run_there([this](Message& /*files*/) { drop_parked(); });
}

// A raw child that was made just as it was mapped has the description too.
void Lodge::drop_parked() {
  if (parked_main_.number() >= 0 && !parked_are_shared_)
    bare_lock(parked_main_.number(), F_OFD_SETLK, F_UNLCK, {});
  parked_mapping_ = {};
  parked_main_ = {};
  parked_log_ = {};
}

// Another program's lock on the whole file proves nothing about the caller. A reply that cannot be sent is asked for again.
void Lodge::answer() {
  if (main_.is_lost() || memory_.is_lost() || socket_.is_lost()) return stop_listening();
  const std::optional<Message> request = receive_message(socket_.number());
  if (!request) return;
  const int reply = request->files[0].number();
  const std::optional<uint64_t> byte = proof_byte(reply);
  const auto lock = byte ? bare_lock(main_.number(), F_OFD_GETLK, F_RDLCK, {*byte, 1}) : std::nullopt;
  if (!lock || lock->l_type != F_WRLCK || static_cast<uint64_t>(lock->l_start) < Door::proof_bytes.offset)
    return;
  if (request->word != asks_for_locks && tripwire_.is_tripped()) {
    send_message(reply, request->word, {memory_.number()});
  } else if (request->word != asks_for_locks) {
    const bool with_alarm = request->senders_files_max > 2 && alarm() >= 0;
    with_alarm ? send_message(reply, request->word, {memory_.number(), socket_.number(), alarm()})
               : send_message(reply, request->word, {memory_.number(), socket_.number()});
  } else if (parked_main_.number() >= 0 && may_lend_) {
    parked_are_shared_ = true;
    send_message(reply, request->word, {parked_main_.number(), parked_log_.number()});
  } else {
    send_message(reply, request->word, {});
  }
}

}  // namespace wharf::platform
