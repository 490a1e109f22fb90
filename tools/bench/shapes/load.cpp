#include <numeric>
#include <random>

#include "harness/clock.h"
#include "harness/crew.h"
#include "harness/failure.h"
#include "shapes/shapes.h"

namespace bench::shapes {
namespace {

constexpr uint64_t transaction_bytes = 2'000'000;

std::vector<uint64_t> shuffled_rows(uint64_t count, uint64_t seed) {
  std::vector<uint64_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937_64(seed));
  return order;
}

void insert_in_order(const Rows& rows, Connection& connection, std::span<const uint64_t> order) {
  const size_t batch_rows = std::max<size_t>(1, transaction_bytes / rows.bytes(0, 0));
  while (!order.empty()) {
    const auto batch = order.first(std::min(batch_rows, order.size()));
    connection.update([&](Writer& writer) {
      for (const uint64_t row : batch) rows.put(writer, row, 0);
    });
    order = order.subspan(batch.size());
  }
}

}  // namespace

// The load's time includes closing the store, so work that an engine puts off until then is counted.
Json measure_load(const CommonSettings& settings, size_t value_bytes, bool random_order) {
  const Rows rows(settings, {.value_bytes_min = value_bytes, .value_bytes_max = value_bytes});
  const double total_mb = to_mb(rows.count() * rows.bytes(0, 0));
  const auto order = shuffled_rows(rows.count(), settings.seed);
  const auto timed = [&](const std::function<void(Connection&)>& action) -> uint64_t {
    return run_in_child([&] {
      const uint64_t begin_ns = now_ns();
      action(*rows.store().connect(Access::alone));
      return now_ns() - begin_ns;
    });
  };
  const uint64_t load_ns = timed([&](Connection& connection) {
    if (random_order) return insert_in_order(rows, connection, order);
    rows.load(connection);
  });
  const uint64_t scan_ns = timed([&](Connection& connection) {
    connection.read([&](Reader& reader) { rows.check_all(reader, [](uint64_t /*row*/) { return 0; }); });
  });
  const uint64_t get_ns = timed([&](Connection& connection) {
    connection.read([&](Reader& reader) {
      for (const uint64_t row : order)
        expect(rows.matches(reader, row, 0), "row {} is not what was loaded", row);
    });
  });
  return {{"order", random_order ? "random" : "sorted"},
          {"rows", rows.count()},
          {"value_bytes", value_bytes},
          {"load_rows_per_s", per_second(rows.count(), load_ns)},
          {"load_mb_per_s", per_second(total_mb, load_ns)},
          {"scan_mb_per_s", per_second(total_mb, scan_ns)},
          {"get_mb_per_s", per_second(total_mb, get_ns)},
          {"live_mb", total_mb},
          {"main_mb", to_mb(rows.store().main_bytes())}};
}

}  // namespace bench::shapes
