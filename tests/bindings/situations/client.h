// The loop of a client of table.py, which describes the requests.
#pragma once

#include <functional>
#include <iostream>
#include <map>
#include <string>

namespace wharf::test {

struct Settings {
  explicit Settings(char** words)
      : path(words[1]), timeout_ms(std::stoi(words[2])), read_only(*words[3] == '1') {}

  const char* path;
  int timeout_ms;
  bool read_only;
};

struct Failure {
  bool is_in_doubt = false;
  std::string message;
};

using Text = const std::string&;
using Ways = std::map<std::string, std::function<std::string(Text value)>>;

inline int serve(const Ways& ways) {
  for (const auto& [name, way] : ways) std::cout << name << ' ';
  std::cout << std::endl;
  for (std::string name, value; std::cin >> name >> value;) {
    try {
      value = ways.at(name)(value);
      std::cout << "ok " << value << std::endl;
    } catch (const Failure& failure) {
      std::cout << (failure.is_in_doubt ? "unknown " : "refused ") << failure.message << std::endl;
    }
  }
  return 0;
}

}  // namespace wharf::test
