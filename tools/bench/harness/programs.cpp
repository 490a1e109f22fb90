#include "harness/programs.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "harness/failure.h"

namespace bench {

namespace fs = std::filesystem;

void execute(const char* program, std::vector<std::string> words, const fs::path& log) {
  const int output = checked(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644), "open " + log.string());
  const fs::path path = program == std::string_view("etcd")
                            ? program
                            : fs::read_symlink("/proc/self/exe").replace_filename(program);
  std::vector<char*> arguments{const_cast<char*>(program)};
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) checked(dup2(output, stream), "redirect output");
  closefrom(STDERR_FILENO + 1);
  checked(execvp(path.c_str(), arguments.data()), "run " + path.string());
  std::abort();
}

std::string text_of(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

}  // namespace bench
