// Why a try did not order a commit, and so every place where a commit can wait.
//
//   for                        after Retry::         in                        until
//   an older claim             priority, or at first Claims::await_elders      it ends, or the deadline
//   the throttle               at first              Committer::admit          100 ms, or the deadline
//   a place in the lobby       at first              Committer::begin_try      8 ms
//   the turn                   every try             Committer::take_turn      its holder stalls, or the
//   deadline an exclusive transaction   exclusive             Committer::admit          it ends, or the
//   deadline room to stage its record   staging_full          Committer::admit          a flush, or the
//   deadline room in the log            log_full              Committer::admit          a checkpoint, or the
//   deadline its flush                  none                  Committer::await_durable  then, or
//   Deadline::for_flush
//
// Each wait that can be longer than 8 ms asks Options::interrupted at least every 100 ms.
#pragma once

namespace wharf {

enum class Retry {
  none,

  // The same change can be tried again.
  displaced,     // another commit came first
  exclusive,     // another lane's exclusive transaction is open
  staging_full,  // this lane's earlier records are not durable yet
  log_full,      // at the cap, until a checkpoint

  // The change must be prepared again.
  priority,          // an older transaction has claimed keys that it writes
  behind,            // too much has changed since its snapshot to check in the serial section
  too_large,         // for one record
  too_many_batches,  // are published already

  conflict,  // it is not tried again
};

constexpr bool needs_preparing(Retry retry) {
  return retry >= Retry::priority;
}

}  // namespace wharf
