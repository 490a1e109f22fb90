#pragma once

#include <string>

namespace wharf::platform {

// A descriptor that an application can poll. It is readable from `raise` until `lower`.
class ReadyFlag {
 public:
  explicit ReadyFlag(const std::string& path);  // for messages
  ReadyFlag(const ReadyFlag&) = delete;
  ReadyFlag& operator=(const ReadyFlag&) = delete;
  ~ReadyFlag();

  int descriptor() const { return descriptor_; }
  void raise() const noexcept;
  void lower() const noexcept;

 private:
  int descriptor_;
};

}  // namespace wharf::platform
