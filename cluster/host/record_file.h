// The file in a relay's directory that holds its HostRecord.
#pragma once

#include <functional>

#include "protocol/host_record.h"

namespace wharf::cluster {

// Everything here throws Refused or Error. Only the holder of the directory's lock may change the record.
class RecordFile {
 public:
  // Until it has been stored, the record is what `otherwise` gives.
  explicit RecordFile(const std::string& directory, std::function<HostRecord()> otherwise = {});

  const HostRecord& get();
  // In one durable step, unless the file has that already. After an error `get` reads the file again.
  void change(const std::function<void(HostRecord&)>& edit);
  void forget() { record_.reset(); }  // since another process may have changed it

 private:
  std::string path_;
  std::function<HostRecord()> otherwise_;
  std::optional<HostRecord> record_;
  bool is_durable_ = false;
};

}  // namespace wharf::cluster
