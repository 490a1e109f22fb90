#include "python/operations.h"

#include <fcntl.h>

#include <algorithm>
#include <cmath>

#include "python/reports.h"

namespace wharf::python {
namespace {

// It also lets Ctrl-C end work that has no handle, and so no Options::interrupted.
OnProgress progress_of(PyObject* callback) {
  return [callback](const Progress& progress) {
    if (Released::signalled()) throw Raised{};
    if (callback == Py_None) return;
    with_gil([&] {
      call_back(callback, {to_str(progress.phase).get(), to_int(progress.done_bytes).get(),
                           to_int(progress.total_bytes).get()});
    });
  };
}

Pace pace_of(PyObject* bytes_per_second, PyObject* progress, const Pace& usual = {}) {
  return {bytes_per_second == Py_None ? usual.bytes_per_second : number_of(bytes_per_second),
          progress_of(progress)};
}

// The method of that name if `object` is a file, else null.
Ref file_method(PyObject* object, const char* name) {
  return PyObject_HasAttrString(object, name) != 0 ? own(PyObject_GetAttrString(object, name)) : Ref();
}

[[noreturn]] void fail_would_block() {
  PyErr_SetString(PyExc_BlockingIOError,
                  "the file is not ready, and a backup cannot be resumed; make it blocking");
  throw Raised{};
}

// To a raw file, and so to any wrapper of a non-blocking one, a write that returns None took nothing.
bool none_means_nothing_written(PyObject* file) {
  const Ref raw = own(PyObject_GetAttrString(own(PyImport_ImportModule("io")).get(), "RawIOBase"));
  const int is_raw = PyObject_IsInstance(file, raw.get());
  if (is_raw < 0) throw Raised{};
  const int descriptor = PyObject_AsFileDescriptor(file);
  if (descriptor < 0 && PyErr_ExceptionMatches(PyExc_Exception) == 0) throw Raised{};
  PyErr_Clear();  // it need not have one
  const int flags = fcntl(descriptor, F_GETFL);
  return is_raw != 0 || (flags >= 0 && (flags & O_NONBLOCK) != 0);
}

// An unbuffered file may take only some of the bytes, and says how many. Others need not say.
WriteBytes writer_of(PyObject* file, PyObject* write) {
  return [write, none_is_refusal = none_means_nothing_written(file)](Bytes bytes) {
    with_gil([&] {
      while (!bytes.empty()) {
        const Ref count = call_back(write, {to_bytes(bytes).get()});
        const bool counted = PyIndex_Check(count.get()) != 0 && count.get() != Py_True;
        const size_t taken = counted ? number_of(own(PyNumber_Index(count.get())).get()) : bytes.size();
        if (taken == 0 || (count.get() == Py_None && none_is_refusal)) fail_would_block();
        bytes.remove_prefix(std::min(taken, bytes.size()));
      }
    });
  };
}

ReadBytes reader_of(PyObject* read) {
  return [read](std::span<char> buffer) {
    size_t size = 0;
    with_gil([&] {
      const Ref chunk = call_back(read, {to_int(buffer.size()).get()});
      if (chunk.get() == Py_None) fail_would_block();
      const BytesArgument held(chunk.get());
      const Bytes bytes = held;
      if (bytes.size() > buffer.size())
        throw Error(Errc::invalid_argument, "read gave more than was asked for");
      size = bytes.copy(buffer.data(), buffer.size());
    });
    return size;
  };
}

std::vector<std::filesystem::path> paths_of(PyObject* sources) {
  if (!PyList_Check(sources)) return {path_of(sources)};
  const Ref items = own(PySequence_Tuple(sources));
  std::vector<std::filesystem::path> paths;
  for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(items.get()); ++i) {
    paths.push_back(path_of(PyTuple_GET_ITEM(items.get(), i)));
  }
  return paths;
}

Ref describe(PyObject& /*module*/, const Arguments& arguments) {
  const std::filesystem::path path = path_of(arguments.match({"source"})[0]);
  return to_python(without_gil([&] { return describe_backup(path); }));
}

Ref verify(PyObject& /*module*/, const Arguments& arguments) {
  const auto [source, progress] = arguments.match({"source", "progress"}, 1);
  const OnProgress on_progress = progress_of(progress);
  if (const Ref read = file_method(source, "read")) {
    const ReadBytes input = reader_of(read.get());
    return to_python(without_gil([&] { return verify_backup(input, on_progress); }));
  }
  const std::vector<std::filesystem::path> files = paths_of(source);
  return to_python(without_gil([&] { return verify_backups(files, on_progress); }));
}

Ref restore_files(PyObject& /*module*/, const Arguments& arguments) {
  const auto [sources, target, replace, progress, keep_rights] =
      arguments.match({"sources", "target", "replace", "progress", "keep_rights"}, 2);
  const std::filesystem::path path = path_of(target);
  const RestoreOptions options{is_true(replace), progress_of(progress), is_true(keep_rights)};
  const auto run = [&](const auto& input) {
    return to_python(without_gil([&] { return restore(input, path, options); }));
  };
  const Ref read = file_method(sources, "read");
  return read ? run(reader_of(read.get())) : run(paths_of(sources));
}

Ref salvage_file(PyObject& /*module*/, const Arguments& arguments) {
  const auto [source, target, progress] = arguments.match({"source", "target", "progress"}, 2);
  const std::filesystem::path from = path_of(source);
  const std::filesystem::path to = path_of(target);
  const OnProgress on_progress = progress_of(progress);
  return to_python(without_gil([&] { return salvage(from, to, on_progress); }));
}

}  // namespace

