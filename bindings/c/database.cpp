// Statuses, options, database handles and bulk loads.
#include <array>
#include <cstdio>

#include "c/handles.h"

using namespace wharf;
using namespace wharf::c;

namespace {

// Failures pass through by number, so the engine must keep its numbers.
static_assert(static_cast<int>(Errc::conflict) == WHARF_CONFLICT);
static_assert(static_cast<int>(Errc::constraint) == WHARF_CONSTRAINT);
static_assert(static_cast<int>(Errc::feed_expired) == WHARF_FEED_EXPIRED);
static_assert(static_cast<int>(Errc::not_primary) == WHARF_NOT_PRIMARY);

// Fixed in size, so that running out of memory can be reported too.
thread_local std::array<char, 1024> last_message;

wharf_status noted(wharf_status status, const char* message) {
  std::snprintf(last_message.data(), last_message.size(), "%s", message);
  return status;
}

}  // namespace

wharf_status wharf::c::status_of_current_exception() noexcept {
  try {
    throw;
  } catch (const Stopped& stopped) {
    return stopped.status;
  } catch (const Error& error) {
    return noted(static_cast<wharf_status>(error.code()), error.what());
  } catch (const std::bad_alloc&) {
    return noted(WHARF_NO_MEMORY, "wharf: out of memory");
  } catch (const std::exception& error) {
    return noted(WHARF_IO, error.what());
  }
}

const char* wharf_version() {
  return WHARF_VERSION;
}

const char* wharf_status_name(wharf_status status) {
  if (status == WHARF_ABSENT) return "absent";
  if (status == WHARF_OK) return "ok";
  if (status == WHARF_NO_MEMORY) return "no_memory";
  return to_string(static_cast<Errc>(status)).data();
}

const char* wharf_error_message() {
  return last_message.data();
}

wharf_status wharf_options_create(wharf_options** options) {
  *options = nullptr;
  return guarded([&] { *options = new wharf_options; });
}

wharf_status wharf_options_set(wharf_options* options, const char* name, uint64_t value) {
  return guarded([&] { bindings::set_option(*options, name, value); });
}

wharf_status wharf_options_set_interrupted(wharf_options* options, int (*interrupted)(void*), void* context) {
  return guarded([&] { options->interrupted = [=] { return interrupted(context) != 0; }; });
}

wharf_status wharf_options_set_current_fiber(wharf_options* options, uint64_t (*current_fiber)(void*),
                                             void* context) {
  return guarded([&] { options->current_fiber = [=] { return current_fiber(context); }; });
}

wharf_status wharf_options_set_label(wharf_options* options, const char* label) {
  return guarded([&] { options->label = label; });
}

void wharf_options_destroy(wharf_options* options) {
  delete options;
}

wharf_status wharf_open(const char* path, const wharf_options* options, wharf_db** db) {
  *db = nullptr;
  return guarded([&] { *db = new wharf_db{Database::open(path, options ? *options : wharf_options{})}; });
}

wharf_status wharf_close(wharf_db* db) {
  const std::unique_ptr<wharf_db> owned(db);
  return db == nullptr ? WHARF_OK : guarded([&] { db->close(); });
}

wharf_status wharf_open_table(wharf_db* db, const char* name, wharf_table* table) {
  return guarded([&] { *table = db->table(name).id; });
}

wharf_status wharf_wait(wharf_db* db, wharf_ticket ticket) {
  return guarded([&] { db->wait({ticket}); });
}

wharf_status wharf_poll(wharf_db* db, wharf_ticket ticket) {
  return guarded([&] { return db->poll({ticket}); });
}

wharf_status wharf_ticket_point(wharf_db* db, wharf_ticket ticket, wharf_point* point) {
  return guarded([&] { deliver(db->point_of({ticket}), point); });
}

wharf_status wharf_holds(wharf_db* db, wharf_point point) {
  return guarded([&] { return db->holds({point.epoch, point.number}); });
}

wharf_status wharf_bulk_load(wharf_db* db, wharf_table table, wharf_loader** loader) {
  *loader = nullptr;
  return guarded([&] { *loader = new wharf_loader{db->bulk_load({table})}; });
}

wharf_status wharf_loader_append(wharf_loader* loader, wharf_bytes key, wharf_bytes value) {
  return guarded([&] { loader->append(from_c(key), from_c(value)); });
}

wharf_status wharf_loader_switch(wharf_loader* loader, wharf_table table) {
  return guarded([&] { loader->switch_to({table}); });
}

wharf_status wharf_loader_commit(wharf_loader* loader, wharf_position* position) {
  const std::unique_ptr<wharf_loader> owned(loader);
  return guarded([&] { deliver(owned->commit(), position); });
}

void wharf_loader_abandon(wharf_loader* loader) {
  delete loader;
}

wharf_status wharf_checkpoint(wharf_db* db) {
  return guarded([&] { db->checkpoint(); });
}

wharf_status wharf_role(wharf_db* db, wharf_field_visitor visit, void* context) {
  return guarded([&] { Reporter{visit, context}("", db->role()); });
}

wharf_status wharf_wait_until_primary(wharf_db* db, uint64_t timeout_ns) {
  return guarded([&] { return db->wait_until_primary(bindings::to_duration(timeout_ns)); });
}

wharf_status wharf_stats(wharf_db* db, wharf_field_visitor visit, void* context) {
  return guarded([&] { Reporter{visit, context}("", db->stats()); });
}

wharf_status wharf_attachments(wharf_db* db, wharf_field_visitor visit, void* context) {
  return guarded([&] { Reporter{visit, context}("", db->attachments()); });
}
