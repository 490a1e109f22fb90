// A job queue shared by processes, in which a worker may die at any moment and no job is lost.
//
// A worker takes a job by moving it to a later time, so an abandoned job comes due again by itself.
// Usage: job_queue NEW_DATABASE
#include <sys/wait.h>
#include <unistd.h>
#include <wharf/wharf.h>

#include <csignal>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

constexpr int job_count = 200;
constexpr int worker_count = 4;
constexpr auto lease = 500ms;

// Fixed in width, so that times sort as text.
std::string time_key(std::chrono::nanoseconds from_now) {
  const std::string digits =
      std::to_string((std::chrono::system_clock::now() + from_now).time_since_epoch().count());
  return std::string(20 - digits.size(), '0') + digits;
}

struct Job {
  std::string key;  // when it is due, then its input
  std::string input;
};

struct Queue {
  Job add(wharf::Transaction& txn, const std::string& input, std::chrono::nanoseconds delay) const {
    Job job{time_key(delay) + input, input};
    txn.put(due, job.key, job.input);
    return job;
  }

  // If two workers take the same job, one of them conflicts, and update runs it again.
  std::optional<Job> take() {
    std::optional<Job> taken;
    db.update([&](wharf::Transaction& txn) {
      taken.reset();
      wharf::Cursor first = txn.scan(due, {.end = time_key(0s)});
      if (!first.first()) return;
      const Job job{std::string(first.key()), std::string(first.value())};
      txn.erase(due, job.key);
      taken = add(txn, job.input, lease);
    });
    return taken;
  }

  // Does nothing if the lease ran out and another worker has the job now.
  void finish(const Job& job, const std::string& result) {
    db.update([&](wharf::Transaction& txn) {
      if (!txn.get(due, job.key)) return;
      txn.erase(due, job.key);
      txn.put(results, job.input, result);
    });
  }

  bool empty() { return !db.snapshot().scan(due).first(); }

  wharf::Database db;
  wharf::Table due = db.table("due");
  wharf::Table results = db.table("results");
};

std::string square(const std::string& input) {
  return std::to_string(std::stoi(input) * std::stoi(input));
}

void work(Queue& queue, bool dies) {
  while (!queue.empty()) {
    if (const std::optional<Job> job = queue.take()) {
      if (dies) raise(SIGKILL);
      queue.finish(*job, square(job->input));
    } else {
      std::this_thread::sleep_for(10ms);
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return std::cerr << "usage: job_queue NEW_DATABASE\n", 2;
  Queue queue{wharf::Database::open(argv[1])};
  queue.db.update([&](wharf::Transaction& txn) {
    for (int input = 0; input < job_count; ++input) queue.add(txn, std::to_string(input), 0s);
  });

  for (int worker = 0; worker < worker_count; ++worker) {
    if (fork() != 0) continue;
    work(queue, worker == 0);  // the parent's handle works here
    _exit(0);
  }
  while (wait(nullptr) > 0) continue;

  int right = 0;
  wharf::Snapshot snapshot = queue.db.snapshot();
  for (const auto [input, result] : snapshot.scan(queue.results))
    right += result == square(std::string(input));
  std::cout << right << " of " << job_count << " jobs are done\n";
  return right == job_count ? 0 : 1;
}
