#include "archive/objects.h"

#include <zstd.h>

#include "encryption/envelope.h"
#include "files/file_header.h"
#include "log/delta.h"
#include "store/root.h"

namespace wharf::archive {
namespace {

constexpr std::array<char, 8> object_magic = {'W', 'h', 'a', 'r', 'f', 'A', 'r', 'c'};
constexpr uint32_t plain_version = 2;
constexpr uint32_t encrypted_version = 3;
constexpr int compression_level = 1;
constexpr size_t body_bytes_max = 32 << 20;
constexpr size_t log_bytes_wanted = 8 << 20;

struct ObjectHeader {
  uint64_t checksum = 0;
  std::array<char, 8> magic = object_magic;
  uint32_t version = plain_version;
  uint32_t body_bytes = 0;
};

struct CommitHeader {
  CommitNumber number;
  uint64_t digest;
  RecordTime time;
  Position position;
  uint32_t change_bytes;
  tree::Nonce nonce;
  Uptime uptime;
};

// It follows the header of an encrypted object, whose body is its outline.
struct EncryptedSizes {
  uint32_t packed_body_bytes;
  uint32_t row_bytes;
};

struct EncryptedRows {
  uint32_t bytes;  // once decrypted and decompressed
  std::string envelope;
};

struct Object {
  uint32_t version;
  std::string body;
  std::optional<EncryptedRows> rows{};
};

[[noreturn]] void fail_damaged(const Store& store, const std::string& name, const char* how) {
  fail(Errc::corrupt, store.place_of(name), "is damaged: ", how);
}

[[noreturn]] void fail_too_new(const Store& store, const std::string& name) {
  fail(Errc::incompatible, store.place_of(name), "was written by a later release of Wharf; upgrade this one");
}

void append_compressed(Buffer& buffer, ByteSpan bytes, const std::string& place) {
  INVARIANT(bytes.size() <= body_bytes_max);
  const size_t start = buffer.size();
  const MutableBytes room = buffer.extend(ZSTD_compressBound(bytes.size()));
  const size_t size = ZSTD_compress(room.data(), room.size(), bytes.data(), bytes.size(), compression_level);
  if (ZSTD_isError(size) != 0) fail(Errc::io, place, "cannot be compressed: ", ZSTD_getErrorName(size));
  buffer.shrink_to(start + size);
}

std::string decompressed(const Store& store, const std::string& name, ByteSpan packed, size_t size) {
  if (size > body_bytes_max) fail_damaged(store, name, "it is too large");
  std::string bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), bytes.size(), packed.data(), packed.size()) != size)
    fail_damaged(store, name, "it cannot be decompressed");
  return bytes;
}

EncryptedRows encrypted(const encryption::PublicKey& key, ByteSpan rows, const std::string& place) {
  Buffer packed;
  append_compressed(packed, rows, place);
  EncryptedRows result{static_cast<uint32_t>(rows.size())};
  encryption::Encryptor encryptor(key, [&](Bytes bytes) { result.envelope += bytes; });
  encryptor.write({packed.data(), packed.size()});
  encryptor.finish();
  return result;
}

std::string decrypted(const Store& store, const std::string& name, const EncryptedRows& rows) {
  if (store.keys.to_decrypt.empty())
    fail(Errc::invalid_argument, store.place(), "is encrypted; give its private key with --decrypt-with");
  Bytes unread = rows.envelope;
  const ReadBytes input = [&](std::span<char> into) {
    const size_t count = unread.copy(into.data(), into.size());
    unread.remove_prefix(count);
    return count;
  };
  encryption::Decryptor decryptor(store.keys.to_decrypt, input, store.place_of(name));
  std::string packed;
  packed.reserve(unread.size());
  while (const std::optional<Bytes> chunk = decryptor.next()) packed += *chunk;
  return decompressed(store, name, packed, rows.bytes);
}

