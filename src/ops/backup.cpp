// A backup is one more snapshot reader. It reads every page in use, in file order, and stores those whose
// stamps are new enough. Nodes are stored without the remains of erased rows (tree/remains.h).
#include <algorithm>

#include "api/state.h"
#include "base/hooks.h"
#include "log/record.h"
#include "ops/backup_format.h"
#include "ops/page_runs.h"
#include "ops/pending_file.h"
#include "tree/hidden.h"
#include "tree/remains.h"

namespace wharf {
namespace ops {
namespace {

constexpr size_t output_bytes = 256 << 10;
constexpr uint32_t read_ahead_pages = 256;

// An increment names the checksums of its unchanged pages, so it must know whether its base holds nodes with
// their remains, as backups by older releases do. Positions are multiples of 8, and a backup without remains
// says so by adding this to its next_since.
constexpr Position without_remains = 1;

class BackupWriter {
 public:
  BackupWriter(const WriteBytes& output, BackupHeader header) : output_(output), info_(info_of(header)) {
    seal(mutable_bytes_of(header), 0);
    unsent_.append(bytes_of(header));
    last_checksum_ = header.checksum;
  }

  void add(const PageRef& page, uint32_t page_bytes) {
    add_image({page.body() - sizeof(PageHeader), page_bytes}, is_new(page));
  }

  // The result depends on the page alone, so every backup gives an unchanged node the same checksum.
  void add_node(const tree::HeldNode& held, uint32_t page_bytes) {
    image_.resize(page_bytes);
    const MutableBytes body = body_of(MutableBytes(image_));
    tree::copy_without_remains(held.node, body);
    if (std::memcmp(body.data(), held.page.body(), body.size()) == 0) return add(held.page, page_bytes);
    stamp_page(image_, held.page.id(), held.page.stamp());
    add_image(image_, is_new(held.page) || (info_.since & without_remains) == 0);
  }

  BackupInfo finish() {
    reached("backup.before_end");
    start_frame({.kind = BackupFrame::end});
    seal_frame();
    send();
    return info_;
  }

 private:
  bool is_new(const PageRef& page) const {
    return number_of(page.stamp()) >= (info_.since & ~without_remains);
  }

  void add_image(ByteSpan bytes, bool stored) {
    const PageId id = header_of(bytes).id;
    const BackupFrame::Kind kind = stored ? BackupFrame::stored : BackupFrame::unchanged;
    if (kind != frame_.kind || id != frame_.first + frame_.count ||
        frame_.count == (stored ? BackupFrame::stored_pages_max : BackupFrame::unchanged_pages_max)) {
      start_frame({.kind = kind, .first = id});
    }
    frame_.digest = add_to_digest(frame_.digest, header_of(bytes).checksum);
    ++frame_.count;
    if (!stored) return;
    unsent_.append(bytes);
    store(unsent_.data() + unsent_.size() - bytes.size() + offsetof(PageHeader, older), uint32_t{0});
    ++info_.pages;
  }

  void start_frame(const BackupFrame& frame) {
    if (frame_.count != 0) seal_frame();
    if (unsent_.size() >= output_bytes) send();
    frame_ = frame;
    frame_offset_ = unsent_.size();
    unsent_.extend(sizeof frame);
  }

  void seal_frame() {
    seal(mutable_bytes_of(frame_), last_checksum_);
    last_checksum_ = frame_.checksum;
    store(unsent_.data() + frame_offset_, frame_);
  }

  void send() {
    output_({unsent_.data(), unsent_.size()});
    info_.bytes += unsent_.size();
    unsent_.clear();
  }

