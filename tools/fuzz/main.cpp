// wharf-fuzz: runs one target over a range of seeds, each in a process of its own.
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "support/process.h"
#include "support/temp_dir.h"
#include "targets.h"

namespace wharf::fuzz {
namespace {

constexpr unsigned hang_seconds = 20;
constexpr int exit_accepted = 0;
constexpr int exit_refused = 10;

using Target = bool (*)(const Samples&, Mutator&, const std::string&);

int run_in_child(Target target, const Samples& samples, uint64_t seed) {
  const test::TempDir folder;
  test::Process child([&] {
    alarm(hang_seconds);
    Mutator mutator(seed);
    _exit(target(samples, mutator, folder.path()) ? exit_accepted : exit_refused);
  });
  child.join();
  const int status = child.wait_status();
  if (WIFSIGNALED(status)) std::cerr << child.ending() << '\n';
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

}  // namespace
}  // namespace wharf::fuzz

int main(int argument_count, char** arguments) {
  using namespace wharf::fuzz;
  const std::map<std::string, Target> targets{{"page", fuzz_page},       {"root", fuzz_root},
                                              {"log", fuzz_log},         {"backup", fuzz_backup},
                                              {"request", fuzz_request}, {"dump", fuzz_dump}};
  std::string name;
  uint64_t first = 1;
  uint64_t count = 1000;
  CLI::App app("Feeds spoiled files to Wharf's parsers.");
  app.add_option("TARGET", name, "What to spoil")->required()->check(CLI::IsMember(targets));
  app.add_option("--first", first, "The first seed")->capture_default_str();
  app.add_option("--count", count, "How many seeds")->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);

  const Samples samples(wharf::test::TempDir().path());
  uint64_t accepted = 0;
  uint64_t failures = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const int result = run_in_child(targets.at(name), samples, seed);
    if (result == exit_accepted) ++accepted;
    if (result == exit_accepted || result == exit_refused) continue;
    ++failures;
    std::cerr << "FAILED: wharf-fuzz " << name << " --first " << seed << " --count 1\n";
  }
  std::cout << name << ": " << count << " inputs, " << accepted << " accepted, " << failures << " failures\n";
  return failures == 0 ? 0 : 1;
}
