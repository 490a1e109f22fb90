// Single operations, measured on the gateway's data. Every answer is checked.
#pragma once

#include "gateway/schema.h"
#include "harness/histogram.h"
#include "harness/settings.h"

namespace bench {

Json measure_point_reads(const CommonSettings& settings, const PointReadSettings& reads);
Json measure_scans(const CommonSettings& settings);
Json measure_single_writer(const CommonSettings& settings);
Json measure_open_commit_close(const CommonSettings& settings);
Json measure_idle(const CommonSettings& settings);

// The loops that also run beside the gateway, as situations.
void read_points(Connection& connection, const PointReadSettings& reads, uint64_t container_count,
                 uint64_t seed, uint64_t end_ns, Histogram& waits);
Json point_read_figures(const PointReadSettings& reads, const Histogram& waits, uint64_t duration_ns);
void visit_briefly(const Store& store, Access access, uint64_t end_ns, Histogram& waits);

// A row of `extras` that only this object writes, so it knows what it must find there.
class Counter {
 public:
  explicit Counter(std::string key) : key_(std::move(key)) {}

  void increment(Writer& writer) {
    const auto value = writer.get(gateway::extras, key_);
    const uint64_t count = value ? gateway::decode<value_bytes, 1>("counter", 0, value, 0)[0] : 0;
    expect(count == committed_.value_or(count), "counter {} is {}, not what was committed", key_, count);
    written_ = count + 1;
    writer.put(gateway::extras, key_, gateway::encode<value_bytes>({written_}));
  }
  void committed() { committed_ = written_; }

  void commit_increment(Connection& connection) {
    connection.update([this](Writer& writer) { increment(writer); });
    committed();
  }

 private:
  static constexpr size_t value_bytes = 100;

  std::string key_;
  uint64_t written_ = 0;
  std::optional<uint64_t> committed_;
};

}  // namespace bench
