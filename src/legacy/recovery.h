// Finds the last commit of a database of format 1 or 2, in files that nobody is writing. It changes none of them.
//
// Whatever that format's opener would have refused becomes a doubt. Salvage reports the doubts and reads on.
// Everyone else calls refuse_doubts.
#pragma once

#include "legacy/log.h"
#include "wharf/error.h"

namespace wharf::legacy {

inline constexpr const char* put_back_or_salvage = "put back the right files, or salvage the database";

class Recovery {
 public:
  struct Doubt {
    Errc code;
    std::string cause;
    std::string remedy;
  };

  Recovery(const platform::File& main, const Header& header);

  const platform::File& main() const { return main_; }
  const Header& header() const { return header_; }
  // Whatever has the log's name, and the same only if it holds this file's latest commits. Either may be null.
  const Log* found_log() const { return log_ ? &*log_ : nullptr; }
  const Log* followed_log() const { return followed_ ? found_log() : nullptr; }
  bool log_seems_whole() const {
    return log_seems_whole_;
  }  // it was followed, and nothing shows that it went on

  LogPosition horizon() const { return horizon_; }  // no commit came after this
  LogPosition floor() const { return floor_; }      // above every position that was used

  const std::vector<Doubt>& doubts() const { return doubts_; }
  void add_doubt(Doubt doubt) { doubts_.push_back(std::move(doubt)); }
  void note_bad_block(const platform::File& file);
  void refuse_doubts() const;

 private:
  void follow_log();
  void check_log_is_whole(const Log& log);
  bool shared_memory_saw_more();

  const platform::File& main_;
  Header header_;
  std::optional<Log> log_;
  bool followed_ = false;
  bool log_seems_whole_ = false;
  LogPosition horizon_;
  LogPosition floor_{};
  std::vector<Doubt> doubts_;
};

}  // namespace wharf::legacy
