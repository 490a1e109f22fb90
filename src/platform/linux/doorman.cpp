#include "platform/linux/doorman.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "platform/door.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

// How long a close waits for the thread if the program has closed the descriptor that would wake it.
constexpr int wait_ms_max = 1000;

bool watch(const BareDescriptor& waits, int descriptor, uint32_t events) {
  epoll_event event{};
  event.events = events;
  return syscall(SYS_epoll_ctl, waits.number(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

struct Doormen {
  using Key =
      std::array<uint64_t, 3>;  // the process's fork_count, and the inodes of the memory and the socket

  std::mutex mutex;  // taken only inside a NoFork
  std::map<Key, std::weak_ptr<Doorman>> offered;
};

Doormen& doormen() {
  static Doormen& all = *new Doormen;  // never destroyed: handles may outlive static destructors
  return all;
}

}  // namespace

std::optional<uint64_t> proof_byte(int reply) {
  const std::optional<uint64_t> cookie = cookie_of(reply);
  if (!cookie) return std::nullopt;
  return Door::proof_bytes.offset + *cookie % Door::proof_bytes.size;
}

Doorman::Doorman(const Description& main, std::shared_ptr<Description> memory, Socket socket,
                 const Path& name)
    : main_(main),
      main_number_(main.descriptor()),
      memory_(std::move(memory)),
      socket_(std::move(socket)),
      socket_number_(socket_ ? socket_->checked_descriptor(name) : -1) {
  main.checked_descriptor(name);
  memory_->checked_descriptor(name);
  if (!stop_.open([] { return eventfd(0, EFD_CLOEXEC); })) fail_with(errno, name, "listen");
  thread_.emplace([this] { run(); });
  while (has_started_.load() == 0) futex_wait(has_started_, 0, second);
  if (error_ != 0) fail_with(error_, name, "listen");
  if (has_own_table_) socket_.reset();
}

void Doorman::offer(const std::shared_ptr<Doorman>& doorman, uint64_t socket_inode) {
  if (!doorman->has_own_table_) return;
  const NoFork no_fork;
  const std::lock_guard lock(doormen().mutex);
  std::erase_if(doormen().offered, [](const auto& entry) { return entry.second.expired(); });
  doormen().offered[{fork_count(), doorman->memory_->identity().inode, socket_inode}] = doorman;
}

// One whose descriptors the program has closed keeps locks that nothing else can drop, so it must be left to end.
std::shared_ptr<Doorman> Doorman::find(const Description& memory, uint64_t socket_inode) {
  std::shared_ptr<Doorman> found;
  {
    const NoFork no_fork;
    const std::lock_guard lock(doormen().mutex);
    found = doormen().offered[{fork_count(), memory.identity().inode, socket_inode}].lock();
  }
  return found && !found->memory_->is_lost() ? found : nullptr;
}

// All event counters look alike, so ours counts as closed by the program if the memory's descriptor was.
Doorman::~Doorman() {
  is_stopping_ = true;
  const Uncancellable uncancellable;
  if (!stop_.is_lost() && !memory_->is_lost()) eventfd_write(stop_.descriptor(), 1);
}

// Only one of the members that wait is woken for a request.
void Doorman::run() noexcept {
  has_own_table_ = try_take_own_table();
  // A table goes some time after its thread has been joined. These would keep locks, and the file system busy.
  const BareDescriptor own_main(has_own_table_ ? main_number_ : -1);
  const BareDescriptor own_socket(has_own_table_ ? socket_number_ : -1);
  BareDescriptor waits(syscall(SYS_epoll_create1, EPOLL_CLOEXEC));
  const bool listens = waits.number() >= 0 && watch(waits, stop_.descriptor(), EPOLLIN) &&
                       (socket_number_ < 0 || watch(waits, socket_number_, EPOLLIN | EPOLLEXCLUSIVE));
  if (!listens) error_ = errno;
  has_started_.store(1);
  futex_wake(has_started_);
  while (listens && !is_stopping_) {
    epoll_event event{};
    syscall(SYS_epoll_pwait, waits.number(), &event, 1, wait_ms_max, nullptr, size_t{0});
    if (has_lost_a_descriptor()) return void(waits.release());
    if (const std::optional<Message> request = receive_message(socket_number_)) answer(*request);
  }
}

bool Doorman::try_take_own_table() const {
  constexpr long close_range = 436, and_unshare = 2;  // which older headers lack
  std::array kept{main_number_, memory_->descriptor(), stop_.descriptor(), socket_number_};
  std::ranges::sort(kept);
  if (syscall(close_range, kept.back() + 1, ~0U, and_unshare) != 0) return false;
  int from = 0;
  for (const int number : kept) {
    if (number > from) syscall(close_range, from, number - 1, 0);
    from = number + 1;
  }
  return true;
}

// Then any of our numbers may have become the program's.
bool Doorman::has_lost_a_descriptor() const {
  return !has_own_table_ && (main_.is_lost() || memory_->is_lost() || (socket_ && socket_->is_lost()));
}

// Another program's lock on the whole file proves nothing about the caller. A reply that cannot be sent is asked for again.
void Doorman::answer(const Message& request) const {
  const int reply = request.files[0].number();
  const std::optional<uint64_t> byte = proof_byte(reply);
  if (!byte) return;
  struct flock lock {};
  lock.l_type = F_RDLCK;
  lock.l_start = static_cast<off_t>(*byte);
  lock.l_len = 1;
  if (syscall(SYS_fcntl, main_number_, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_WRLCK &&
      static_cast<uint64_t>(lock.l_start) >= Door::proof_bytes.offset)
    send_message(reply, request.word, {memory_->descriptor(), socket_number_});
}

}  // namespace wharf::platform
