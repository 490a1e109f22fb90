// Each row has one writer, the worker whose number it is congruent to, so the model needs no lock. That
// writer raises the row's version after its commit returns, so a reader may find the store one ahead.
#include "harness/clock.h"
#include "harness/draws.h"
#include "harness/failure.h"
#include "harness/histogram.h"
#include "harness/store_crew.h"
#include "shapes/shapes.h"

namespace bench::shapes {
namespace {

constexpr uint64_t burst_ns = second_ns / 10;
constexpr size_t turnover_rows_per_write = 100;

class Traffic {
 public:
  Traffic(const CommonSettings& settings, const Shape& shape)
      : settings_(settings),
        rows_(settings, shape),
        rows_per_worker_(rows_.count() / settings.processes),
        versions_(rows_.count()),
        reads_(settings.processes),
        writes_(settings.processes) {
    if (rows_per_worker_ < shape.rows_per_write) throw std::runtime_error("too few rows; raise --gb");
    run_in_child([&] {
      rows_.load(*rows_.store().connect(Access::alone));
      return Json();
    });
  }

  Json run(const std::function<void(size_t worker, Connection&, uint64_t start_ns)>& work) {
    const double loaded_mb = to_mb(rows_.store().main_bytes());
    const SharedArray<Cell<>> durations_ns(settings_.processes);
    run_on_store(rows_.store(), settings_.processes, [&](Crew& crew, size_t worker, Connection& connection) {
      const uint64_t start_ns = crew.await_start();
      work(worker, connection, start_ns);
      durations_ns[worker].set(now_ns() - start_ns);
    });
    const uint64_t duration_ns = std::ranges::max_element(durations_ns, {}, &Cell<>::get)->get();
    const uint64_t live_bytes = check();
    const Histogram reads = Histogram::sum(reads_);
    const Histogram writes = Histogram::sum(writes_);
    return {{"rows", rows_.count()},
            {"processes", settings_.processes},
            {"commits_per_s", per_second(writes.count(), duration_ns)},
            {"gets_per_s", per_second(reads.count(), duration_ns)},
            {"commits", writes.figures()},
            {"gets", reads.figures()},
            {"loaded_main_mb", loaded_mb},
            {"main_mb", to_mb(rows_.store().main_bytes())},
            {"live_mb", to_mb(live_bytes)},
            {"main_to_live_ratio", ratio(rows_.store().main_bytes(), live_bytes)}};
  }

  void mix_for_seconds(size_t worker, Connection& connection, uint64_t start_ns) {
    const Shape& shape = rows_.shape();
    const Zipf zipf(rows_per_worker_);
    Random random = stream_for(mix(settings_.seed, worker));
    for (uint64_t elapsed_ns = 0; (elapsed_ns = now_ns() - start_ns) < from_seconds(settings_.seconds);) {
      if (shape.bursts && elapsed_ns % second_ns >= burst_ns) {
        sleep_for(second_ns - elapsed_ns % second_ns);
      } else if (random.fraction() < shape.read_share) {
        read(worker, connection, row_of(draw_below(random, settings_.processes), zipf.draw(random)));
      } else {
        // Drawing deletes by Zipf's law would keep hitting rows that are already gone.
        write(worker, connection,
              shape.deleted_share > 0 ? draw_below(random, rows_per_worker_) : zipf.draw(random));
      }
    }
  }

  void turn_over(size_t worker, Connection& connection, size_t rounds) {
    for (uint64_t index = 0; index < rounds * rows_per_worker_; index += rows_.shape().rows_per_write) {
      write(worker, connection, index);
    }
  }

 private:
  uint64_t row_of(size_t worker, uint64_t index) const {
    return index % rows_per_worker_ * settings_.processes + worker;
  }

  void read(size_t worker, Connection& connection, uint64_t row) {
    const uint64_t begin_ns = now_ns();
    uint32_t version = versions_[row].get();
    connection.read([&](Reader& reader) {
      while (!rows_.matches(reader, row, version)) {
        expect(version++ <= versions_[row].get(), "row {} is stale or damaged", row);
      }
    });
    reads_[worker].record(now_ns() - begin_ns);
  }

  void write(size_t worker, Connection& connection, uint64_t first_index) {
    const uint64_t end_index = first_index + rows_.shape().rows_per_write;
    const uint64_t begin_ns = now_ns();
    connection.update([&](Writer& writer) {
      for (uint64_t index = first_index; index < end_index; ++index) advance(writer, row_of(worker, index));
    });
    writes_[worker].record(now_ns() - begin_ns);
    for (uint64_t index = first_index; index < end_index; ++index) versions_[row_of(worker, index)].add(1);
  }

  void advance(Writer& writer, uint64_t row) const {
    const uint32_t version = versions_[row].get();
    expect(rows_.matches(writer, row, version), "row {} is not what was last committed", row);
    const bool stays = rows_.exists(row, version + 1);
    if (!stays || rows_.shape().keys_move) rows_.erase(writer, row, version);
    if (stays) rows_.put(writer, row, version + 1);
  }

  uint64_t check() const {
    return run_in_child([&] {
      uint64_t live_bytes = 0;
      rows_.store().connect(Access::alone)->read([&](Reader& reader) {
        live_bytes = rows_.check_all(reader, [&](uint64_t row) { return versions_[row].get(); });
      });
      return live_bytes;
    });
  }

  const CommonSettings& settings_;
  Rows rows_;
  uint64_t rows_per_worker_;
  SharedArray<Cell<uint32_t>> versions_;
  SharedArray<Histogram> reads_;
  SharedArray<Histogram> writes_;
};

}  // namespace

Json measure_shape(const CommonSettings& settings, const Shape& shape) {
  Traffic traffic(settings, shape);
  return traffic.run(std::bind_front(&Traffic::mix_for_seconds, &traffic));
}

Json measure_turnover(const CommonSettings& settings, size_t rounds) {
  Traffic traffic(settings, {.keys_move = true, .rows_per_write = turnover_rows_per_write});
  return traffic.run([&](size_t worker, Connection& connection, uint64_t /*start_ns*/) {
    traffic.turn_over(worker, connection, rounds);
  });
}

}  // namespace bench::shapes
