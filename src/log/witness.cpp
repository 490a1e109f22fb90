#include "log/witness.h"

#include "base/hooks.h"

namespace wharf {

// A late write takes a note back, so its writer looks again. The records are durable without it.
bool note_synced_end(const Region& region, const std::function<void(LogPosition)>& write) {
  for (LogPosition noted = no_position, synced{}; (synced = region->flush.synced.load()) != noted;
       noted = synced) {
    if (!region.errors().attempt("note.write", [&] { write(synced); })) return false;
  }
  return true;
}

// A late write takes it back too.
uint64_t write_published(const Region& region, platform::StartWriter& note) {
  const auto now = [&] {
    return Published{region->flush.durable.point().commit, region->flush.durable_in.load()};
  };
  for (;;) {
    const Published published = now();
    reached("flush.before_published_note");
    const auto write = [&] { note.write(bytes_of(published).first<sizeof published>()); };
    if (!region.errors().attempt("note.write", write) || now().commit == published.commit)
      return published.durable_in;
  }
}

void mend_published(const Region& region, const platform::File& note) {
  Published found;
  note.read(Published::offset, mutable_bytes_of(found));
  if (found.durable_in == 0 || found.commit >= region->flush.durable.point().commit) return;
  reached("tend.mends_published_note");
  platform::StartWriter writer(note, Published::offset);
  write_published(region, writer);
}

void write_witness(const Region& region, platform::StartWriter& note) {
  const auto write = [&](LogPosition synced) {
    const Witness witness{synced, region->flush.durable_in.load()};
    reached("flush.before_note");
    note.write(bytes_of(witness).first<sizeof witness>());
  };
  if (note_synced_end(region, write)) return;
  region->counters.note_failures.add();
  reached("flush.note_failed");
}

}  // namespace wharf
