#include "archive/objects.h"

#include <zstd.h>

#include "files/file_header.h"
#include "log/delta.h"
#include "store/root.h"

namespace wharf::archive {
namespace {

constexpr std::array<char, 8> object_magic = {'W', 'h', 'a', 'r', 'f', 'A', 'r', 'c'};
constexpr uint32_t object_version = 2;
constexpr int compression_level = 1;
constexpr size_t body_bytes_max = 32 << 20;
constexpr size_t log_bytes_wanted = 8 << 20;

struct ObjectHeader {
  uint64_t checksum = 0;
  std::array<char, 8> magic = object_magic;
  uint32_t version = object_version;
  uint32_t body_bytes = 0;
};

struct CommitHeader {
  CommitNumber number;
  uint64_t digest;
  RecordTime time;
  Position position;
  uint64_t change_bytes;
  Uptime uptime;
};

struct Object {
  uint32_t version;
  std::string body;
};

[[noreturn]] void fail_damaged(const Store& store, const std::string& name, const char* how) {
  fail(Errc::corrupt, store.place_of(name), "is damaged: ", how);
}

[[noreturn]] void fail_too_new(const Store& store, const std::string& name) {
  fail(Errc::incompatible, store.place_of(name), "was written by a later release of Wharf; upgrade this one");
}

Object get_with_version(Store& store, const std::string& name) {
  std::optional<std::string> object = store.get(name);
  const auto is_whole = [&] {
    return object->size() >= sizeof(ObjectHeader) && is_sealed(*object, checksum(name));
  };
  if (object && !is_whole())
    object = store.get(name);  // an answer with no stated length may have been cut short
  if (!object) fail(Errc::corrupt, store.place_of(name), "is missing");
  if (object->empty()) fail_damaged(store, name, "it is empty, or its disk cannot read it");
  if (!is_whole()) fail_damaged(store, name, "it fails its checksum");
  const auto header = load<ObjectHeader>(object->data());
  if (header.magic != object_magic) fail_damaged(store, name, "it is no object of an archive");
  if (header.version == 0 || header.version > object_version) fail_too_new(store, name);
  if (header.body_bytes > body_bytes_max) fail_damaged(store, name, "it is too large");
  std::string body(header.body_bytes, '\0');
  const ByteSpan packed = ByteSpan(*object).subspan(sizeof header);
  if (ZSTD_decompress(body.data(), body.size(), packed.data(), packed.size()) != body.size())
    fail_damaged(store, name, "it cannot be decompressed");
  return {header.version, std::move(body)};
}

template <class Body>
Body whole(const Store& store, const std::string& name, const std::string& body) {
  if (body.size() != sizeof(Body)) fail_damaged(store, name, "it has the wrong size");
  return load<Body>(body.data());
}

template <class Body>
Body get_whole(Store& store, const std::string& name) {
  return whole<Body>(store, name, get_object(store, name));
}

// Version 1 lacks the uptime that ends each moment, reach and commit's header, and the head's odometer. This puts zeros there.
class Upgrade {
 public:
  explicit Upgrade(std::string_view old) : rest_(old) {}

  void copy(size_t bytes) {
    body_ += rest_.substr(0, bytes);
    rest_.remove_prefix(std::min(bytes, rest_.size()));
  }
  template <class Fields, class Added = Uptime>
  Fields extend() {
    const size_t start = body_.size();
    copy(sizeof(Fields) - sizeof(Added));
    body_.resize(start + sizeof(Fields));
    return load<Fields>(&body_[start]);
  }
  bool has_more() const { return !rest_.empty(); }
  std::string finish() { return std::move(body_.append(rest_)); }

