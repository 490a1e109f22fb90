// Salvage copies each table around its damage, and then looks for what the damage cut off.
//
// A node does not name its table. One that nothing reaches goes back into a table only if its level and
// its keys fit exactly one gap, and the catalogue and the free list were whole, so that every other
// owner is ruled out; only if it cannot be part of a value; and only if no large transaction lay over that table,
// whose rows are newer. Otherwise its rows go to a "lost+found" table: kept, but never passed off as a table's.
#include <map>
#include <set>

#include "api/state.h"
#include "attach/membership.h"
#include "base/hooks.h"
#include "base/record_tables.h"
#include "base/scope_exit.h"
#include "files/pending_file.h"
#include "files/quorum_file.h"
#include "files/short_file.h"
#include "files/side_files.h"
#include "handle/handle.h"
#include "handle/standby.h"
#include "legacy/locks.h"
#include "ops/fork_guard.h"
#include "ops/salvage/live_pages.h"
#include "ops/salvage/raw_pages.h"
#include "ops/salvage/tolerant_walk.h"
#include "platform/output.h"
#include "tree/catalog.h"
#include "tree/leaks.h"
#include "tree/space.h"
#include "tree/volumes.h"
#include "txn/large/layer_set.h"

namespace wharf {
namespace ops {
namespace {

using platform::Access;
using platform::File;

constexpr uint64_t transaction_bytes = 4 << 20;
constexpr uint64_t stray_tables_max = 10'000;
constexpr int closed_tries_max = 3;
constexpr platform::Nanos closer_wait_max = platform::second;

// Writes to the new database, in transactions of a bounded size.
class Output {
 public:
  explicit Output(Database& database) : database_(database) {}

  Transaction& take(uint64_t bytes) {
    if (bytes_ >= transaction_bytes) flush();
    bytes_ += bytes + 32;
    if (!transaction_) transaction_ = database_.begin();
    return *transaction_;
  }

  Database& flush() {
    if (transaction_) transaction_->commit();
    transaction_.reset();
    bytes_ = 0;
    return database_;
  }

 private:
  Database& database_;
  std::optional<Transaction> transaction_;
  uint64_t bytes_ = 0;
};

struct Destination {
  std::string name;
  Table table;
};

// What is copied from.
struct Input {
  PageReader& pages;
  PageId page_limit;
  const uint64_t& stale_reads;  // of pages that may lack changes
  const std::vector<std::string>& doubts;
  bool lacks_checkpoints = false;
  bool may_be_behind = false;  // the pages are of one committed state, but its cluster may have a later one
};

class Salvage {
 public:
  Salvage(const Input& input, Database& target, Meter& meter)
      : pages_(input.pages),
        page_limit_(input.page_limit),
        stale_reads_(input.stale_reads),
        doubts_(input.doubts),
        lacks_checkpoints_(input.lacks_checkpoints),
        may_be_behind_(input.may_be_behind),
        walk_(pages_, page_limit_, stale_reads_, meter),
        output_(target) {}

