// A sandbox for the calling thread, and for those that it starts, as systemd's SystemCallFilter makes.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include <cstddef>
#include <cstdint>
#include <vector>

namespace wharf::test {

// The actions are SECCOMP_RET_ values.
[[nodiscard]] inline bool filter_calls(const std::vector<uint32_t>& numbers, uint32_t action,
                                       uint32_t otherwise = SECCOMP_RET_ALLOW) {
  static std::vector<sock_filter> program;  // since freeing it might make a call
  program = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const uint32_t number : numbers) {
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1));
    program.push_back(BPF_STMT(BPF_RET | BPF_K, action));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, otherwise));
  const sock_fprog filter{static_cast<unsigned short>(program.size()), program.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

}  // namespace wharf::test
