#include "txn/forward/chain.h"

#include "base/hooks.h"
#include "txn/apply.h"
#include "txn/forward/receipts.h"
#include "txn/forward/request.h"

namespace wharf::txn::forward {
namespace {

constexpr size_t keys_max = 128;
constexpr size_t links_max = 64;

}  // namespace

void note_keys(Workspace& workspace, Keys& touched, KeyFilter& written) {
  for (const Read& read : workspace.reads().keys) {
    if (touched.size() >= keys_max) break;
    if (read.is_point()) touched.push_back(KeyFilter::hash_of(read.table, read.begin));
  }
  if (workspace.writes().row_count() > keys_max) return;
  // What a cursor has read has no hash. But one that takes from a queue erases what it found.
  for (const auto& [id, table] : workspace.writes().tables()) {
    for (const auto& [key, write] : table.rows) {
      const uint64_t hash = KeyFilter::hash_of(id, key);
      written.add(hash);
      if (write.kind == Write::Kind::erase && touched.size() < keys_max) touched.push_back(hash);
    }
  }
}

bool Chain::may_write_any(uint32_t slot, Posting posting, const Keys& keys, CommitNumber seen) const {
  if (posting.phase == Phase::idle) return false;
  const Cell& cell = outbox_.cell(slot);
  if (cell.outdated.get() == posting.number) return false;
  const auto has_bit = [&](uint32_t bit) { return (cell.written[bit / 64].get() >> bit % 64 & 1) != 0; };
  if (std::ranges::none_of(
          keys, [&](uint64_t key) { return std::ranges::all_of(KeyFilter::bits_of(key), has_bit); }))
    return false;
  if (posting.phase == Phase::posted) return true;
  const std::optional<Answer> answer = outbox_.answer(slot, posting.number);
  if (answer) return answer->verdict.committed != 0 && answer->verdict.commit > seen;
  return cell.channel.load() == outbox_->channel.load();
}

bool Chain::lacks_writer_of(const Keys& keys, CommitNumber seen) const {
  for (uint32_t slot = 0, count = keys.empty() ? 0 : outbox_.region().slot_count(); slot < count; ++slot) {
    const Posting posting = outbox_.posting(slot);
    if (may_write_any(slot, posting, keys, seen) &&
        std::ranges::count(links_, posting.number, &Link::number) == 0)
      return true;
  }
  return false;
}

void Chain::gather(Keys keys, CommitNumber seen) {
  links_.clear();
  std::vector<std::pair<Posting, uint32_t>> posts;
  for (uint32_t slot = 0, count = outbox_.region().slot_count(); slot < count; ++slot) {
    if (const Posting posting = outbox_.posting(slot); posting.phase != Phase::idle)
      posts.emplace_back(posting, slot);
  }
  std::ranges::sort(posts, std::greater(), [](const auto& post) { return post.first.number; });
  for (const auto& [posting, slot] : posts) {
    if (links_.size() == links_max || !may_write_any(slot, posting, keys, seen)) continue;
    const std::string message = outbox_.copy_message(slot);
    const auto take_in = [&, &post = posting, &from = slot] {
      Bytes request = message;
      take<MessageKind>(request);
      const auto part = take<Part>(request);
      if (part.request != post.number || part.checksum != checksum_of_request(request)) return;
      for (const Bytes member : Request::parse(request).members) {
        for (Steps steps(member); const Step* step = steps.next();) {
          if (step->kind != Step::Kind::point && step->kind != Step::Kind::erase) continue;
          const uint64_t key = KeyFilter::hash_of(step->table, step->key);
          if (keys.size() < 2 * keys_max && std::ranges::count(keys, key) == 0) keys.push_back(key);
        }
      }
      links_.push_back({from, post.number, std::string(request)});
    };
    unrecorded("its cell has been filled again", take_in, Errc::invalid_argument);
  }
}

bool Chain::apply(Workspace& workspace) const {
  bool is_sound = true;
  const auto apply_link = [&](const Link& link) {
    const Request request = Request::parse(link.request);
    for (size_t member = 0; member < request.members.size() && is_sound; ++member) {
      workspace.begin_member(0);
      if (find_receipt(workspace, {outbox_->host.load(), link.slot, link.number, member})) continue;
      if (!replay(workspace, request.members[member], outbox_.key()).holds) {
        // Losers wait in line unanswered, and in a crowd they would fill every chain.
        if (member == 0) outbox_.cell(link.slot).outdated.set(link.number);
        return;
      }
      reached("forward.chains");
      is_sound = add_to_draft(workspace);
    }
  };
  for (auto link = links_.rbegin(); link != links_.rend() && is_sound; ++link) {
    if (caught([&] { apply_link(*link); }, Errc::invalid_argument, Errc::not_found, Errc::limit_exceeded))
      is_sound = false;
  }
  std::ignore = workspace.end_member();
  return is_sound;
}

bool add_to_draft(Workspace& workspace) {
  const WriteSet& writes = workspace.writes();
  if (!writes.names().empty() || !is_quick(writes, workspace.reads())) return false;
  Draft& draft = workspace.lane().committer().draft();
  try {
    txn::apply(draft, workspace.view().catalog, writes, {.end = 0});
  } catch (const Error&) {  // the primary meets it too, if it is no accident
    return false;
  } catch (const EditorFull&) {
    return false;
  } catch (const Overtaken&) {
    return false;
  }
  return draft.edited(tree::root_page) == nullptr;
}

}  // namespace wharf::txn::forward