Buffer packed_object(const Store& store, const std::string& name, ByteSpan body,
                     const std::optional<EncryptedRows>& rows) {
  Buffer object;
  object.append(bytes_of(ObjectHeader{.version = rows ? encrypted_version : plain_version,
                                      .body_bytes = static_cast<uint32_t>(body.size())}));
  if (rows) object.extend(sizeof(EncryptedSizes));
  const size_t start = object.size();
  append_compressed(object, body, store.place_of(name));
  if (rows) {
    wharf::store(object.data() + sizeof(ObjectHeader),
                 EncryptedSizes{static_cast<uint32_t>(object.size() - start), rows->bytes});
    object.append(rows->envelope);
  }
  seal(object.span(), checksum(name));
  return object;
}

uint64_t put_with_rows(Store& store, const std::string& name, ByteSpan body,
                       const std::optional<EncryptedRows>& rows) {
  Buffer object = packed_object(store, name, body, rows);
  store.put(name, object.span());
  return object.size();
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
  if (header.version == 0 || header.version > encrypted_version) fail_too_new(store, name);
  ByteSpan rest = ByteSpan(*object).subspan(sizeof header);
  if (header.version != encrypted_version)
    return {header.version, decompressed(store, name, rest, header.body_bytes)};
  if (rest.size() < sizeof(EncryptedSizes)) fail_damaged(store, name, "it has the wrong size");
  const auto sizes = load<EncryptedSizes>(rest.data());
  rest = rest.subspan(sizeof sizes);
  if (rest.size() < sizes.packed_body_bytes) fail_damaged(store, name, "it has the wrong size");
  std::string body = decompressed(store, name, rest.first(sizes.packed_body_bytes), header.body_bytes);
  object->erase(0, sizeof header + sizeof sizes + sizes.packed_body_bytes);
  return {header.version, std::move(body), EncryptedRows{sizes.row_bytes, std::move(*object)}};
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
  const auto [version, body, rows] = get_with_version(store, name);
  if (version != 1) return whole<Head>(store, name, body);
  Upgrade upgrade(body);
  upgrade.copy(offsetof(Head, last));
  upgrade.extend<Moment>();
  upgrade.extend<Reach>();
  upgrade.copy(sizeof(Head::base_time));
  upgrade.extend<Odometer, Odometer>();
  return whole<Head>(store, name, upgrade.finish());
}

Object get_log(Store& store, const LogName& name) {
  Object log = get_with_version(store, spelled(name));
  if (log.version != 1) return log;
  Upgrade upgrade(log.body);
  upgrade.extend<Moment>();
  upgrade.extend<Reach>();
  upgrade.copy(sizeof(LogHeader) - offsetof(LogHeader, root_features));
  while (upgrade.has_more()) upgrade.copy(upgrade.extend<CommitHeader>().change_bytes);
  return {plain_version, upgrade.finish()};
}

PartOutline outline_of(ByteSpan pages) {
  return pages.empty() ? PartOutline() : PartOutline{header_of(pages).id, header_of(pages).stamp};
}

