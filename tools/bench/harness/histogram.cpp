#include "harness/histogram.h"

#include <bit>

namespace bench {

size_t Histogram::bucket_of(uint64_t duration_ns) {
  const uint64_t shift = std::bit_width(duration_ns >> (step_bits + 1));
  return std::min(bucket_count - 1, (shift << step_bits) + (duration_ns >> shift));
}

uint64_t Histogram::longest_in(size_t bucket) {
  const uint64_t shift = std::max<uint64_t>(bucket >> step_bits, 1) - 1;
  return ((bucket - (shift << step_bits) + 1) << shift) - 1;
}

Histogram Histogram::sum(std::span<const Histogram> parts) {
  Histogram total;
  for (const Histogram& part : parts) total.add(part);
  return total;
}

void Histogram::record(uint64_t duration_ns) {
  max_ns_.raise_to(duration_ns);
  buckets_[bucket_of(duration_ns)].add(1);
  count_.add(1);
}

void Histogram::add(const Histogram& other) {
  for (size_t bucket = 0; bucket < bucket_count; ++bucket) {
    const uint64_t count = other.buckets_[bucket].get();
    buckets_[bucket].add(count);
    count_.add(count);
  }
  max_ns_.raise_to(other.max_ns());
}

Histogram Histogram::since(const Histogram& earlier) const {
  Histogram later;
  for (size_t bucket = 0; bucket < bucket_count; ++bucket) {
    const uint64_t count = buckets_[bucket].get() - earlier.buckets_[bucket].get();
    later.buckets_[bucket].set(count);
    later.count_.add(count);
    if (count > 0) later.max_ns_.set(std::min(longest_in(bucket), max_ns()));
  }
  return later;
}

uint64_t Histogram::quantile_ns(double quantile) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count())));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < bucket_count; ++bucket) {
    seen += buckets_[bucket].get();
    if (seen >= wanted) return std::min(longest_in(bucket), max_ns());
  }
  return max_ns();
}

Json Histogram::figures() const {
  return {{"p50_ms", to_ms(quantile_ns(0.5))},
          {"p99_ms", to_ms(quantile_ns(0.99))},
          {"p999_ms", to_ms(quantile_ns(0.999))},
          {"max_ms", to_ms(max_ns())}};
}

}  // namespace bench
