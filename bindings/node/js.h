// The plumbing between Node-API and Wharf's C API: values, failures, functions and promises.
#pragma once

#include <node_api.h>

#include <array>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "wharf/wharf_c.h"

namespace wharf::node {

// In JavaScript, an Error whose `code` is the status's name, such as "WHARF_CONFLICT".
struct Failure : std::runtime_error {
  Failure(wharf_status of_status, const std::string& message)
      : std::runtime_error(message), status(of_status) {}
  wharf_status status;
};

struct TypeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Throws a failure. False for WHARF_ABSENT.
inline bool check(wharf_status status) {
  if (status > WHARF_OK) throw Failure(status, wharf_error_message());
  return status == WHARF_OK;
}

template <auto function>
struct Calls {
  void operator()(auto* object) const { function(object); }
};
template <class Object, auto free>
using Owned = std::unique_ptr<Object, Calls<free>>;

// A string's UTF-8, or a view of a Uint8Array that lasts until JavaScript next runs.
class Bytes {
 public:
  explicit Bytes(std::string text) : text_(std::move(text)) {}
  explicit Bytes(wharf_bytes view) : view_(view) {}

  operator wharf_bytes() const { return view_.value_or(wharf_bytes{text_.data(), text_.size()}); }
  std::string copy() && {
    return view_ ? std::string(static_cast<const char*>(view_->data), view_->size) : std::move(text_);
  }

 private:
  std::string text_;
  std::optional<wharf_bytes> view_;
};

// A bound of a range, as the C API takes it.
class Bound {
 public:
  explicit Bound(std::optional<Bytes> bytes) : bytes_(std::move(bytes)) {}
  const wharf_bytes* get() { return bytes_ ? &(view_ = *bytes_) : nullptr; }

 private:
  std::optional<Bytes> bytes_;
  wharf_bytes view_{};
};

// Only for the thread that runs this environment's JavaScript. `what` names a value in a TypeError.
struct Js {
  void must(napi_status status) const;
  // Calls a Node-API function whose last parameter is its result.
  template <class Result = napi_value, class Function, class... Arguments>
  Result get(Function function, Arguments... arguments) const {
    Result result{};
    must(function(env, arguments..., &result));
    return result;
  }

  napi_valuetype type_of(napi_value value) const { return get<napi_valuetype>(napi_typeof, value); }
  bool is_undefined(napi_value value) const { return type_of(value) == napi_undefined; }
  bool truth(napi_value value) const {
    return get<bool>(napi_get_value_bool, get(napi_coerce_to_bool, value));
  }
  uint64_t count(napi_value value) const { return get<int64_t>(napi_get_value_int64, value); }  // one of ours
  uint64_t unsigned_bigint(napi_value value, const char* what) const;
  int64_t signed_bigint(napi_value value, const char* what) const;
  std::string text(napi_value value, const char* what) const;
  std::string exact_text(napi_value value, const char* what) const;  // the inverse of `string`
  std::string name(napi_value value, const char* what) const;        // exact text that serves as a C string
  Bytes bytes(napi_value value, const char* what) const;
  Bytes key(napi_value value, const char* what = "a key") const;
  Bound bound(napi_value value) const;
  std::vector<napi_value> items(napi_value array) const;

  napi_value undefined() const { return get(napi_get_undefined); }
  napi_value boolean(bool value) const { return get(napi_get_boolean, value); }
  napi_value number(auto value) const { return get(napi_create_double, static_cast<double>(value)); }
  napi_value bigint(uint64_t value) const { return get(napi_create_bigint_uint64, value); }
  // Bytes that are not UTF-8 become U+DC80 to U+DCFF, as in Python, so no two texts give one string.
  napi_value string(std::string_view text) const;
  napi_value string(wharf_bytes text) const {
    return string(std::string_view(static_cast<const char*>(text.data), text.size));
  }
  napi_value string(const char* text) const { return string(std::string_view(text)); }
  napi_value buffer(wharf_bytes bytes) const;
  napi_value point(wharf_point point) const;
  napi_value array(const std::vector<napi_value>& items) const;
  napi_value object(std::initializer_list<std::pair<const char*, napi_value>> properties) const;
  napi_value error(const std::exception_ptr& failure) const;

  napi_env env;
};

// A call of a native function. Missing arguments are undefined.
struct Call : Js {
  napi_value operator[](size_t place) const { return arguments.at(place); }
  wharf_point point_at(size_t place) const {
    return {unsigned_bigint((*this)[place], "a point's epoch"),
            unsigned_bigint((*this)[place + 1], "a point's number")};
  }
  std::array<napi_value, 9> arguments{};
};

using Function = napi_value (*)(const Call&);  // null stands for undefined
void export_functions(const Js& js, napi_value exports,
                      std::initializer_list<std::pair<const char*, Function>>);

// Runs `work` on Node's pool of threads. What it returns then makes the promise's value, on this thread.
using Finish = std::function<napi_value(const Js&)>;
napi_value in_background(const Js& js, std::function<Finish()> work);
// The same in a new thread, for work that may wait long. `abandon` is called if the environment ends first, which then awaits it.
napi_value in_new_thread(const Js& js, std::function<Finish()> work, std::function<void()> abandon);

}  // namespace wharf::node