  SalvageReport run() {
    tree::RootRecord root{};
    catalogue_whole_ =
        undamaged([&] { root = tree::read_root_record(pages_); }) && stale_reads_ == 0 && !lacks_checkpoints_;
    copy_tables_listed_in(root.tables_root);
    const bool layers_known = undamaged([&] { apply_layer_sets(); });
    if ((!layers_known || !layers_whole_) && catalogue_whole_) {
      report_.losses.push_back({{}, {}, "a large transaction is damaged, and may be there only in part"});
    }
    const bool others_known = account_for_other_pages(root);
    const bool pages_are_doubtful = !doubts_.empty() || stale_reads_ != 0;
    const bool owners_known = others_known && catalogue_whole_ && !pages_are_doubtful;
    if (!catalogue_whole_) {
      report_.losses.push_back({{}, {}, "the catalogue is damaged, so tables may be missing or unnamed"});
      find_lost_tables();
    }
    const bool cut_off =
        std::ranges::any_of(gaps_, [](const TableGap& gap) { return gap.table && gap.level > 0; });
    if (cut_off || !catalogue_whole_ || (pages_are_doubtful && !gaps_.empty())) place_orphans(owners_known);
    if (lacks_checkpoints_) doubt_every_table();
    for (const TableGap& gap : gaps_) {
      if (!gap.table) continue;
      std::string cause = concat("page ", gap.page, " is damaged");
      if (gap.stale)
        cause =
            "the newest changes to these rows are lost, so they may be out of date, missing or another "
            "table's";
      if (gap.rows_found != 0) cause += concat("; ", gap.rows_found, " rows below it were found and copied");
      report_.losses.push_back({gap.table->name, gap.keys, std::move(cause)});
    }
    for (const std::string& doubt : doubts_) report_.losses.push_back({{}, {}, doubt});
    // A lost commit or layer may have changed any row, and a lost table's record may come from a free page.
    const bool lists_all = !doubts_.empty() || !layers_known || !(catalogue_whole_ || others_known);
    if (lists_all) list_every_table();
    mark_doubtful_indexes();
    if (may_be_behind_) {  // which is no reason to doubt an index
      report_.losses.push_back(
          {{},
           {},
           "its cluster did not say which commit is the latest, so the last ones may be missing; for all "
           "that this host has stored, stop its relay and programs, and salvage again"});
      if (!lists_all) list_every_table();
    }
    if (erased_copies_) compact(output_.flush(), {.pace = {.bytes_per_second = 0}});
    count_rows();
    return std::move(report_);
  }

 private:
  struct TableGap : Gap {
    std::optional<Destination> table;  // none in a tree whose rows are not wanted
    uint64_t rows_found = 0;
  };

  void note_gaps(const std::vector<Gap>& gaps, const std::optional<Destination>& table) {
    for (const Gap& gap : gaps) gaps_.push_back({gap, table});
  }

  void doubt_every_table() {
    std::erase_if(gaps_, [](const TableGap& gap) { return gap.stale; });
    for (const auto& [id, table] : tables_) gaps_.push_back({{.stale = true}, table});
  }

  // For damage that does not say which rows it concerns.
  void list_every_table() {
    std::set<std::string> unlisted = names_;
    for (const TableGap& gap : gaps_) {
      if (gap.table && gap.stale && gap.keys.begin.empty() && !gap.keys.end) unlisted.erase(gap.table->name);
    }
    for (const std::string& name : unlisted)
      report_.losses.push_back(
          {name, {}, "nothing vouches for these rows, so they may be out of date, missing or wrong"});
  }

  // Records build such an index again.
  void mark_doubtful_indexes() {
    const auto is_listed = [&](const std::string& name) {
      return std::ranges::any_of(report_.losses,
                                 [&](const Loss& loss) { return loss.table.value_or(name) == name; });
    };
    const auto is_defined = [&](const std::string& owner) {
      Snapshot copy = output_.flush().snapshot();
      const std::optional<Table> table = copy.find_table(records::catalogue_name);
      return table && copy.peek(*table, owner);
    };
    for (const auto& [id, index] : tables_) {
      if (!index.name.starts_with(records::catalogue_name)) continue;
      const std::string owner = records::owner_of(index.name), rows = records::rows_table_name(owner);
      if (rows != index.name && (is_listed(rows) || is_listed(index.name)) && is_defined(owner))
        output_.take(0).put(index.table, records::progress_key, "");
    }
  }

  Destination create(const std::string& name) {
    return {name,
            output_.take(name.size()).create_table(name.substr(0, tree::key_bytes_max(pages_.body_bytes())))};
  }