Ref to_tuple(const Change& change) {
  const char* kind = change.kind == Change::Kind::certain ? "certain" : "possible";
  return own(Py_BuildValue("zk", change ? kind : nullptr, change.position));
}

Range watched_range(PyObject* begin, PyObject* end, PyObject* prefix, PyObject* key) {
  Range keys = range_of(begin, end, prefix);
  if (key == Py_None) return keys;
  if (!keys.begin.empty() || keys.end) throw Error(Errc::invalid_argument, "give a key or a range, not both");
  keys.begin = BytesArgument(key);
  keys.end = keys.begin + '\0';
  return keys;
}

std::chrono::nanoseconds duration_of(PyObject* seconds, std::chrono::nanoseconds usual) {
  if (seconds == Py_None) return usual;
  const double nanoseconds = PyFloat_AsDouble(seconds) * 1e9;
  check_raised();
  if (std::isnan(nanoseconds))
    throw Error(Errc::invalid_argument, "a time to wait is NaN; give seconds, or None");
  return nanoseconds < 0x1p63 ? bindings::to_duration(static_cast<uint64_t>(std::max(nanoseconds, 0.0)))
                              : no_timeout;
}

Ref back_up(DatabaseObject& self, const Arguments& arguments) {
  const auto [target, since, database_id, bytes_per_second, progress, with_feed, allow_damage] =
      arguments.match(
          {"target", "since", "database_id", "bytes_per_second", "progress", "with_feed", "allow_damage"}, 1);
  const BackupOptions options{since == Py_None ? 0 : number_of(since), pace_of(bytes_per_second, progress),
                              database_id == Py_None ? 0 : number_of(database_id), is_true(with_feed),
                              is_true(allow_damage)};
  const auto run = [&](const auto& output) {
    return to_python(waiting(self, [&](Database& database) { return backup(database, output, options); }));
  };
  const Ref write = file_method(target, "write");
  return write ? run(writer_of(target, write.get())) : run(path_of(target));
}

Ref check_database(DatabaseObject& self, const Arguments& arguments) {
  const auto [bytes_per_second, progress] = arguments.match({"bytes_per_second", "progress"}, 0);
  const Pace pace = pace_of(bytes_per_second, progress);
  return to_python(waiting(self, [&](Database& database) { return check(database, pace); }));
}

Ref diagnose_database(DatabaseObject& self) {
  return to_python(waiting(self, [](Database& database) { return diagnose(database); }));
}

Ref measure_tables(DatabaseObject& self, const Arguments& arguments) {
  const auto [exact] = arguments.match({"exact"}, 0);
  const Counting counting = is_true(exact) ? Counting::exact : Counting::sampled;
  return to_python(waiting(self, [&](Database& database) { return table_sizes(database, counting); }));
}

Ref compact_database(DatabaseObject& self, const Arguments& arguments) {
  const auto [snapshot_wait, keep_length, bytes_per_second, progress] =
      arguments.match({"snapshot_wait", "keep_length", "bytes_per_second", "progress"}, 0);
  const CompactOptions usual;
  const CompactOptions options{duration_of(snapshot_wait, usual.snapshot_wait), !is_true(keep_length),
                               pace_of(bytes_per_second, progress, usual.pace)};
  return to_python(waiting(self, [&](Database& database) { return compact(database, options); }));
}

Ref await_commit(DatabaseObject& self, const Arguments& arguments) {
  const auto [after, timeout] = arguments.match({"after", "timeout"}, 1);
  const Position position = number_of(after);
  const auto longest = duration_of(timeout, no_timeout);
  return to_tuple(
      waiting(self, [&](Database& database) { return wait_for_commit(database, position, longest); }));
}

Ref await_change(DatabaseObject& self, const Arguments& arguments) {
  const auto [table_object, after, begin, end, prefix, key, timeout] =
      arguments.match({"table", "after", "begin", "end", "prefix", "key", "timeout"}, 2);
  const Table table = table_of(table_object);
  const Position position = number_of(after);
  const auto longest = duration_of(timeout, no_timeout);
  const Range keys = watched_range(begin, end, prefix, key);
  return to_tuple(waiting(
      self, [&](Database& database) { return wait_for_change(database, table, keys, position, longest); }));
}

void add_file_operations(PyObject* module) {
  static PyMethodDef functions[] = {
      method<describe>("describe_backup", "What a backup file holds, without reading all of it."),
      method<verify>("verify_backup", "Check a backup, or a list of them, as restore would."),
      method<restore_files>("restore", "Make the target what a full backup and its increments hold."),
      method<salvage_file>("salvage", "Copy every readable row of a damaged database to a new one."),
      {}};
  if (PyModule_AddFunctions(module, functions) != 0) throw Raised{};
}

}  // namespace wharf::python