std::string pages_in(const Store& store, const PartName& name, const Manifest& manifest, Object part) {
  std::string pages = part.rows ? decrypted(store, spelled(name), *part.rows) : std::move(part.body);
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

// In an encrypted archive even an object with no rows has that version, so that an older archiver stops at the head or its name.
uint64_t put_object(Store& store, const std::string& name, ByteSpan body) {
  return put_with_rows(store, name, body,
                       store.keys.to_encrypt ? std::optional(EncryptedRows{}) : std::nullopt);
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

std::optional<Restoration> read_restoration(Store& store, const DatabaseName& name) {
  std::optional<Restoration> restoration;
  const auto read = [&] {
    std::string body = get_object(store, spelled(name));
    if (body.size() == sizeof(ops::Restoration)) body.resize(sizeof(Restoration));
    restoration = whole<Restoration>(store, spelled(name), body);
  };
  unrecorded("that history then supersedes no other, and verify reports it", read, Errc::corrupt);
  return restoration;
}

Manifest read_manifest(Store& store, const BaseName& name) {
  const auto manifest = get_whole<Manifest>(store, spelled(name));
  if ((manifest.root_features & ~known_features) != 0) fail_too_new(store, spelled(name));
  const auto check = [&] { check_geometry({manifest.page_bytes, manifest.segment_bytes}, spelled(name)); };
  if (caught(check, Errc::invalid_argument) || manifest.page_count <= first_user_page ||
      manifest.part_pages <= tree::space_page ||
      uint64_t{manifest.part_pages} * manifest.page_bytes > body_bytes_max ||
      manifest.parts() != name.parts || number_of(manifest.position) >> 63 != 0)
    fail_damaged(store, spelled(name), "its figures are impossible");
  return manifest;
}

std::string read_part(Store& store, const PartName& name, const Manifest& manifest) {
  return pages_in(store, name, manifest, get_with_version(store, spelled(name)));
}

uint64_t put_part(Store& store, const PartName& name, ByteSpan pages) {
  const std::optional<encryption::PublicKey>& key = store.keys.to_encrypt;
  if (!key) return put_object(store, spelled(name), pages);
  return put_with_rows(store, spelled(name), bytes_of(outline_of(pages)),
                       encrypted(*key, pages, store.place()));
}

PartOutline check_part(Store& store, const PartName& name, const Manifest& manifest, Depth depth) {
  Object part = get_with_version(store, spelled(name));
  if (part.rows && depth == Depth::outline) return whole<PartOutline>(store, spelled(name), part.body);
  return outline_of(pages_in(store, name, manifest, std::move(part)));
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

tree::Nonce LogIndex::nonce_of(CommitNumber number) const {
  const Moment* commit = find(number);
  return commit != nullptr ? nonces.at(commit - commits.data()) : 0;
}

const Moment* LogIndex::find(CommitNumber number) const {
  const Moment* found = first_after(number - 1);
  return found != nullptr && found->number == number ? found : nullptr;
}

LogReader::LogReader(Store& store, const LogName& name, Depth depth) {
  auto [version, body, rows] = get_log(store, name);
  const auto require = [&](bool is_sound) {
    if (!is_sound)
      fail_damaged(store, spelled(name), "its commits are malformed, or are not those of its name");
  };
  require(body.size() > sizeof(LogHeader));
  const LogHeader& header = index_.header = load<LogHeader>(body.data());
  if ((header.root_features & ~known_features) != 0) fail_too_new(store, spelled(name));
  require(header.page_bytes >= page_bytes_min && header.page_bytes <= page_bytes_max);
  LogName found = name_after(header.parent);
  CommitNumber number = header.parent.number;
  size_t at = sizeof header, at_in_rows = 0;
  size_t& changes_at = rows ? at_in_rows : at;
  const size_t changes_end = rows ? rows->bytes : body.size();
  while (at != body.size()) {
    require(body.size() - at >= sizeof(CommitHeader));
    const auto commit = load<CommitHeader>(&body[at]);
    at += sizeof commit;
    require(commit.number > std::exchange(number, commit.number) &&
            commit.change_bytes <= changes_end - changes_at);
    changes_.push_back({changes_at, commit.change_bytes});
    changes_at += commit.change_bytes;
    index_.commits.push_back(
        {commit.number, commit.digest, name.tag, commit.time, commit.position, commit.uptime});
    index_.nonces.push_back(commit.nonce);
    extend(found, index_.commits.back());
  }
  require(finished(found, name.serial, name.odometer, header.reach) == spelled(name) &&
          changes_at == changes_end);
  if (rows && depth == Depth::outline) return;
  body_ = rows ? decrypted(store, spelled(name), *rows) : std::move(body);
  for (size_t commit = 0; commit < changes_.size(); ++commit)
    require(are_sound(changes_of(commit), header.page_bytes - sizeof(PageHeader)));
}

uint64_t put_with_reach(Store& store, const LogName& name, Reach reach, uint64_t odometer) {
  auto [version, body, rows] = get_log(store, name);
  if (body.size() < sizeof(LogHeader)) fail_damaged(store, spelled(name), "it has the wrong size");
  auto header = load<LogHeader>(body.data());
  header.reach = {reach.time, std::max(header.reach.position, reach.position), reach.uptime};
  wharf::store(body.data(), header);
  return put_with_rows(store, finished(name, name.serial, odometer, header.reach), body, rows);
}

bool put_commits_after(Store& store, const LogName& name, CommitNumber number) {
  const LogReader reader(store, name, Depth::outline);
  const LogIndex& index = reader.index();
  const Moment* const parent = index.find(number);
  const auto [version, body, rows] = get_log(store, name);
  if (rows || parent == nullptr) return false;
  LogName rest = name_after(*parent);
  size_t at = sizeof(LogHeader);
  for (const Moment& commit : index.commits) {
    if (commit.number > number) {
      extend(rest, commit);
    } else {
      at += sizeof(CommitHeader) + reader.changes_of(&commit - index.commits.data()).size();
    }
  }
  LogHeader header = index.header;
  header.parent = *parent;
  const std::string new_name = finished(rest, name.serial, name.odometer, header.reach);
  Buffer object = packed_object(store, new_name, pack(header) + body.substr(at), std::nullopt);
  store.put_part_of(spelled(name), new_name, object.span());
  return true;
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
  header_offsets_.clear();
  has_nonces_ = false;
  body_.clear();
  body_.extend(sizeof(LogHeader));
}

bool LogWriter::try_add(const Moment& commit, std::span<const ForeignEntry> entries) {
  if (!empty() && (commit.tag != last_.tag || body_.size() >= log_bytes_wanted)) return false;
  const size_t start = header_offsets_.emplace_back(body_.size());
  body_.extend(sizeof(CommitHeader));
  for (const ForeignEntry& entry : entries) {
    body_.append(bytes_of(
        Change{entry.page, static_cast<uint16_t>(entry.delta.size()), entry.is_whole,
               PageChange(page_bytes_).checksum_after(entry.page_checksum, entry.stamp, no_position)}));
    body_.append(entry.delta);
  }
  store(body_.data() + start,
        CommitHeader{commit.number, commit.digest, commit.time, commit.position,
                     static_cast<uint32_t>(body_.size() - start - sizeof(CommitHeader)), 0, commit.uptime});
  extend(name_, last_ = commit);
  return true;
}

// The database forgets the oldest nonces first.
void LogWriter::add_nonces(Handle& handle) {
  unrecorded("a point is good without its nonce", [&] {
    const Handle::LanePtr lane = handle.lane();
    lane->pin(Start::durable);
    if (lane->point().number < last_.number) return;
    for (auto offset = header_offsets_.rbegin(); offset != header_offsets_.rend(); ++offset) {
      auto commit = load<CommitHeader>(body_.data() + *offset);
      const std::optional<tree::Nonce> nonce = tree::nonce_of(*lane, commit.number);
      if (!nonce) return;
      commit.nonce = *nonce;
      has_nonces_ |= *nonce != 0;
      store(body_.data() + *offset, commit);
    }
  });
}

uint64_t LogWriter::put(Store& store, uint64_t serial, uint64_t odometer, Reach reach,
                        uint64_t root_features) {
  if (has_nonces_) root_features |= nonces_feature;  // so that a release that knows none says so
  wharf::store(body_.data(), LogHeader{parent_, reach, root_features, page_bytes_});
  const std::string name = finished(name_, serial, odometer, reach);
  if (!store.keys.to_encrypt) return put_object(store, name, body_.span());
  Buffer outline, changes;
  outline.append(body_.span().first(sizeof(LogHeader)));
  for (ByteSpan rest = body_.span().subspan(sizeof(LogHeader)); !rest.empty();) {
    const auto commit = load<CommitHeader>(rest.data());
    outline.append(bytes_of(commit));
    changes.append(rest.subspan(sizeof commit, commit.change_bytes));
    rest = rest.subspan(sizeof commit + commit.change_bytes);
  }
  return put_with_rows(store, name, outline.span(),
                       encrypted(*store.keys.to_encrypt, changes.span(), store.place()));
}

}  // namespace wharf::archive
