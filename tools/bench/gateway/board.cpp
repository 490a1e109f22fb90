#include "gateway/board.h"

namespace bench::gateway {

bool Activity::any_commit_in(uint64_t tick) const {
  for (size_t word = tick / 64; word < words_.size(); word += words_per_worker_) {
    if ((words_[word] >> tick % 64 & 1) != 0) return true;
  }
  return false;
}

uint64_t Activity::longest_gap_ns(uint64_t begin_ns, uint64_t end_ns) const {
  uint64_t longest = 0;
  uint64_t current = 0;
  for (uint64_t tick = begin_ns / tick_ns; tick < end_ns / tick_ns; ++tick) {
    current = any_commit_in(tick) ? 0 : current + 1;
    longest = std::max(longest, current);
  }
  return (longest + 2) * tick_ns;
}

uint64_t Activity::first_gap_ns(uint64_t begin_ns, uint64_t end_ns) const {
  uint64_t tick = begin_ns / tick_ns;
  while (tick < end_ns / tick_ns && !any_commit_in(tick)) ++tick;
  return (tick + 1) * tick_ns - begin_ns;
}

std::span<std::atomic<uint64_t>> DelayRecord::ticks(uint64_t begin_ns, uint64_t end_ns) const {
  const size_t end = std::min(longest_ns_.size(), end_ns / tick_ns + 1);
  return longest_ns_.first(end).subspan(std::min(end, begin_ns / tick_ns));
}

bool DelayRecord::is_news(uint64_t begin_ns, uint64_t end_ns) const {
  return std::ranges::any_of(ticks(begin_ns, end_ns),
                             [&](const auto& longest) { return longest < end_ns - begin_ns; });
}

void DelayRecord::record(uint64_t begin_ns, uint64_t end_ns) {
  for (auto& longest : ticks(begin_ns, end_ns)) {
    uint64_t seen_ns = longest;
    while (seen_ns < end_ns - begin_ns && !longest.compare_exchange_weak(seen_ns, end_ns - begin_ns))
      continue;
  }
}

uint64_t DelayRecord::longest_ns(uint64_t begin_ns, uint64_t end_ns) const {
  uint64_t found_ns = 0;
  for (const auto& longest : ticks(begin_ns, end_ns)) found_ns = std::max(found_ns, longest.load());
  return found_ns;
}

Board::Board(const Settings& run_settings, std::vector<Role> member_roles, uint64_t containers_loaded)
    : settings(run_settings),
      roles(std::move(member_roles)),
      writer_count(std::ranges::count_if(roles, [](Role role) { return role < Role::report; })),
      container_count(containers_loaded),
      slots(roles.size(), settings.record.empty() ? "" : settings.record / slots_file_name),
      sightings(std::ranges::count(roles, Role::report)),
      activity(settings.situations.empty() ? 0 : writer_count, from_seconds(settings.seconds)),
      syncs(from_seconds(settings.seconds)),
      driver_delays(from_seconds(settings.seconds)),
      periods(settings.situations.size(), writer_count) {
  shared_duration_ns->set(from_seconds(settings.seconds));
}

uint64_t Board::next_arrival_ns(size_t worker, uint64_t due_ns) const {
  Random random = stream_for(mix(settings.seed, worker, due_ns - start_ns));
  const bool surges = std::ranges::any_of(settings.surges_at, [&](double at) {
    return due_ns - start_ns >= from_seconds(at) &&
           due_ns - start_ns < from_seconds(at + settings.surge_seconds);
  });
  const double mean_gap_seconds =
      static_cast<double>(writer_count) / (surges ? settings.surge_rate : settings.rate);
  return due_ns + 1 + from_seconds(-std::log1p(-random.fraction()) * mean_gap_seconds);
}

uint64_t Board::oldest_unserved_ns(size_t worker) const {
  const uint64_t due_ns = slots[worker].due_ns.get();
  if (due_ns != 0) return due_ns;
  return settings.rate == 0 ? start_ns : next_arrival_ns(worker, start_ns);
}

Sightings& Board::sightings_of(size_t member) const {
  return sightings[std::ranges::count(std::span(roles).first(member), Role::report)];
}

std::vector<Role> standard_roles(size_t processes, bool with_report) {
  const size_t writers = processes - 1;
  const auto share = [&](size_t of_47) { return (writers * of_47 + 23) / 47; };
  std::vector<Role> roles(writers - share(11) - share(7), Role::scanner);
  roles.insert(roles.end(), share(11), Role::billing);
  roles.insert(roles.end(), share(7), Role::customs);
  if (with_report) roles.push_back(Role::report);
  return roles;
}

}  // namespace bench::gateway
