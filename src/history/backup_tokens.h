// The number that a backup gives out for the next increment. It says two things: where in which epoch the backup was
// taken, and how far before that the increment must start. It counts positions where a ticket's token counts commits
// (tokens.h), because pages are stamped with positions.
//
//   1 << 62  |  (a hash of the tag and the database's id + the position / 32, rounded up + 2^44 * a part of the nonce) mod 2^54 << 8  |  reach
//
// No record is as short as 32 bytes, so the rounding passes no commit. `reach` is a length in one byte, and is never 0,
// so a token that was rounded to a floating-point number is refused. One from another history passes with a chance of
// two in a million for each terabyte of log in this one. A restore would then refuse the increment. The nonce's part
// (history.h) adds at most one in 2^17 for each doubling of an epoch's log.
#pragma once

#include "history/history.h"

namespace wharf {

struct BackupBase {
  LogPosition taken_at{};      // no page changed between this and the earlier backup's position
  LogPosition changes_from{};  // that backup has every page in use whose stamp is lower
  bool is_placed = false;      // in this history. If not, `taken_at` is only a guess
  uint64_t nonce_part = 0;
  int nonce_part_bits = 0;
};

// What the calls below take for the database's id. To an increment that has the feed, a backup that left it out is like one of
// another database.
constexpr uint64_t backup_token_seed(uint64_t database_id, bool lacks_feed) {
  return lacks_feed ? ~database_id : database_id;
}

// For a backup of the snapshot at `snapshot`, in `epoch`.
uint64_t backup_token(const Epoch& epoch, uint64_t database_id, LogPosition snapshot,
                      LogPosition changes_from, tree::Nonce nonce);
std::optional<BackupBase> find_backup_base(const Epoch& epoch, uint64_t database_id, uint64_t token);
// An epoch that a cluster ends is listed with this as both its beginning and its end. With its true span, release 0.6 would
// place backups in it, and compare their positions with another host's stamps.
LogPosition past_backups_up_to(LogPosition end);
// Nullopt unless the history is known to hold that backup.
std::optional<BackupBase> find_backup_base(const History& history, PageReader& pages, uint64_t database_id,
                                           uint64_t token);

// A cluster's pages do not have this host's positions. But there a token is good only in its own session, which can keep a list.
void list_backup_token(const Region& region, uint64_t token);
bool is_listed_backup_token(const Region& region, uint64_t token);

}  // namespace wharf
