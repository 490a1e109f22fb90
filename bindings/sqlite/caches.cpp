#include "sqlite/caches.h"

#include <algorithm>

#include "sqlite/header.h"

namespace wharf::sqlite {
namespace {

// No file has these counters, which give it more free pages than pages.
constexpr std::array<char, 16> impossible_counters{0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 127, 0, 0, 0};

void add_to_schema_counter(std::span<char> first_page, uint32_t amount) {
  header::set_number(first_page, header::schema_counter_at,
                     header::number(first_page, header::schema_counter_at) + amount);
}

}  // namespace

void Caches::note_schema(const StoredFile& file, const Snapshot& view) {
  schema_ = {file.version().stamps.schema, file.schema_counter() + schema_lead_,
             header::is_editable(file.header()) ? Point{} : view.point()};
}

void Caches::fail_other_history() const {
  throw Error(Errc::incompatible,
              path_ +
                  ": commits that this connection has seen were undone, and it may have their schema; "
                  "close it, and open the database again");
}

// Each new schema is shown with a higher counter than the connection has seen.
void Caches::note_lock(const StoredFile& file, Snapshot& view, Database database) {
  if (file.size() == 0) {  // SQLite reads no header then, and counts from 0
    schema_lead_ = 0;
    return;
  }
  if (schema_ && schema_->stamp != file.version().stamps.schema) {
    if (!header::is_readable(file.header())) {
      if (schema_->seen_at == Point{} || !database.holds(schema_->seen_at)) fail_other_history();
    } else if (file.schema_counter() + schema_lead_ <= schema_->shown_counter) {
      schema_lead_ = schema_->shown_counter + 1 - file.schema_counter();
    }
  }
  if (schema_lead_ != 0 && !header::is_editable(file.header())) fail_other_history();
  note_schema(file, view);
}

// After each lock but its first, SQLite reads the counters before any page.
void Caches::show(const StoredFile& file, uint64_t offset, std::span<char> read) {
  if (offset == header::change_counter_at && read.size() == impossible_counters.size()) {
    if (pages_ != file.version()) std::ranges::copy(impossible_counters, read.begin());
    pages_ = file.version();
  } else if (offset == 0 && read.size() >= header::bytes) {
    add_to_schema_counter(read, schema_lead_);
    if (pages_) pages_ = file.version();
  }
}

Bytes Caches::to_store(uint64_t offset, Bytes written) {
  if (offset != 0 || written.size() < header::bytes) return written;
  // The stored header never says WAL, and SQLite must not keep one that does.
  if (written[header::write_version_at] == header::wal_version) distrust_pages();
  if (schema_lead_ == 0) return written;
  if (!header::is_editable(written)) fail_other_history();
  add_to_schema_counter(first_page_.assign(written), -schema_lead_);
  return first_page_;
}

void Caches::note_commit(const StoredFile& file, const Snapshot& view) {
  if (pages_) pages_ = file.version();
  note_schema(file, view);
}

}  // namespace wharf::sqlite