  // Returns the number of rows.
  uint64_t copy_tree(PageId root, const Range& keys, const Destination& to, BulkLoader* loader = nullptr) {
    uint64_t rows = 0;
    std::optional<Destination> strays;
    const auto copy_row = [&](const PageRef& /*leaf*/, const std::string& key, const tree::Value& value) {
      const uint64_t stale_before = stale_reads_;
      const std::optional<Bytes> bytes = walk_.read_value(value);
      const bool is_stale =
          stale_reads_ != stale_before;  // such pages may make up a value that was never written
      if (!bytes || is_stale)
        report_.losses.push_back({to.name, {key, key + '\0'}, "a page of its value is damaged"});
      if (!bytes) return;
      if (value.flag) {  // a layer's tombstone
        if (loader == nullptr) output_.take(key.size()).erase(to.table, key);
        return;
      }
      if (is_stale ||
          (value.is_large() && walk_.is_below_stale())) {  // its pages may have gone to another value
        if (!strays) strays = create(next_stray_name());
        ++report_.stray_rows;
        return output_.take(key.size() + bytes->size()).put(strays->table, key, *bytes);
      }
      ++rows;
      if (loader != nullptr) return loader->append(key, *bytes);
      output_.take(key.size() + bytes->size()).put(to.table, key, *bytes);
    };
    note_gaps(walk_.walk(root, keys, copy_row, named_by_stale_), to);
    return rows;
  }

  void copy_table(const tree::TableRecord& record) {
    if (tables_.contains(record.id) || !names_.insert(record.name).second) return;
    const Destination& to = tables_.emplace(record.id, create(record.name)).first->second;
    bool is_large = false;
    undamaged([&] { is_large = !tree::read_node(pages_, record.root).node.is_leaf(); });
    if (!is_large) return void(copy_tree(record.root, {}, to));
    BulkLoader loader = output_.flush().bulk_load(to.table);
    copy_tree(record.root, {}, to, &loader);
    loader.commit();
  }

  void copy_tables_listed_in(PageId root) {
    std::vector<std::pair<tree::TableRecord, bool>> records;  // and whether each is stale
    const auto parse = [&](const PageRef& leaf, const std::string& key, const tree::Value& value) {
      const bool parsed =
          walk_.read_value(value) && undamaged([&] {
            records.emplace_back(tree::parse_table_row(pages_, leaf, key, value), walk_.is_below_stale());
          });
      catalogue_whole_ = catalogue_whole_ && parsed;
    };
    if (!walk_.walk(root, {}, parse).empty()) catalogue_whole_ = false;
    for (const auto& [record, is_stale] : records) {
      named_by_stale_ = is_stale;
      copy_table(record);
    }
    named_by_stale_ = false;
  }

  // Throws Errc::corrupt, after visiting what it can, unless the tree is whole.
  void for_each_row(PageId root, const std::function<void(const std::string&, Bytes, bool flag)>& visit) {
    bool whole = true;
    const auto on_row = [&](const PageRef& /*leaf*/, const std::string& key, const tree::Value& value) {
      const std::optional<Bytes> bytes = walk_.read_value(value);
      whole = whole && bytes;
      if (bytes) visit(key, std::string(*bytes), value.flag);
    };
    if (!walk_.walk(root, {}, on_row).empty() || !whole)
      tree::fail_damaged(pages_, root, "its tree is not whole");
  }

  void apply_layer_sets() {
    const uint64_t stale_before = stale_reads_;
    const txn::PublishedSets published = txn::PublishedSets::read(pages_);
    named_by_stale_ = stale_reads_ != stale_before;
    const ScopeExit afterwards([&]() noexcept { named_by_stale_ = false; });
    for (const txn::LayerSet& set : published.oldest_first()) {
      erased_copies_ = true;
      for_each_row(set.directory.root, [&](const std::string& key, Bytes value, bool /*flag*/) {
        apply_entry(txn::DirectoryKey::parse(pages_, key), value);
      });
    }
  }

