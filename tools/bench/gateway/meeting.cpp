#include "gateway/meeting.h"

#include "harness/crew.h"

namespace bench::gateway {
namespace {

constexpr uint64_t start_patience_ns = 120 * second_ns;
constexpr uint64_t end_patience_ns = 20 * second_ns;
constexpr uint64_t start_notice_ns = 2 * second_ns;  // for the workers to open the store
constexpr uint64_t meeting_poll_ns = 50 * millisecond_ns;

// The time of day at which each host came, of those that did. The run's first clock tells its rows from earlier runs'.
std::vector<uint64_t> meet(const Board& board, const Store& store, const char* occasion,
                           uint64_t patience_ns) {
  const auto key_of = [&](size_t host) {
    return fmt::format("{}-{}-{}", occasion, board.first_clock_ns, host);
  };
  return run_in_child([&] {
    const auto connection = store.connect(Access::shared);
    std::vector<uint64_t> arrivals;
    const ReadBody look = [&](Reader& reader) {
      arrivals.clear();
      for (size_t host = 0; host < board.settings.hosts; ++host) {
        if (const auto row = reader.get(extras, key_of(host))) arrivals.push_back(word_at(*row, 0));
      }
    };
    connection->read(look);  // which settles the commits of this host's dead workers
    connection->update([&](Writer& writer) {
      writer.put(extras, key_of(board.settings.host), encode<8>({now_ns(CLOCK_REALTIME)}));
    });
    for (const uint64_t until_ns = now_ns() + patience_ns; now_ns() < until_ns; sleep_for(meeting_poll_ns)) {
      connection->read(look);
      if (arrivals.size() == board.settings.hosts) break;
    }
    return Json(arrivals);
  });
}

}  // namespace

uint64_t agree_on_start(const Board& board, const Store& store) {
  const std::vector<uint64_t> arrivals = meet(board, store, "start", start_patience_ns);
  if (arrivals.size() != board.settings.hosts)
    throw std::runtime_error(fmt::format("only {} of {} hosts came", arrivals.size(), board.settings.hosts));
  return now_ns() + (std::ranges::max(arrivals) + start_notice_ns - now_ns(CLOCK_REALTIME));
}

size_t await_other_hosts(const Board& board, const Store& store) {
  return meet(board, store, "end", end_patience_ns).size();
}

}  // namespace bench::gateway
