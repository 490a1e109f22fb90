// What lies behind the C handles, and the one place where exceptions become statuses.
#pragma once

#include <exception>

#include "common/fields.h"
#include "wharf/wharf.h"
#include "wharf/wharf_c.h"

struct wharf_options : wharf::Options {};
struct wharf_db : wharf::Database {};
struct wharf_cursor : wharf::Cursor {};
struct wharf_loader : wharf::BulkLoader {};

struct wharf_txn {
  wharf::Snapshot* reader = nullptr;
  wharf::Transaction* writer = nullptr;
  // At most one of these is set. Neither is in the body of an update, whose transaction is borrowed.
  std::optional<wharf::Snapshot> snapshot;
  std::optional<wharf::Transaction> transaction;
  std::vector<std::optional<std::string>> many;  // what wharf_get_many last gave
};

namespace wharf::c {

// Thrown to carry a callback's own status through the engine.
struct Stopped {
  wharf_status status;
};

// For use in a catch block. Keeps the message for wharf_error_message.
wharf_status status_of_current_exception() noexcept;

// `call` returns nothing, or whether it found what it looked for.
template <class Call>
wharf_status guarded(const Call& call) {
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Call>>) {
      call();
      return WHARF_OK;
    } else {
      return call() ? WHARF_OK : WHARF_ABSENT;
    }
  } catch (...) {
    if (!std::current_exception()) throw;  // a callback's thread is being cancelled, or is exiting
    return status_of_current_exception();
  }
}

inline Transaction& writer_of(wharf_txn* txn) {
  if (txn->writer == nullptr) throw Error(Errc::read_only, "a snapshot cannot write; begin a transaction");
  return *txn->writer;
}

inline Bytes from_c(wharf_bytes bytes) {
  return {static_cast<const char*>(bytes.data), bytes.size};
}

inline wharf_bytes to_c(Bytes bytes) {
  return {bytes.data(), bytes.size()};
}

inline Range range_of(const wharf_bytes* begin, const wharf_bytes* end) {
  Range range;
  if (begin != nullptr) range.begin = from_c(*begin);
  if (end != nullptr) range.end = from_c(*end);
  return range;
}

inline void deliver(Position position, wharf_position* out) {
  if (out != nullptr) *out = position;
}

inline void deliver(Point point, wharf_point* out) {
  if (out != nullptr) *out = {point.epoch, point.number};
}

// Flattens reports into calls of a wharf_field_visitor. A null visitor is not called.
struct Reporter {
  template <class Field>
  void operator()(const char* name, const Field& field) const {
    if (visit == nullptr) return;
    if constexpr (std::is_integral_v<Field>) {
      visit(context, name, field, nullptr);
    } else if constexpr (std::is_convertible_v<Field, Bytes>) {
      visit(context, name, field.size(), std::string(field).c_str());
    } else if constexpr (bindings::Optional<Field>) {
      if (field) (*this)(name, *field);
    } else if constexpr (std::ranges::range<Field>) {
      for (const auto& item : field) (*this)(name, item);
    } else {
      bindings::for_each_field(field, *this);
    }
  }

  wharf_field_visitor visit;
  void* context;
};

}  // namespace wharf::c
