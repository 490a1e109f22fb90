#include "wharf/files.h"

#include "api/for_bindings.h"
#include "api/state.h"
#include "base/scope_exit.h"
#include "files/pending_file.h"
#include "files/side_names.h"
#include "ops/salvage/loose_blocks.h"
#include "platform/output.h"

namespace wharf {
namespace {

const FileSet& files_behind(Database& database) {
  return Database::State::engine_behind(database).handle().files();
}

platform::File open_existing(const platform::Path& path) {
  std::optional<platform::File> file = platform::File::open(path, platform::Access::read);
  if (!file) fail(Errc::not_found, path, "there is no such file; check the path");
  return std::move(*file);
}

// Rows leave a database only if it was opened by trusted links, as for a backup.
const platform::File& source_file(Database& database) {
  const FileSet& files = files_behind(database);
  Database::State::check_may_be_backed_up(database);
  return files.main();
}

}  // namespace

Database open_by_trusted_links(const std::filesystem::path& path, const Options& options) {
  const auto resolve = options.read_only ? platform::resolve_source : platform::resolve_to_change;
  return Database::State::open(Location::judged(resolve(path)), options);
}

std::filesystem::path resolve_links(const std::filesystem::path& path) {
  return platform::resolve_path(path.native()).text();
}

std::filesystem::path resolve_trusted_links(const std::filesystem::path& path) {
  return platform::resolve_source(path).text();
}

void check_may_copy_into(const std::filesystem::path& target, const std::filesystem::path& source) {
  const platform::File into = open_existing(platform::resolve_source(target));
  const platform::File from = open_existing(platform::resolve_source(source));
  if (platform::may_get_rows(platform::how_placed(target, into), into.has_other_readers_than(from))) return;
  fail(Errc::invalid_argument, into.path(), "is another user's, or is more open than ", from.path(),
       ", and others could have given it that name; choose a new name");
}

struct [[gnu::visibility("hidden")]] ExportFile::State {
  PendingFile& unpublished() {
    if (pending->has_name()) fail(Errc::invalid_argument, path, "has been published already");
    return *pending;
  }

  platform::Path path;
  std::optional<platform::File> source{};
  std::optional<PendingFile> pending{};
  uint64_t size = 0;
};

ExportFile::ExportFile(const std::filesystem::path& path, Database& source)
    : state_(new State{platform::resolve_output(path)}) {
  state_->pending.emplace(state_->path, &source_file(source));
}

ExportFile::ExportFile(const std::filesystem::path& path, const std::filesystem::path& source)
    : state_(new State{platform::resolve_output(path), open_existing(platform::resolve_source(source))}) {
  state_->pending.emplace(state_->path, &state_->source.value());
}

ExportFile::ExportFile(const std::filesystem::path& path)
    : state_(new State{platform::resolve_output(path)}) {
  state_->pending.emplace(state_->path, std::span<const platform::File* const>());
}

ExportFile::~ExportFile() = default;

void ExportFile::append(Bytes bytes) {
  state_->unpublished().write(state_->size, bytes);
  state_->size += bytes.size();
}

std::filesystem::path ExportFile::temporary_path() const {
  return state_->unpublished().file().path().text();
}

void ExportFile::publish() {
  state_->unpublished().publish([&] {
    if (platform::File::open(state_->path, platform::Access::read))
      fail(Errc::invalid_argument, state_->path, "exists already; choose a new name");
    return std::nullopt;
  });
}

void ExportFile::publish_over(Bytes magic) {
  state_->unpublished().publish([&] {
    std::optional<platform::File> old = platform::File::open(state_->path, platform::Access::read);
    std::string start(magic.size(), '\0');
    if (old && (old->read(0, start) != start.size() || start != magic))
      fail(Errc::invalid_argument, state_->path,
           "is another kind of file, and was left untouched; choose a new name");
    return old;
  });
}

int open_input_stream(const std::filesystem::path& path) {
  return platform::open_input_stream(path);
}

int open_output_stream(const std::filesystem::path& path, Database& source) {
  return platform::open_output_stream(path, source_file(source));
}

bool holds_pages(const std::filesystem::path& file) {
  return ops::find_page_bytes(open_existing(platform::resolve_path(file.string()))).has_value();
}

// Until its first checkpoint, a database has its pages only in the log.
bool may_have_lost_header(const std::filesystem::path& path, Bytes start) {
  return ops::find_page_bytes(ByteSpan(start)) ||
         platform::size_of(log_path(platform::resolve_path(path.string()))).value_or(0) != 0;
}

// A new database may want these names, so they go under the lock that files/log_file.h asks of a remover.
void remove_side_files(Database& database) {
  const FileSet& files = files_behind(database);
  if (files.main().status().links != 0)
    fail(Errc::invalid_argument, files.path(), "has not been deleted, so it needs its side files");
  const platform::File& log = files.side().log();
  if (database.attachments().size() != 1 || !log.try_lock(0, 2, platform::LockKind::exclusive))
    fail(Errc::busy, files.path(), "is open elsewhere; close the other handles first");
  const ScopeExit unlock(
      [&]() noexcept { files.errors().attempt("lock.release", [&] { log.unlock(0, 2); }); });
  if (log.has_its_name()) SideFiles::remove(files.path(), files.side().log_suffix());
}

struct [[gnu::visibility("hidden")]] TemporaryFiles::State {
  Location location;
  Options options;
  bool have_names = true;
};

TemporaryFiles::TemporaryFiles(const std::filesystem::path& path, const Options& options) {
  if (std::error_code missing; !std::filesystem::is_empty(path.parent_path(), missing))
    fail(Errc::invalid_argument, path.string(),
         "is not in an empty directory; make one for the temporary files");
  State state{path.string(), options};
  if (const std::optional<platform::Path> hidden =
          platform::hide_new_database(state.location.path, options.use_socket)) {
    state.location.path = *hidden;
    state.have_names = false;
  }
  state_ = std::make_shared<State>(std::move(state));
}

bool TemporaryFiles::have_names() const {
  return state_->have_names;
}

Database TemporaryFiles::open() const {
  return Database::State::open(state_->location, state_->options);
}

size_t TemporaryFiles::read(uint64_t offset, std::span<char> into) const {
  return open_existing(state_->location.path).read(offset, into);
}

}  // namespace wharf