  void apply_entry(const txn::DirectoryKey& key, Bytes stored) {
    const auto found = tables_.find(key.table());
    if (key.kind() == txn::DirectoryKey::Kind::dropped) {
      if (found == tables_.end()) return;
      output_.take(0).drop_table(found->second.table);
      names_.erase(found->second.name);
      for (TableGap& gap : gaps_) {
        if (gap.table && gap.table->table == found->second.table) gap.table.reset();
      }
      return void(tables_.erase(found));
    }
    const txn::LayerEntry layer = txn::LayerEntry::parse(pages_, stored);
    if (layer.created != 0)
      return copy_table({key.table(), layer.rows.root, std::string(stored.substr(sizeof layer))});
    if (found == tables_.end()) return;
    const Destination& to = found->second;
    overlaid_.insert(to.table.id);
    for_each_row(layer.erased.root, [&](const std::string& begin, Bytes end, bool endless) {
      output_.take(begin.size())
          .erase(to.table, Range{begin, endless ? std::nullopt : std::optional<std::string>(end)});
    });
    const size_t damage_before = gaps_.size() + report_.losses.size();
    copy_tree(layer.rows.root, {}, to);
    if (gaps_.size() + report_.losses.size() != damage_before) layers_whole_ = false;
  }

  // False if some pages that hold no table's rows could not be told apart.
  bool account_for_other_pages(const tree::RootRecord& root) {
    const auto skip = [&](const PageRef& /*leaf*/, const std::string& /*key*/, const tree::Value& value) {
      walk_.read_value(value);
    };
    const auto skip_tree = [&](PageId top) {
      if (!walk_.is_taken(top)) note_gaps(walk_.walk(top, {}, skip), std::nullopt);
    };
    skip_tree(root.names_root);
    skip_tree(root.hidden_root);
    skip_tree(root.epochs_root);
    skip_tree(root.nonces_root);
    skip_tree(root.volumes_root);
    skip_tree(root.fed_tables_root);
    const bool hidden_known = undamaged([&] {
      for (const tree::Volume& volume : tree::list_volumes(pages_)) {
        skip_tree(volume.commits);
        skip_tree(volume.pieces);
      }
      for (const tree::HiddenTree& hidden : tree::list_hidden(pages_)) {
        skip_tree(hidden.root);
        for (const tree::Run& run : hidden.reserved) walk_.mark_unused(run);
      }
    });
    const auto mark = [&](tree::Run run) { walk_.mark_unused(run); };
    // Beside stale pages, what passes for free or unused may hold rows.
    const bool free_known = stale_reads_ == 0 && undamaged([&] {
                              mark({tree::page_count(pages_), page_limit_});
                              tree::walk_free_pages(pages_, mark, [&](PageId id) { mark({id, 1}); });
                            });
    return hidden_known && free_known && !tree::may_have_leaks(root);
  }

  // A part of the catalogue is known by its first row, which names a table and leads to another orphan.
  void find_lost_tables() {
    const std::vector<Orphan> orphans = walk_.find_orphans().nodes;
    for (const Orphan& orphan : orphans) {
      bool lists_tables = false;
      undamaged([&] {
        tree::HeldNode held = tree::read_node(pages_, orphan.page);
        while (!held.node.is_leaf()) held = tree::read_child(pages_, held.node, 0);
        for (uint32_t index = 0; index < held.node.count() && !held.node.value(index).is_large(); ++index) {
          const auto record =
              tree::parse_table_row(pages_, held.page, held.node.key(index), held.node.value(index));
          lists_tables =
              lists_tables ||
              (!record.name.empty() && std::ranges::binary_search(orphans, record.root, {}, &Orphan::page));
        }
      });
      if (lists_tables) copy_tables_listed_in(orphan.page);
    }
  }

  bool is_overlaid(const TableGap& gap) const { return gap.table && overlaid_.contains(gap.table->table.id); }

  // The source may have such tables from an earlier salvage.
  std::string next_stray_name() {
    const std::string first = concat("lost+found.", strays_++ % stray_tables_max);
    std::string name = first;
    for (uint64_t again = 1; names_.contains(name); ++again) name = concat(first, '.', again);
    return name;
  }

  void place_orphans(bool owners_known) {
    const Orphans orphans = walk_.find_orphans();
    const size_t gap_count = owners_known && !orphans.may_be_values ? gaps_.size() : 0;
    for (const Orphan& orphan : orphans.nodes) {
      std::vector<size_t> fitting;
      for (size_t index = 0; index < gap_count; ++index) {
        if (orphan.fits(gaps_[index])) fitting.push_back(index);
      }
      if (fitting.size() != 1 || is_overlaid(gaps_[fitting[0]])) {
        report_.stray_rows += copy_tree(orphan.page, {}, create(next_stray_name()));
      } else if (const TableGap gap = gaps_[fitting[0]]; gap.table) {
        const uint64_t rows = copy_tree(orphan.page, gap.keys, *gap.table);
        gaps_[fitting[0]].rows_found += rows;
      }
    }
  }

