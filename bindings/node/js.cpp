#include "node/js.h"

#include <algorithm>
#include <bit>
#include <cctype>
#include <thread>

#include "common/utf8.h"

namespace wharf::node {
namespace {

constexpr char16_t escaped_zero = 0xDC00;  // a byte that is not UTF-8 is shown as this plus its value
constexpr std::string_view replacement_character = "\xEF\xBF\xBD";

// Zero if `bytes` start with no character.
size_t character_bytes(std::string_view bytes) {
  const size_t count = std::max(1, std::countl_one(static_cast<uint8_t>(bytes[0])));
  return is_utf8(bytes.substr(0, count)) ? count : 0;
}

std::u16string units_of(const Js& js, napi_value string) {
  std::u16string units(js.get<size_t>(napi_get_value_string_utf16, string, nullptr, 0), u'\0');
  js.get<size_t>(napi_get_value_string_utf16, string, units.data(), units.size() + 1);
  return units;
}

[[noreturn]] void fail_half_pair(const char* what) {
  throw TypeError(std::string(what) + " has half of a surrogate pair, which UTF-8 cannot hold");
}

struct Work {
  std::function<Finish()> run;
  napi_deferred promise = nullptr;
  napi_async_work handle = nullptr;
  Finish finish;
  std::exception_ptr failure;
};

void run_work(napi_env /*env*/, void* data) {
  Work& work = *static_cast<Work*>(data);
  try {
    work.finish = work.run();
  } catch (const std::exception&) {
    work.failure = std::current_exception();
  }
}

// If not even an Error can be made, the environment is ending, and nobody is left to tell.
void settle(napi_env env, const Work* work) {
  const Js js{env};
  try {
    if (work->failure) std::rethrow_exception(work->failure);
    napi_resolve_deferred(env, work->promise, work->finish ? work->finish(js) : js.undefined());
  } catch (const std::exception&) {
    if (napi_value error = js.error(std::current_exception()))
      napi_reject_deferred(env, work->promise, error);
  }
}

void finish_work(napi_env env, napi_status /*status*/, void* data) {
  const std::unique_ptr<Work> work(static_cast<Work*>(data));
  napi_delete_async_work(env, work->handle);
  settle(env, work.get());
}

struct ThreadWork {
  Work work;
  std::function<void()> abandon;  // empty once it is settled
  std::jthread thread;
};

// With no environment, the work has been freed already.
void settle_thread(napi_env env, napi_value /*function*/, void* context, void* /*data*/) {
  if (env == nullptr) return;
  ThreadWork& self = *static_cast<ThreadWork*>(context);
  self.abandon = nullptr;
  settle(env, &self.work);
}

void end_thread(napi_env /*env*/, void* data, void* /*hint*/) {
  const std::unique_ptr<ThreadWork> self(static_cast<ThreadWork*>(data));
  if (self->abandon) self->abandon();
}

napi_value enter(napi_env env, napi_callback_info info) {
  Call call{{env}};
  try {
    size_t count = call.arguments.size();
    void* function = nullptr;
    call.must(napi_get_cb_info(env, info, &count, call.arguments.data(), nullptr, &function));
    return reinterpret_cast<Function>(function)(call);
  } catch (const std::exception&) {
    if (napi_value error = call.error(std::current_exception())) napi_throw(env, error);
    return nullptr;
  }
}

template <class Number>
Number exact_bigint(const Js& js, auto convert, napi_value value, const char* what) {
  Number number = 0;
  bool is_exact = false;
  if (convert(js.env, value, &number, &is_exact) != napi_ok || !is_exact)
    throw TypeError(std::string(what) + " must be a bigint that fits in 64 bits");
  return number;
}

std::string code_of(wharf_status status) {
  std::string code = std::string("wharf_") + wharf_status_name(status);
  std::ranges::transform(code, code.begin(), [](unsigned char letter) { return std::toupper(letter); });
  return code;
}

}  // namespace

void Js::must(napi_status status) const {
  if (status == napi_ok) return;
  const napi_extended_error_info* info = nullptr;
  napi_get_last_error_info(env, &info);
  throw std::runtime_error(info->error_message != nullptr ? info->error_message
                                                          : "a call of Node-API failed");
}

uint64_t Js::unsigned_bigint(napi_value value, const char* what) const {
  return exact_bigint<uint64_t>(*this, napi_get_value_bigint_uint64, value, what);
}

int64_t Js::signed_bigint(napi_value value, const char* what) const {
  return exact_bigint<int64_t>(*this, napi_get_value_bigint_int64, value, what);
}

std::string Js::text(napi_value value, const char* what) const {
  size_t size = 0;
  if (napi_get_value_string_utf8(env, value, nullptr, 0, &size) != napi_ok)
    throw TypeError(std::string(what) + " must be a string");
  std::string text(size, '\0');
  get<size_t>(napi_get_value_string_utf8, value, text.data(), size + 1);
  return text;
}

// Node's own conversion gives each lone surrogate as the replacement character.
std::string Js::exact_text(napi_value value, const char* what) const {
  std::string rough = text(value, what);
  if (rough.find(replacement_character) == std::string::npos) return rough;
  const std::u16string units = units_of(*this, value);
  std::string exact;
  for (size_t at = 0, unit = 0, count = 0; at < rough.size(); at += count, unit += count == 4 ? 2 : 1) {
    count = character_bytes(std::string_view(rough).substr(at));
    units.at(unit) >> 8 == escaped_zero >> 8 ? exact.append(1, static_cast<char>(units[unit]))
                                             : exact.append(rough, at, count);
  }
  if (units_of(*this, string(exact)) != units) fail_half_pair(what);
  return exact;
}

std::string Js::name(napi_value value, const char* what) const {
  std::string name = exact_text(value, what);
  if (name.find('\0') != std::string::npos) throw TypeError(std::string(what) + " must not hold a zero byte");
  return name;
}

Bytes Js::bytes(napi_value value, const char* what) const {
  if (type_of(value) == napi_string) return Bytes(text(value, what));
  napi_typedarray_type type{};
  size_t size = 0;
  void* data = nullptr;
  if (napi_get_typedarray_info(env, value, &type, &size, &data, nullptr, nullptr) != napi_ok ||
      type != napi_uint8_array)
    throw TypeError(std::string(what) + " must be a string, a Buffer or a Uint8Array");
  return size == 0 ? Bytes(std::string()) : Bytes(wharf_bytes{data, size});
}

// Keys that differ only in half of a surrogate pair would be one key.
Bytes Js::key(napi_value value, const char* what) const {
  if (type_of(value) != napi_string) return bytes(value, what);
  std::string rough = text(value, what);
  if (rough.find(replacement_character) != std::string::npos &&
      units_of(*this, string(rough)) != units_of(*this, value))
    fail_half_pair(what);
  return Bytes(std::move(rough));
}

Bound Js::bound(napi_value value) const {
  return Bound(is_undefined(value) ? std::nullopt : std::optional(key(value, "a bound")));
}

std::vector<napi_value> Js::items(napi_value array) const {
  std::vector<napi_value> items(get<uint32_t>(napi_get_array_length, array));
  for (uint32_t place = 0; place < items.size(); ++place) items[place] = get(napi_get_element, array, place);
  return items;
}

napi_value Js::string(std::string_view text) const {
  if (is_utf8(text)) return get(napi_create_string_utf8, text.empty() ? "" : text.data(), text.size());
  std::u16string units;
  size_t start = 0;
  for (size_t at = 0; at < text.size();) {
    const size_t count = character_bytes(text.substr(at));
    at += count;
    if (count != 0) continue;
    if (at != start) units += units_of(*this, string(text.substr(start, at - start)));
    units += static_cast<char16_t>(escaped_zero + static_cast<uint8_t>(text[at]));
    start = ++at;
  }
  units += units_of(*this, string(text.substr(start)));
  return get(napi_create_string_utf16, units.data(), units.size());
}

napi_value Js::buffer(wharf_bytes bytes) const {
  return get(napi_create_buffer_copy, bytes.size, bytes.size == 0 ? "" : bytes.data, nullptr);
}

napi_value Js::point(wharf_point point) const {
  return object({{"epoch", bigint(point.epoch)}, {"number", bigint(point.number)}});
}

napi_value Js::array(const std::vector<napi_value>& items) const {
  napi_value array = get(napi_create_array_with_length, items.size());
  for (uint32_t place = 0; place < items.size(); ++place)
    must(napi_set_element(env, array, place, items[place]));
  return array;
}

napi_value Js::object(std::initializer_list<std::pair<const char*, napi_value>> properties) const {
  napi_value object = get(napi_create_object);
  for (const auto& [name, value] : properties) must(napi_set_named_property(env, object, name, value));
  return object;
}

// Null if JavaScript can no longer run.
napi_value Js::error(const std::exception_ptr& failure) const try {
  if (get<bool>(napi_is_exception_pending)) return get(napi_get_and_clear_last_exception);
  try {
    std::rethrow_exception(failure);
  } catch (const Failure& error) {
    return get(napi_create_error, string(code_of(error.status)), string(error.what()));
  } catch (const TypeError& error) {
    return get(napi_create_type_error, string("ERR_INVALID_ARG_TYPE"), string(error.what()));
  } catch (const std::exception& error) {
    return get(napi_create_error, nullptr, string(error.what()));
  }
} catch (const std::exception&) {
  return nullptr;
}

void export_functions(const Js& js, napi_value exports,
                      std::initializer_list<std::pair<const char*, Function>> functions) {
  for (const auto& [name, function] : functions) {
    napi_value value =
        js.get(napi_create_function, name, NAPI_AUTO_LENGTH, enter, reinterpret_cast<void*>(function));
    js.must(napi_set_named_property(js.env, exports, name, value));
  }
}

napi_value in_background(const Js& js, std::function<Finish()> run) {
  auto work = std::make_unique<Work>();
  work->run = std::move(run);
  napi_value promise = js.get(napi_create_promise, &work->promise);
  work->handle = js.get<napi_async_work>(napi_create_async_work, nullptr, js.string("wharf"), run_work,
                                         finish_work, work.get());
  js.must(napi_queue_async_work(js.env, work->handle));
  std::ignore = work.release();
  return promise;
}

napi_value in_new_thread(const Js& js, std::function<Finish()> run, std::function<void()> abandon) {
  auto made = std::make_unique<ThreadWork>(ThreadWork{{std::move(run)}, std::move(abandon)});
  napi_value promise = js.get(napi_create_promise, &made->work.promise);
  auto* const report =
      js.get<napi_threadsafe_function>(napi_create_threadsafe_function, nullptr, nullptr, js.string("wharf"),
                                       0, 1, made.get(), end_thread, made.get(), settle_thread);
  ThreadWork* const self = made.release();
  try {
    self->thread = std::jthread([work = &self->work, report] {
      run_work(nullptr, work);
      if (napi_call_threadsafe_function(report, nullptr, napi_tsfn_nonblocking) == napi_ok)
        napi_release_threadsafe_function(report, napi_tsfn_release);
    });
  } catch (const std::exception&) {
    napi_release_threadsafe_function(report, napi_tsfn_release);
    throw;
  }
  return promise;
}

}  // namespace wharf::node
