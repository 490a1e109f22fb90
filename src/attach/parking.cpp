#include "attach/parking.h"

#include <mutex>

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {

using platform::File;
using platform::LockKind;

void Parking::park(const Region& region) {
  const std::lock_guard lock(mutex_);
  voucher_ = region.incarnation();
  if (sometimes("open.keeps_locks_in_descriptor")) return;
  bool mapping_lost_lock = false;
  files_.errors().attempt("lock.share", [&] { mapping_lost_lock = !park_incarnation(region); });
  if (voucher_ == region.incarnation()) region.doubt_own_lock(check_has_locks_);
  if (mapping_lost_lock) return reached("open.mapping_lost_lock");
  if (!incarnation_ && files_.main().file_system() == platform::FileSystemKind::overlay) secure_incarnation();
  files_.errors().attempt("lock.share", [&] { place_ = park_the_rest(region); });
  if (place_ == Place::own) return;
  reached("open.parked");
  // If this fails, both places keep the rest.
  files_.errors().attempt("lock.share", [&] {
    membership_.leave_to_parked();
    if (place_ != Place::mapping) files_.side().leave_to_parked();
    if (place_ == Place::borrowed) handover_.leave_to_parked();
  });
}

// Region::alive looks at the main file first. False if the kernel dropped the lock with its descriptor, as a sandbox's
// own kernel may. The others would then take this handle for dead while it wrote.
bool Parking::park_incarnation(const Region& region) {
  std::optional<File> memory = handover_.memory().open_afresh();
  if (!memory || sometimes("open.keeps_incarnation_on_main") ||
      !memory->try_lock(Region::lock_byte(voucher_), 1, LockKind::shared))
    return true;
  incarnation_ = std::move(*memory).leave_locks_to_mapping();
  if (!handover_.memory().locked_by_another(Region::lock_byte(voucher_), 1)) return false;
  const Incarnation first = Incarnation{region.header().session} << 32;
  Membership::take_as_user(files_.main(), first);
  files_.main().unlock(Region::lock_byte(std::exchange(voucher_, first)), 1);
  reached("open.parked_incarnation");
  return true;
}

// An overlay's mappings keep no lock. If one thread closed all descriptors, others would take this handle's slots while
// another thread was about to store to one. The Region's own mapping keeps a lock on the memory, but that shows this
// handle's life only in a description that no other has.
void Parking::secure_incarnation() const {
  if (handover_.locks_are_kept() ||
      (handover_.try_keep_description() &&
       handover_.memory().try_lock(Region::lock_byte(voucher_), 1, LockKind::shared)))
    return;
  fail(Errc::io, files_.path(),
       "is on an overlay, where its locks need /proc or a thread with its own descriptors; ",
       "mount /proc, raise the limits on threads and open files, or turn Options::use_socket off");
}

Parking::Place Parking::park_the_rest(const Region& region) {
  if (!files_.main().mappings_keep_locks()) return Place::own;
  if (voucher_ != region.incarnation()) {
    const File& log = files_.side().log();
    if (handover_.try_borrow_locks(log, region.is_crowded())) return Place::borrowed;
    if (handover_.try_park_locks(Membership::locks_of_user(voucher_), log, files_.side().locks_of_user()))
      return Place::door;
  }
  return try_leave_to_mapping(region.incarnation()) ? Place::mapping : Place::own;
}

// The mapping vouches by the handle's `own` byte, since no other shows whether it has kept its locks.
bool Parking::try_leave_to_mapping(Incarnation own) {
  std::optional<platform::Mapping> mapping = files_.main().lock_in_mapping(Membership::locks_of_user(own));
  if (!mapping || !files_.main().locked_by_another(Region::lock_byte(own), 1)) return false;
  mapping_ = std::move(mapping);
  return true;
}

void Parking::unpark() {
  const std::lock_guard lock(mutex_);
  if (place_ == Place::own) return;
  if (place_ != Place::mapping) files_.side().take_back_from_parked();
  if (place_ == Place::borrowed) handover_.take_back_from_parked();
  Membership::take_as_user(files_.main(), voucher_);
  reached("close.unparks");
  mapping_.reset();
  handover_.unpark_locks();
  place_ = Place::own;
}

// If its locks cannot be taken back, the program has closed the descriptors, and the handle can write nothing more.
void Parking::stop_answering() noexcept {
  if (handover_.is_answering()) files_.errors().attempt("lock.share", [&] { unpark(); });
  handover_.stop_answering();
}

void Parking::let_go() noexcept {
  mapping_.reset();
  incarnation_.reset();
  place_ = Place::own;
}

}  // namespace wharf
