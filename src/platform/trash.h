// A way to remove files that others can call off, however late the remover is.
//
// An unlink acts on whatever has the name when it runs, so a paused remover could take a file that was made
// since. Here a file is removed by moving it into a directory, and the kernel moves nothing into a directory
// that has itself been removed. So a remover opens the trash, checks that the files are unwanted, and takes
// them; and whoever wants them says so, closes the trash, and checks that they are still there.
#pragma once

#include <memory>
#include <string>

namespace wharf::platform {

class Trash {
 public:
  // Makes the directory, or shares it with another remover.
  explicit Trash(std::string path);
  Trash(const Trash&) = delete;
  Trash& operator=(const Trash&) = delete;
  // Closes it, unless a take has failed. The name may then be another remover's, and two could call each
  // other off for ever.
  ~Trash();

  // Removes a file that lies beside the trash. False if there is none, or if the trash has been closed.
  bool take(const std::string& file);

  // True once no Trash that existed before the call can take anything. False if this user may not remove the
  // directory, and a live process still has it open.
  static bool close(const std::string& path);

 private:
  struct State;
  std::string path_;
  bool missed_ = false;
  std::unique_ptr<State> state_;
};

}  // namespace wharf::platform