 private:
  std::string_view rest_;
  std::string body_;
};

Head get_head(Store& store, const std::string& name) {
  const auto [version, body] = get_with_version(store, name);
  if (version != 1) return whole<Head>(store, name, body);
  Upgrade upgrade(body);
  upgrade.copy(offsetof(Head, last));
  upgrade.extend<Moment>();
  upgrade.extend<Reach>();
  upgrade.copy(sizeof(Head::base_time));
  upgrade.extend<Odometer, Odometer>();
  return whole<Head>(store, name, upgrade.finish());
}

std::string get_log(Store& store, const LogName& name) {
  auto [version, body] = get_with_version(store, spelled(name));
  if (version != 1) return std::move(body);
  Upgrade upgrade(body);
  upgrade.extend<Moment>();
  upgrade.extend<Reach>();
  upgrade.copy(sizeof(LogHeader) - offsetof(LogHeader, root_features));
  while (upgrade.has_more()) upgrade.copy(upgrade.extend<CommitHeader>().change_bytes);
  return upgrade.finish();
}

bool are_sound(ByteSpan changes, size_t body_bytes) {
  while (changes.size() >= sizeof(Change)) {
    const auto change = load<Change>(changes.data());
    changes = changes.subspan(sizeof change);
    if (change.page < first_user_page || change.page >= limits::pages_max || change.is_whole > 1 ||
        change.delta_bytes > changes.size() ||
        !for_each_run(changes.first(change.delta_bytes), body_bytes,
                      [](size_t /*offset*/, ByteSpan /*words*/) {}))
      return false;
    changes = changes.subspan(change.delta_bytes);
  }
  return changes.empty();
}

LogName name_after(const Moment& parent) {
  return {.parent = id_of(parent),
          .times = {parent.time, parent.time},
          .positions = {parent.position, parent.position}};
}

void extend(LogName& name, const Moment& commit) {
  name.last = id_of(commit);
  name.tag = commit.tag;
  name.times.widen(commit.time);
  name.positions.widen(commit.position);
}

std::string finished(LogName name, uint64_t serial, uint64_t odometer, Reach reach) {
  name.serial = serial;
  name.odometer = odometer;
  name.times.high = std::max(name.times.high, reach.time);
  name.positions.high = std::max(name.positions.high, reach.position);
  return spelled(name);
}

}  // namespace

uint64_t put_object(Store& store, const std::string& name, ByteSpan body) {
  INVARIANT(body.size() <= body_bytes_max);
  Buffer object;
  object.append(bytes_of(ObjectHeader{.body_bytes = static_cast<uint32_t>(body.size())}));
  const MutableBytes room = object.extend(ZSTD_compressBound(body.size()));
  const size_t bytes = ZSTD_compress(room.data(), room.size(), body.data(), body.size(), compression_level);
  if (ZSTD_isError(bytes) != 0)
    fail(Errc::io, store.place_of(name), "cannot be compressed: ", ZSTD_getErrorName(bytes));
  object.shrink_to(sizeof(ObjectHeader) + bytes);
  seal(object.span(), checksum(name));
  store.put(name, object.span());
  return object.size();
}

std::string get_object(Store& store, const std::string& name) {
  return get_with_version(store, name).body;
}

std::optional<Head> read_head(Store& store, const std::string& name) {
  std::optional<Head> head;
  unrecorded(
      "a head only sums up what the objects say, and verify reports it",
      [&] { head = get_head(store, name); }, Errc::corrupt);
  return head;
}

std::optional<ops::Restoration> read_restoration(Store& store, const DatabaseName& name) {
  std::optional<ops::Restoration> restoration;
  unrecorded(
      "that history then supersedes no other, and verify reports it",
      [&] { restoration = get_whole<ops::Restoration>(store, spelled(name)); }, Errc::corrupt);
  return restoration;
}

Manifest read_manifest(Store& store, const BaseName& name) {
  const auto manifest = get_whole<Manifest>(store, spelled(name));
  if ((manifest.root_features & ~known_features) != 0) fail_too_new(store, spelled(name));
  const auto check = [&] { check_geometry({manifest.page_bytes, manifest.segment_bytes}, spelled(name)); };
  if (caught(check, Errc::invalid_argument) || manifest.page_count <= first_user_page ||
      manifest.part_pages <= tree::space_page ||
      uint64_t{manifest.part_pages} * manifest.page_bytes > body_bytes_max ||
      manifest.parts() != name.parts || number_of(manifest.position) >> 61 != 0)
    fail_damaged(store, spelled(name), "its figures are impossible");
  return manifest;
}

std::string read_part(Store& store, const PartName& name, const Manifest& manifest) {
  std::string pages = get_object(store, spelled(name));
  if (pages.size() % manifest.page_bytes != 0) fail_damaged(store, spelled(name), "it ends inside a page");
  PageId lowest = first_user_page;
  for (ByteSpan rest = pages; !rest.empty(); rest = rest.subspan(manifest.page_bytes)) {
    const PageHeader header = header_of(rest);
    if (header.id < lowest || header.id >= manifest.page_count ||
        header.id / manifest.part_pages != name.index || header.stamp >= manifest.position ||
        !is_intact(rest.first(manifest.page_bytes), header.id))
      fail_damaged(store, spelled(name), "a page is out of place, or fails its checksum");
    lowest = header.id + 1;
  }
  return pages;
}

std::optional<bool> Lineage::has(Point commit) const {
  const auto end = std::ranges::find(epoch_ends, commit.epoch, &Point::epoch);
  if (end != epoch_ends.end()) return commit.number <= end->number;
  if (epoch_ends.empty() || commit.number < epoch_ends.back().number) return std::nullopt;
  return false;
}

Lineage read_lineage(Store& store, const BaseName& base) {
  const std::string name = spelled(LineageName::of(base));
  if (!store.get(name) && store.get(spelled(base))) return {};
  const std::string body = get_object(store, name);
  if (body.size() % sizeof(Point) != 0) fail_damaged(store, name, "it has the wrong size");
  Lineage lineage;
  for (size_t at = 0; at < body.size(); at += sizeof(Point))
    lineage.epoch_ends.push_back(load<Point>(&body[at]));
  return lineage;
}

const Moment* LogIndex::first_after(CommitNumber number) const {
  const auto found = std::ranges::upper_bound(commits, number, {}, &Moment::number);
  return found != commits.end() ? &*found : nullptr;
}

const Moment* LogIndex::find(CommitNumber number) const {
  const Moment* found = first_after(number - 1);
  return found != nullptr && found->number == number ? found : nullptr;
}

LogReader::LogReader(Store& store, const LogName& name) : body_(get_log(store, name)) {
  const auto require = [&](bool is_sound) {
    if (!is_sound)
      fail_damaged(store, spelled(name), "its commits are malformed, or are not those of its name");
  };
  require(body_.size() > sizeof(LogHeader));
  const LogHeader& header = index_.header = load<LogHeader>(body_.data());
  if ((header.root_features & ~known_features) != 0) fail_too_new(store, spelled(name));
  require(header.page_bytes >= page_bytes_min && header.page_bytes <= page_bytes_max);
  LogName found = name_after(header.parent);
  CommitNumber number = header.parent.number;
  for (size_t at = sizeof header; at != body_.size(); at = changes_.back().end()) {
    require(body_.size() - at >= sizeof(CommitHeader));
    const auto commit = load<CommitHeader>(&body_[at]);
    at += sizeof commit;
    require(commit.number > std::exchange(number, commit.number) && commit.change_bytes <= body_.size() - at);
    changes_.push_back({at, commit.change_bytes});
    require(are_sound(changes_of(changes_.size() - 1), header.page_bytes - sizeof(PageHeader)));
    index_.commits.push_back(
        {commit.number, commit.digest, name.tag, commit.time, commit.position, commit.uptime});
    extend(found, index_.commits.back());
  }
  require(finished(found, name.serial, name.odometer, header.reach) == spelled(name));
}

uint64_t put_with_reach(Store& store, const LogName& name, Reach reach, uint64_t odometer) {
  std::string body = get_log(store, name);
  if (body.size() < sizeof(LogHeader)) fail_damaged(store, spelled(name), "it has the wrong size");
  auto header = load<LogHeader>(body.data());
  header.reach = {reach.time, std::max(header.reach.position, reach.position), reach.uptime};
  wharf::store(body.data(), header);
  return put_object(store, finished(name, name.serial, odometer, header.reach), body);
}

void move_to_reach(Store& store, const BaseName& name, Reach reach, uint64_t odometer) {
  BaseName longer = name;
  longer.times.high = reach.time;
  longer.high_uptime = reach.uptime;
  longer.odometer = odometer;
  longer.positions.high = std::max(name.positions.high, reach.position);
  put_object(store, spelled(longer), get_object(store, spelled(name)));
  store.remove({spelled(name)});
}

void LogWriter::begin(const Moment& parent) {
  last_ = parent_ = parent;
  name_ = name_after(parent);
  body_.clear();
  body_.extend(sizeof(LogHeader));
}

bool LogWriter::try_add(const Moment& commit, std::span<const ForeignEntry> entries) {
  if (!empty() && (commit.tag != last_.tag || body_.size() >= log_bytes_wanted)) return false;
  const size_t start = body_.size();
  body_.extend(sizeof(CommitHeader));
  for (const ForeignEntry& entry : entries) {
    body_.append(bytes_of(Change{entry.page, static_cast<uint16_t>(entry.delta.size()), entry.is_whole,
                                 restamper_.checksum_after(entry.page_checksum, entry.stamp, no_position)}));
    body_.append(entry.delta);
  }
  store(body_.data() + start, CommitHeader{commit.number, commit.digest, commit.time, commit.position,
                                           body_.size() - start - sizeof(CommitHeader), commit.uptime});
  extend(name_, last_ = commit);
  return true;
}

uint64_t LogWriter::put(Store& store, uint64_t serial, uint64_t odometer, Reach reach,
                        uint64_t root_features) {
  wharf::store(body_.data(), LogHeader{parent_, reach, root_features, page_bytes_});
  return put_object(store, finished(name_, serial, odometer, reach), body_.span());
}

}  // namespace wharf::archive
