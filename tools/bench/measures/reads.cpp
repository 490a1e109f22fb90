#include "gateway/dataset.h"
#include "harness/clock.h"
#include "harness/store_crew.h"
#include "measures/measures.h"

namespace bench {

using gateway::Container;
using gateway::Dataset;

// A wait covers the whole snapshot: opening it, drawing the keys, the gets and their checks.
void read_points(Connection& connection, const PointReadSettings& reads, uint64_t container_count,
                 uint64_t seed, uint64_t end_ns, Histogram& waits) {
  const Zipf zipf(container_count);
  Random random = stream_for(seed);
  const ReadBody gets = [&](Reader& reader) {
    for (size_t count = 0; count < reads.gets_per_snapshot; ++count) {
      Container::get(reader, reads.uniform ? draw_below(random, container_count) : zipf.draw(random));
    }
  };
  for (uint64_t time_ns = now_ns(); time_ns < end_ns;) {
    connection.read(gets);
    const uint64_t begin_ns = std::exchange(time_ns, now_ns());
    waits.record(time_ns - begin_ns);
  }
}

Json point_read_figures(const PointReadSettings& reads, const Histogram& waits, uint64_t duration_ns) {
  Json figures = {{"readers", reads.readers},
                  {"distribution", reads.uniform ? "uniform" : "zipf"},
                  {"gets_per_snapshot", reads.gets_per_snapshot},
                  {"gets_per_s", per_second(waits.count() * reads.gets_per_snapshot, duration_ns)}};
  figures.update(waits.figures());
  return figures;
}

Json measure_point_reads(const CommonSettings& settings, const PointReadSettings& reads) {
  const Dataset dataset(settings.directory, settings.store, settings.gb);
  const uint64_t duration_ns = from_seconds(settings.seconds);
  const SharedArray<Histogram> waits(reads.readers);
  run_on_store(dataset.store(), reads.readers, [&](Crew& crew, size_t reader, Connection& connection) {
    read_points(connection, reads, dataset.container_count(), mix(settings.seed, reader),
                crew.await_start() + duration_ns, waits[reader]);
  });
  return point_read_figures(reads, Histogram::sum(waits), duration_ns);
}

// Each direction gets a process of its own, so neither inherits the other's mappings or cache.
Json measure_scans(const CommonSettings& settings) {
  const Dataset dataset(settings.directory, settings.store, settings.gb);
  const uint64_t rows = dataset.container_count();
  const auto rows_per_second = [&](const ReadBody& scan) {
    return run_in_child([&] {
      const auto connection = dataset.store().connect(Access::alone);
      const uint64_t begin_ns = now_ns();
      connection->read(scan);
      return per_second(rows, now_ns() - begin_ns);
    });
  };
  const auto forward = [&](Reader& reader) {
    gateway::scan_containers(reader, 0, rows, [](const Container&) {});
  };
  const auto backward = [&](Reader& reader) {
    uint64_t left = rows;
    reader.scan_backward(gateway::containers, UINT64_MAX,
                         [&](Bytes key, Bytes value) { Container::from_row(--left, key, value); });
    expect(left == 0, "a backward scan ended at container {}", left);
  };
  return {{"rows", rows},
          {"first_pass_rows_per_s", rows_per_second(forward)},  // brings the file into the page cache
          {"forward_rows_per_s", rows_per_second(forward)},
          {"backward_rows_per_s", rows_per_second(backward)}};
}

}  // namespace bench
