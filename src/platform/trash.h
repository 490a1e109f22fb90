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
  explicit Trash(std::string path);
  Trash(const Trash&) = delete;
  Trash& operator=(const Trash&) = delete;
  ~Trash();

  // Removes a file that lies beside the trash. False if there is none, or if the trash has been closed.
  bool take(const std::string& file) const;

  // Once this returns, no Trash that existed before the call can take anything.
  static void close(const std::string& path);

 private:
  struct State;
  std::string path_;
  std::unique_ptr<State> state_;
};

}  // namespace wharf::platform
