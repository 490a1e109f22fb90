// The log's file: how a session comes by one, and when one may be removed.
//
// A name proves nothing, since users have files of their own and move databases about. So there are two rules.
//
//   1. No session adopts a file that it has found. On a closed database it creates its log, under the first of the log's
//      names that is free or holds only a spent log, and the in-use mark records that name and the log's owner. Only a
//      writer of the main file can write that mark. A recovery reads only the log that it names.
//   2. Rows never move to a more open file. A session passes the main file's rights on to its log, and a recovery
//      refuses a log that is more private than the main file, which may be someone's old copy.
//
// A log is *spent* if it is blank, or if a durable closed mark covers all its commits and positions. No other file
// is ever removed, emptied or renamed.
//
// A holder of a log takes a shared lock on it, and then checks that it still has its name. A remover takes an exclusive
// lock, checks the name, and unlinks. So no name changes hands between a check and its use, and a first opener that
// meets a paused remover only empties that log, and takes the next name.
#pragma once

#include "files/file_header.h"

namespace wharf {

// For a first opener whose main file is closed, durably, by `header`. It returns a new log, which it holds, and sets
// `suffix`. It may already have recorded that, in the file and in `header`.
platform::File create_log(const platform::File& main, FileHeader& header, uint32_t& suffix);
// For the last holder of a log. Processes that died while creating or removing another may have left it empty, and a
// power cut may have left only zeros of one that a first opener had to pass by.
void remove_blank_logs(const platform::File& main, uint32_t own_suffix);

// The log that the in-use mark names, or an empty file in memory if there is none. If the main file needs it, this throws
// unless the rules above allow a recovery from it. If not, the log is only for reading which
// positions it has used, and any other file counts as none.
platform::File open_named_log(const platform::File& main, const FileHeader& header, platform::Access access);
// Whether new rows may follow in a log that was recovered. If not, it must be copied, or checkpointed and another started.
bool may_go_on_with(const platform::File& log, const platform::File& main);
// Both are durable. The first makes a new file, under the next free name after `suffix`.
platform::File copy_log(const platform::File& log, const platform::File& main, uint32_t& suffix);
void fill_copy_of_log(const platform::File& copy, const platform::File& log);
[[noreturn]] void fail_no_place_for_rows(const platform::File& log);  // if that checkpoint fails

// Whether someone who can neither write the main file nor replace it may have put the log there.
bool may_be_forged(const platform::File& log, const platform::File& main, uint32_t recorded_owner = 0);
inline constexpr const char* to_trust_a_log =
    "if you trust that user, have them open the database, or have root give this file to the main file's "
    "owner";
void refuse_more_private_log(const platform::File& log, const platform::File& main);
// Gives the log the main file's rights, as far as this user may.
void pass_rights_on(const platform::File& log, const platform::File& main);

// By which a session names its log. It differs for a later file that got the same inode number.
uint64_t identity_of_log(const platform::File& log);
// Keeps removers away. False if one got in the way.
bool try_hold_log(const platform::File& log, const platform::File& main);
bool is_held_for_another_main(const platform::File& log, const platform::File& main);  // or by a remover
// Only a process that may write the log can vouch for it, and a member does so once it knows the log for the session's.
void vouch_for_log(const platform::File& log, const platform::File& main);
bool is_vouched_for(const platform::File& log, const platform::File& main);
platform::ByteLock holding_lock(const platform::File& main);  // the locks that those two take
platform::ByteLock vouching_lock(const platform::File& main);
// Two bytes that none of those locks touch; see SideFiles::company.
inline constexpr uint64_t log_company_bytes = (uint64_t{1} << 60) + 1;

// For a remover. False if anyone holds the log.
bool try_lock_log(const platform::File& log);
void unlock_log(const platform::File& log);
bool is_spent(const platform::File& log, const std::optional<FileHeader>& main);
// For a locked log that must be kept. It is mostly zeros that were written ahead, and reads the same without them.
void give_back_zeros(const platform::File& log);
// For a log that nobody needs, which the caller has locked. False if it keeps its name, as another user's does in a
// sticky directory. It is then emptied.
bool remove_log(const platform::File& log);
// The same, durably, and its space is free at once, though others have it open. On a full disk the next log needs that space.
void remove_spent_log(const platform::File& log, const platform::File& main);

}  // namespace wharf
