// What `wharf archive list` and `status` print.
#pragma once

#include "archive/periods.h"
#include "files/archive_status.h"

namespace wharf::archive {

std::string contents_as_text(Catalog& catalog);
std::string contents_as_json(Catalog& catalog);

struct Verdict {
  Verdict(Status of_status, double lag_seconds_max, uint64_t database_id);  // that is 0 if it is not known

  Status status;
  std::optional<double> lag_seconds;  // none if nothing has been archived
  std::vector<std::string> problems;
};

std::string as_text(const std::vector<Verdict>& verdicts);
std::string as_json(const std::vector<Verdict>& verdicts);
std::string as_prometheus(const std::vector<Verdict>& verdicts);

}  // namespace wharf::archive