  void count_rows() {
    Database& database = output_.flush();
    database.checkpoint();
    const CheckReport copied = check(database, {.bytes_per_second = 0});
    report_.tables = copied.tables;
    report_.rows = copied.rows;
  }

  PageReader& pages_;
  PageId page_limit_;
  const uint64_t& stale_reads_;
  const std::vector<std::string>& doubts_;
  bool lacks_checkpoints_;
  bool may_be_behind_;
  TolerantWalk walk_;
  Output output_;
  SalvageReport report_;
  std::map<uint64_t, Destination> tables_;  // by the source's ids
  std::set<std::string> names_;
  std::vector<TableGap> gaps_;
  std::set<uint64_t> overlaid_;  // the target's ids of the tables that had a layer
  uint64_t strays_ = 0;
  bool catalogue_whole_ = true;
  bool layers_whole_ = true;
  bool named_by_stale_ = false;  // of the trees that are being copied; see TolerantWalk::walk
  bool erased_copies_ = false;   // rows were copied that a large transaction may have erased or replaced
};

void check_absent(const platform::Path& path) {
  check_may_restore_to(path, {});
  for (const char* suffix : {"", "-commits"}) {
    if (!File::open(path + suffix, Access::read)) continue;
    fail(Errc::invalid_argument, path + suffix, "exists already; salvage to a new name");
  }
}

// The last of `sources` is the main file.
SalvageReport copy_out(const Input& input, std::span<const File* const> sources, const platform::Path& target,
                       const OnProgress& on_progress) {
  check_absent(target);
  PendingFile pending(target, sources);
  const platform::Path& path = pending.file().path();
  SideFiles::remove(path);  // which a salvage that was killed may have left
  const ScopeExit remove_side_files([&]() noexcept { SideFiles::remove(path); });

  Options options{.timeout = std::chrono::nanoseconds::max()};  // its close must finish
  options.allow_network_file_system = true;                     // nobody shares the new file
  options.use_socket = false;
  options.geometry.page_bytes = input.pages.page_bytes();
  Meter meter(sources.back()->path(), {0, on_progress});
  meter.begin("salvaging", uint64_t{input.page_limit} * options.geometry.page_bytes);
  SalvageReport report;
  {
    reached("salvage.opens_result");
    Database database = Database::State::open(Location(pending.file()), options);
    report = Salvage(input, database, meter).run();
  }
  meter.report();
  if (const std::optional<FileHeader> header = read_file_header(pending.file());
      !header || header->needs_log()) {
    fail(Errc::io, path, "could not be closed cleanly; make sure that the disk has room, and salvage again");
  }
  pending.publish([&] {
    check_absent(target);
    meter.report();
    return std::nullopt;
  });
  return report;
}

// Null if the live session cannot be joined.
std::unique_ptr<Handle> try_to_join(const File& source) {
  try {
    return std::make_unique<Handle>(Location(source), Options{.read_only = true, .local_reads = true});
  } catch (const Error&) {
    return nullptr;
  }
}

SalvageReport copy_out(RawPages& pages, const platform::Path& target, const OnProgress& on_progress) {
  return copy_out(
      {pages.reader(), pages.page_limit(), pages.stale_reads(), pages.doubts(), pages.lacks_checkpoints()},
      pages.sources(), target, on_progress);
}

SalvageReport salvage_in_use(const File& source, const platform::Path& target,
                             const OnProgress& on_progress) {
  const std::unique_ptr<Handle> handle = try_to_join(source);
  if (!handle) {
    const std::unique_ptr<RawPages> pages = RawPages::open(source, on_progress);
    pages->add_doubt("it was read while in use, so rows may be from different times");
    return copy_out(*pages, target, on_progress);
  }
  const Handle::LanePtr lane = handle->lane();
  const auto pin = [&]() -> Lane& { return lane->pin(Start::durable), *lane; };
  const bool may_be_behind = caught([&] { pin_fresh(*handle, Fresh::latest, pin); }, Errc::busy).has_value();
  if (may_be_behind) pin();
  LivePages pages(*lane);
  PageId page_limit = source.status().size / lane->page_bytes();
  undamaged([&] { page_limit = tree::page_count(pages); });
  return copy_out({pages, page_limit, 0, {}, false, may_be_behind}, std::array{&source}, target, on_progress);
}

// Nullopt unless the header shows a clean close. Nothing in a closed file changes until it has been marked in use. If the close
// kept the log, a new in-use mark or a checkpoint's tally voids the mark's lengths before any block or record that we need is reused.
std::optional<ClosedMark> closed_mark_of(const File& source) {
  std::optional<FileHeader> header;
  unrecorded("a salvage reports what it could not read", [&] { header = read_file_header(source); });
  if (!header || (header->needs_log() && kept_log_length(*header) == 0)) return std::nullopt;
  return header->closed;
}

// It gives up the lock, so that nobody waits. Nullopt, with nothing made, if someone has written to the files meanwhile.
std::optional<SalvageReport> try_salvage_closed(const File& source, const ClosedMark& mark,
                                                const platform::Path& target, const OnProgress& on_progress) {
  const auto has_changed = [&] {
    const std::optional<ClosedMark> now = closed_mark_of(source);
    return !now || now->checksum != mark.checksum;
  };
  bool changed = false;
  // The last report comes after the last read, and before the result has its name.
  const auto watch = [&](const Progress& progress) {
    changed = has_changed();
    if (changed) fail(Errc::busy, source.path(), "has changed");
    if (on_progress) on_progress(progress);
  };
  try {
    // An opener writes to the end of a kept log before it changes the header, so that is found first.
    std::unique_ptr<RawPages> pages = mark.log_bytes != 0 ? RawPages::open(source, watch) : nullptr;
    Membership(source).withdraw();
    if (!pages) pages = RawPages::open(source, watch);
    return copy_out(*pages, target, watch);
  } catch (const Error& error) {
    Membership(source).withdraw();
    if (!changed && (error.code() != Errc::corrupt || !has_changed())) throw;
  }
  return std::nullopt;
}

// A closer writes its mark before it lets go of its locks.
bool try_freeze(const File& source, platform::Nanos wait) {
  for (const platform::Nanos end = platform::now() + wait; !Membership(source).try_freeze();
       platform::sleep_for(platform::millisecond)) {
    if (platform::now() >= end || !closed_mark_of(source)) return false;
  }
  return true;
}

SalvageReport salvage_file(const std::filesystem::path& source, const std::filesystem::path& target,
                           const OnProgress& on_progress) {
  const platform::Path target_path = platform::resolve_output(target);
  const std::optional<platform::File> file =
      platform::File::open(platform::resolve_source(source.string()), platform::Access::read);
  if (!file) fail(Errc::not_found, source.string(), "there is no such file; check the path");

  // Even a reader may leave a new closed mark. To join is the last resort, since a stopped member's session cannot tell its latest commit.
  for (int tries = 0; tries < closed_tries_max && try_freeze(*file, tries == 0 ? 0 : closer_wait_max);
       ++tries) {
    const std::optional<ClosedMark> mark = closed_mark_of(*file);
    if (!mark) {
      legacy::show_at_work(*file);  // or an upgrade that waits for us would blame an older release
      return copy_out(*RawPages::open(*file, on_progress), target_path, on_progress);
    }
    if (auto report = try_salvage_closed(*file, *mark, target_path, on_progress)) return std::move(*report);
  }
  return salvage_in_use(*file, target_path, on_progress);
}

}  // namespace
}  // namespace ops

SalvageReport salvage(const std::filesystem::path& source, const std::filesystem::path& target,
                      const OnProgress& on_progress) {
  return ops::ForkGuard::run(ops::salvage_file, source, target, on_progress);
}

}  // namespace wharf
