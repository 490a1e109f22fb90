#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <iostream>
#include <system_error>

namespace torture {

// Runs `body` in a child that cannot outlive this process.
inline pid_t spawn(const std::function<void()>& body) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  signal(SIGHUP, SIG_IGN);  // stopped processes get one when the shell that started us exits
  if (getppid() != parent) _exit(1);
  try {
    body();
  } catch (const std::exception& error) {
    std::cerr << "wharf-torture: " << error.what() << '\n';
    _exit(2);
  }
  _exit(0);
}

}  // namespace torture
