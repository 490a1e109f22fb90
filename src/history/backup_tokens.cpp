#include "history/backup_tokens.h"

#include "base/checksum.h"
#include "history/tokens.h"
#include "log/record.h"

namespace wharf {
namespace {

constexpr uint64_t step_bytes = 32;
static_assert(step_bytes < sizeof(RecordHeader) && step_bytes < sizeof(EntryHeader));
constexpr uint64_t step_ring = uint64_t{1} << 54;
constexpr int nonce_shift = 44;
constexpr int nonce_part_bits_max = 10;
constexpr uint8_t reach_none = 1, reach_all = UINT8_MAX;

// From 32 KiB up, with eight steps to each doubling.
constexpr uint64_t bytes_in_reach(uint8_t reach) {
  if (reach == reach_none) return 0;
  if (reach == reach_all) return UINT64_MAX;
  return (uint64_t{8} + (reach - 2) % 8) << (12 + (reach - 2) / 8);
}

constexpr uint64_t step_of(LogPosition position) {
  return round_up(number_of(position), step_bytes) / step_bytes;
}

// A restored database has its source's epochs, but does not continue its backups.
uint64_t first_step_of(const Epoch& epoch, uint64_t database_id) {
  return checksum(bytes_of(epoch.tag), database_id);
}

// For a backup so many steps into its epoch.
constexpr int nonce_bits_after(uint64_t steps) {
  return std::clamp(38 - static_cast<int>(std::bit_width(steps)), 0, nonce_part_bits_max);
}

}  // namespace

uint64_t backup_token(const Epoch& epoch, uint64_t database_id, LogPosition snapshot,
                      LogPosition changes_from, tree::Nonce nonce) {
  // A session that has committed nothing has positions past the end of the last epoch.
  const LogPosition taken_at = std::min(snapshot, epoch.end);
  const uint64_t distance = taken_at - std::min(changes_from, taken_at);
  uint8_t reach = reach_none;
  while (bytes_in_reach(reach) < distance) ++reach;
  const uint64_t part = part_of_nonce(nonce, nonce_bits_after(step_of(taken_at) - step_of(epoch.begin)));
  const uint64_t step = step_of(taken_at) + (part << nonce_shift);
  return token_bit | (first_step_of(epoch, database_id) + step) % step_ring << 8 | reach;
}

std::optional<BackupBase> find_backup_base(const Epoch& epoch, uint64_t database_id, uint64_t token) {
  const auto reach = static_cast<uint8_t>(token);
  const uint64_t begin = step_of(epoch.begin), end = step_of(epoch.end);
  const uint64_t sum = (token >> 8) - first_step_of(epoch, database_id);
  uint64_t step = begin + (sum - begin) % step_ring, part = 0;
  int part_bits = 0;
  if (step > end) {
    // Where the beginning is not known, the backup is near the end, and its part may have any size.
    const bool has_begin = epoch.begin != no_position;
    const uint64_t from = has_begin ? begin : end - std::min(end, uint64_t{1} << 30);
    part = (sum - from) % step_ring >> nonce_shift;
    step = from + (sum - from) % (uint64_t{1} << nonce_shift);
    part_bits = has_begin ? nonce_bits_after(step - from) : nonce_part_bits_max;
    if (part >> part_bits != 0) return std::nullopt;
  }
  if (reach == 0 || step == 0 || step > end) return std::nullopt;
  const LogPosition earliest{(step - 1) * step_bytes + 1};
  return BackupBase{earliest, earliest - std::min(bytes_in_reach(reach), number_of(earliest)), true, part,
                    part_bits};
}

LogPosition past_backups_up_to(LogPosition end) {
  return end + step_bytes;
}

// Should two epochs match, it takes the older, which only makes the increment larger.
std::optional<BackupBase> find_backup_base(const History& history, PageReader& pages, uint64_t database_id,
                                           uint64_t token) {
  std::optional<BackupBase> base;
  // A cluster's epoch has no beginning in the log. Those before it may have another host's positions, which say nothing
  // about the stamps in these files. An epoch that is missing from the list may have been a cluster's too.
  bool has_own_positions = true;
  std::optional<CommitNumber> next_first;
  history.search([&](Epoch epoch) {
    if (epoch.begin == no_position || next_first.value_or(epoch.last + 1) != epoch.last + 1)
      has_own_positions = false;
    next_first = epoch.first;
    if (!has_own_positions && epoch.begin == epoch.end) epoch.begin = no_position;
    const std::optional<BackupBase> found = find_backup_base(epoch, database_id, token);
    const auto fits = [&](std::optional<tree::Nonce> nonce) {
      return !nonce || part_of_nonce(*nonce, found->nonce_part_bits) == found->nonce_part;
    };
    if (found &&
        (found->nonce_part == 0 || !has_own_positions ||
         std::ranges::any_of(tree::nonces_at(pages, found->taken_at, epoch.first, epoch.last), fits)))
      base = {found->taken_at, has_own_positions ? found->changes_from : no_position, has_own_positions};
    return false;
  });
  return base;
}

void list_backup_token(const Region& region, uint64_t token) {
  BackupTokens& state = region->backups;
  state.tokens[state.taken.fetch_add(1) % state.tokens.size()].store(token);
}

bool is_listed_backup_token(const Region& region, uint64_t token) {
  return std::ranges::any_of(region->backups.tokens, [&](const auto& each) { return each.load() == token; });
}

}  // namespace wharf