  const WriteBytes& output_;
  BackupInfo info_;
  Buffer unsent_;
  std::vector<char> image_;
  BackupFrame frame_;
  size_t frame_offset_ = 0;
  uint64_t last_checksum_;
};

BackupHeader describe(Pager& pager, Lane& lane, Position position, const BackupOptions& options) {
  const SessionHeader& session = pager.log().region().header();
  if (options.since > position + without_remains ||
      (options.database_id != 0 && options.database_id != session.database_id)) {
    fail(Errc::invalid_argument, pager.path(),
         "is not the database that the earlier backup was taken from; take a full backup");
  }
  // A bulk load stamps all its pages with the position at which it began, which is behind us.
  const bool stamps_lag = has_bulk_load(lane);
  return {.magic = backup_magic,
          .version = backup_version,
          .database_version = format_version,
          .page_bytes = session.page_bytes,
          .segment_bytes = session.segment_bytes,
          .database_id = session.database_id,
          .position = position,
          .since = options.since,
          .next_since = (stamps_lag ? 0 : position) + without_remains,
          .page_count = tree::page_count(lane)};
}

std::vector<bool> find_all_nodes(PageReader& pages, const Meter& meter) {
  std::vector<PageId> roots = listed_roots(pages);
  for (const tree::HiddenTree& hidden : tree::list_hidden(pages, tree::Loans::left_out))
    roots.push_back(hidden.root);
  return find_nodes(pages, roots, 0, meter);
}

// Rows that a large transaction has erased, or a dropped table's, are in use until cleanup is done with
// them. Their committer sees to that unless it is killed, but does not wait for that work to be durable.
void finish_erasures(txn::Engine& engine) {
  Pager& pager = engine.pager();
  const Pager::LanePtr lane = pager.lane();
  lane->pin(Start::durable);
  if (tree::list_hidden(*lane, tree::Loans::left_out).empty()) return;
  if (!pager.options().read_only) engine.cleanup().try_to_finish(*lane, pager.deadline());
  // A backup is needed most when the database can no longer be written.
  succeeds([&] { engine.await_read_durable(*lane, pager.ordered()); });
}

// Only an earlier backup is replaced, or a file that is empty and that nobody holds.
bool is_precious(const std::string& path) {
  const std::optional<platform::File> file = platform::File::open(path, platform::Access::read);
  if (!file) return false;
  BackupHeader header{};
  if (file->read(0, mutable_bytes_of(header)) == 0) return file->locked_by_another(0, INT64_MAX);
  return header.magic != backup_magic;
}

}  // namespace
}  // namespace ops

BackupInfo backup(Database& database, const WriteBytes& output, const BackupOptions& options) {
  txn::Engine& engine = Database::State::engine_behind(database);
  Pager& pager = engine.pager();
  ops::finish_erasures(engine);
  const std::unique_ptr<Lane> lane = pager.cold_lane();
  ops::BackupHeader header = ops::describe(pager, *lane, number_of(lane->pin(Start::durable)), options);
  const std::vector<tree::Run> runs = ops::runs_in_use(*lane);
  header.pages_in_use = ops::pages_in(runs);

  ops::Meter meter(pager.path(), options.pace, pager.options().interrupted);
  meter.begin("copying", header.pages_in_use * header.page_bytes);
  const std::vector<bool> nodes = ops::find_all_nodes(*lane, meter);
  ops::BackupWriter writer(output, header);
  PageId hinted = 0;
  for (const tree::Run& run : runs) {
    for (PageId id = run.first; id < run.end(); ++id) {
      if (hinted < id + ops::read_ahead_pages) {
        hinted = std::max(hinted, id);
        lane->prefetch(std::exchange(hinted, hinted + ops::read_ahead_pages), ops::read_ahead_pages);
      }
      if (id < nodes.size() && nodes[id]) {
        writer.add_node(tree::read_node(*lane, id), header.page_bytes);
      } else {
        writer.add(lane->read(id), header.page_bytes);
      }
      meter.add(header.page_bytes);
    }
  }
  lane->unpin();
  meter.report();
  return writer.finish();
}

BackupInfo backup(Database& database, const std::filesystem::path& file, const BackupOptions& options) {
  const FileSet& files = Database::State::engine_behind(database).pager().files();
  const std::string path = platform::resolve_path(file);
  if (ops::is_precious(path)) {
    fail(Errc::invalid_argument, path,
         "exists and is not a backup, so it was left untouched; back up to another name");
  }
  ops::PendingFile pending(path, &files.main());
  uint64_t size = 0;
  const WriteBytes append = [&](Bytes bytes) {
    pending.write(std::exchange(size, size + bytes.size()), bytes);
  };
  const BackupInfo info = backup(database, append, options);
  pending.publish();
  return info;
}

}  // namespace wharf
