// Whether a log and a main file belong together, and whether a main file is all of one time.
//
// People copy, rename and put back these files, so neither a name nor a database's id is enough:
//
//   question                           evidence
//   did this log grow from this file?  the history's tag, in the in-use mark and in each segment header
//   is either from another time?       how far the log had got, as noted in page 0, page 1 and "-shm"
//   could this be a torn copy?         the files' birthmarks. If they differ, every page's stamp decides
#pragma once

#include <functional>

#include "files/file_header.h"
#include "log/scanner.h"
#include "shared/layout.h"

namespace wharf {

// What a file under the log's name is to a main file that needs no log.
enum class LogKind {
  unmarked,  // it has no segment header, so it holds no commits, and may be no log at all
  spent,     // this database's, with no commit that the main file lacks
  unsaved,   // another database's or another history's, or it goes on past the main file
};
LogKind kind_of_log(const platform::File& log, const std::optional<FileHeader>& main);

// The first position that neither a closed main file nor its spent log has used. Those who were still
// attached may have begun generations after the file was marked, and snapshots have seen their positions.
LogPosition first_unused_position(const FileHeader& main, const platform::File& log);

// For a main file that needs its log. Throws unless this is that log.
LogSurvey survey_own_log(const FileHeader& main, const std::string& main_path, const platform::File& log);

// What the last session left in the "-shm" file about its log. It may lag behind the log, but is never ahead.
struct Witness {
  static Witness read(const std::string& shared_path);
  static uint64_t log_run(uint64_t database_id, LogPosition floor, HistoryTag tag);

  // Whether that file's log once reached past `end`.
  bool saw_more(const FileHeader& file, LogPosition end) const {
    return file.needs_log() && durable_in == log_run(file.identity.database_id, file.floor(), file.tag) &&
           durable > end;
  }

  LogPosition durable{};
  uint64_t durable_in = 0;
};

// What a recovery found.
struct Recovered {
  LogPosition horizon;
  LogPosition end;
  ByteSpan checkpoint_page;  // from the main file, or carried in the log
};
// Throws if the log ends sooner than it is known to have, or if the main file is older than the log allows.
void check_same_time(const FileHeader& main, const std::string& main_path, const platform::File& log,
                     const LogSurvey& survey, const Witness& witness, const Recovered& recovered);

// A copy of a live database may hold pages that were written after its header and its log were read. They
// read as damaged at first, but would be served once the copy's own commits had passed their stamps. This
// reads every page, and throws if one is stamped after `end`. Between pieces it asks `still_wanted`.
void check_has_no_later_page(
    const platform::File& file, uint32_t page_bytes, LogPosition end,
    const std::function<bool()>& still_wanted = [] { return true; });

}  // namespace wharf
