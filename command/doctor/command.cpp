#include <unistd.h>

#include <algorithm>

#include "commands.h"
#include "doctor/doctor.h"
#include "formats/bytes.h"
#include "status/status.h"

namespace wharf::cli {
namespace {

const char* cure_for_failed_open(Errc code) {
  switch (code) {
    case Errc::not_found:
      return "Check the path, and that the volume is mounted. The first writer creates a database.";
    case Errc::busy:
      return "Resume or kill the process that is in the way. If it is recovering a long log, raise "
             "--timeout.";
    case Errc::corrupt:
      return "Keep a copy of the whole directory. Then restore a backup, or run `wharf salvage`.";
    default:
      return "Do as the message says, and delete none of the files. See \"It will not open\" in "
             "troubleshooting.md.";
  }
}

// Of those whose processes can be seen.
std::optional<Process> busiest_writer(const std::vector<Attachment>& handles) {
  const auto commits = [](const Attachment& handle) {
    return handle.local_process_id != 0 ? handle.commits : 0;
  };
  const auto busiest = std::ranges::max_element(handles, {}, commits);
  if (busiest == handles.end() || commits(*busiest) == 0) return std::nullopt;
  return Process{busiest->local_process_id, handle_text(*busiest)};
}

std::optional<Status> try_to_look(const Program& program, Findings& findings) {
  try {
    Database database = program.open(Program::Use::read);
    Status status = look_at(database);
    if (!status.sees_writers) {
      findings.push_back(
          {Finding::unknown, "opening",
           "It opens, but only for reading, so this command sees nothing of the writers.",
           "Run it as a user who may write the main file, and not through a read-only mount."});
    } else {
      findings.push_back({Finding::fine, "opening",
                          fmt::format("It opens. Other handles: {}.", status.diagnosis.handles.size())});
      if (const std::optional<Process> writer = busiest_writer(status.diagnosis.handles))
        check_speed(database, *writer, findings);
    }
    return status;
  } catch (const Error& error) {
    if (error.code() == Errc::interrupted) throw;
    findings.push_back({Finding::problem, "opening", error.what(), cure_for_failed_open(error.code())});
  } catch (const std::bad_alloc&) {
    findings.push_back({Finding::problem, "opening", "There is too little memory.", "See the limits below."});
  }
  return std::nullopt;
}

std::vector<Process> processes_in(const std::vector<Attachment>& handles, Findings& findings) {
  std::vector<Process> processes;
  size_t unseen = 0;
  for (const Attachment& handle : handles) {
    if (handle.local_process_id == 0) {
      ++unseen;
    } else {
      processes.push_back({handle.local_process_id, handle_text(handle)});
    }
  }
  processes.push_back({getpid(), "this command"});
  if (unseen != 0) {
    findings.push_back({Finding::unknown, "limits",
                        fmt::format("Handles whose processes cannot be seen from here: {}.", unseen),
                        "Run this command as root on the host, or in each container."});
  }
  return processes;
}

// Each step's findings go out before the next begins, since a stuck disk can stop an open for good.
Exit doctor(const Program& program) {
  Findings findings;
  bool found_problem = false;
  const auto show = [&] {
    for (const Finding& one : std::exchange(findings, {})) {
      found_problem |= one.level == Finding::problem;
      print("{:<8} {}: {}\n", std::array{"ok", "unknown", "WARNING", "PROBLEM"}[one.level], one.subject,
            without_controls(one.what));
      if (!one.advice.empty()) print("         do: {}\n", one.advice);
    }
    flush_out();
  };
  const bool may_open = check_system_calls(program.uses_socket(), findings);
  check_storage(program.path(), findings);
  show();
  if (!may_open) findings.push_back({Finding::unknown, "opening", "It was not tried in this sandbox."});
  const std::optional<Status> status = may_open ? try_to_look(program, findings) : std::nullopt;
  std::error_code no_file;
  const uint64_t file_bytes = std::filesystem::file_size(program.path(), no_file);
  check_limits(processes_in(status ? status->diagnosis.handles : std::vector<Attachment>(), findings),
               no_file ? 0 : file_bytes, findings);
  show();
  if (!status) return has_problems;
  print("\n{}", troubles_as_text(status->diagnosis));
  flush_out();
  return found_problem || !status->diagnosis.troubles.empty() ? has_problems : success;
}

}  // namespace

void add_doctor_command(Program& program) {
  program.add("doctor", "Check the file system, the limits and the room, and say what to change",
              "  wharf doctor port.db\n  docker exec billing wharf doctor /data/port.db\n\n"
              "It exits with 1 if it finds a problem or a trouble, and with 0 if it has only warnings.",
              [&program] { return doctor(program); });
}

}  // namespace wharf::cli
