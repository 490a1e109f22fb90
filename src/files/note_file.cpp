#include "files/note_file.h"

#include "base/hooks.h"
#include "files/side_names.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;

struct Note {
  static constexpr uint64_t signature = 0x746F'6E66'7261'6857;  // "Wharfnot"

  Witness witness;
  uint64_t magic = 0;
  platform::FileTime born = 0;  // of the file, which tells it from a copy
  uint64_t through_overlay = 0;
  uint64_t unused = 0;
  Published published{};
};
static_assert(offsetof(Note, published) == Published::offset);

bool is_on_overlay(const File& file) {
  return file.file_system() == platform::FileSystemKind::overlay;
}

// Nullopt if it is missing, is no regular file, or is closed to this user.
std::optional<File> open_note(const platform::Path& main, Access access) {
  std::optional<File> file;
  if (!succeeds([&] { file = File::open(note_path(main), access); })) reached("note.cannot_open");
  return file;
}

// A read that fails once does not count.
std::optional<Note> contents_of_note(const File& file) {
  Note note;
  const auto read = [&] { file.read(0, mutable_bytes_of(note)); };
  if (caught(read, Errc::io) && caught(read, Errc::io)) return std::nullopt;
  return note.magic == Note::signature ? std::optional(note) : std::nullopt;
}

// After a power cut it may hold anything, and may end where a flusher's shorter write did. A copy has lost the flag, and
// `chmod -R +t` gives that to users' files.
bool is_a_note(const File& file) {
  const uint64_t size = file.status().size;
  const bool has_its_size = size == sizeof(Note) || size == offsetof(Note, unused) || size == sizeof(Witness);
  return size == 0 || (has_its_size && file.is_flagged()) || contents_of_note(file);
}

bool may_be_planted(const File& note, const File& main, const File& log) {
  const uint32_t owner = note.status().owner;
  return owner != 0 && owner != main.status().owner && owner != log.status().owner &&
         main.is_in_sticky_directory();
}

std::optional<Note> read_note(const File& main, const File& log, std::optional<File>& file) {
  file = open_note(main.path(), Access::read);
  return file && !may_be_planted(*file, main, log) ? contents_of_note(*file) : std::nullopt;
}

uint64_t identity_of(const File& file) {
  return checksum(bytes_of(file.provenance().birthmark), file.status().identity.digest());
}

}  // namespace

uint64_t log_run(uint64_t database_id, LogPosition floor, HistoryTag tag) {
  return checksum(bytes_of(floor), database_id + static_cast<uint32_t>(tag));
}

bool is_witness_of(const Witness& witness, const FileHeader& file) {
  return file.needs_log() &&
         witness.durable_in == log_run(file.identity.database_id, file.floor(), file.in_use.tag);
}

Witness NoteFile::read(const File& main, const File& log) {
  std::optional<File> file;
  return read_note(main, log, file).value_or(Note{}).witness;
}

Published NoteFile::read_published(const File& main, const File& log) {
  std::optional<File> file;
  return read_note(main, log, file).value_or(Note{}).published;
}

bool NoteFile::was_made_across_an_overlay(const File& main, const File& log) {
  std::optional<File> file;
  const std::optional<Note> note = read_note(main, log, file);
  return note && note->born == file->provenance().born &&
         (note->through_overlay != 0) != is_on_overlay(*file);
}

void NoteFile::remove(const platform::Path& main) {
  if (const std::optional<File> file = open_note(main, Access::read); file && is_a_note(*file))
    platform::remove_file(file->path());
}

void NoteFile::start(const File& main, const File& log, const std::optional<FileHeader>& header) {
  std::optional<File> found;
  Witness witness = read_note(main, log, found).value_or(Note{}).witness;
  if (!header || !is_witness_of(witness, *header)) witness = {};
  file_.reset();
  if (found && !is_a_note(*found)) {
    if (may_be_planted(*found, main, log)) return reached("note.goes_without");
    fail(Errc::incompatible, found->path(), "is not a file that Wharf made, and was left untouched; the ",
         "database needs that name, so move the file, or give the database another name");
  }
  // One that tells something stays under its name throughout, in case we die. It may be linked into a copy's directory.
  if (found && witness.durable_in != 0 && found->status().links == 1) {
    file_ = open_note(main.path(), Access::write);
    if (file_ && identity() != identity_of(*found)) file_.reset();
  }
  const bool is_ready = main.errors().attempt("note.create", [&] {
    const platform::Path name = note_path(main.path());
    if (!file_ && found) platform::remove_file(name);
    if (!file_) file_ = File::open(name, Access::create_flagged, &main);
    if (!file_ || !is_a_note(*file_) || file_->status().links != 1) return file_.reset();
    const Note note{witness, Note::signature, file_->provenance().born, is_on_overlay(*file_)};
    file_->write(0, bytes_of(note));
  });
  if (!is_ready) file_.reset();
  if (!file_) reached("note.goes_without");
}

void NoteFile::join(const File& main, uint64_t identity) {
  file_ = open_note(main.path(), Access::write);
  if (file_ && (identity_of(*file_) != identity || !contents_of_note(*file_))) file_.reset();
}

uint64_t NoteFile::identity() const {
  return file_ ? identity_of(*file_) : 0;
}

}  // namespace wharf
