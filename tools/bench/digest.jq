# Shortens the JSON of one wharf-bench run to a line, and one more for each situation and step. Values that
# belong together are joined by slashes; docs/benchmarks.md has the key.

def short: if type == "number" and . >= 100 then round
           elif type == "number" and . >= 1 then (. * 100 | round) / 100
           elif type == "string" then gsub("\\s+"; " ")
           else . end;
def values_of(list): [list | short | tostring] | join("/");
def pairs: [paths(type != "object" and type != "array") as $path
            | "\($path | join("."))=\(getpath($path) | short)"] | join(" ");
def waits: values_of(.p50_ms, .p99_ms, .p999_ms, .max_ms);
def sizes: "resets=\(.log_resets) mb=" + values_of(.log_peak_mb, .side_peak_mb, .side_end_mb);

def step:
  [.step] + [("before", "at_fault", "at_waking", "meanwhile") as $name | .[$name] // empty
             | "\($name)=" + values_of(.gap_ms, .longest_sync_ms)]
  + [(.meanwhile | sizes), (.victim_commits_after_waking // empty | "then_committed=\(.)")]
  | join(" ");

def period($name):
  .[$name] // empty
  | "\($name) \(.seconds | short) s: commits/s=\(values_of(.commits_per_s, .offered_per_s)) ms=\(waits)"
    + " sync=\(.longest_sync_ms | short) \(sizes)";

def situation:
  "  \(.name)\(if .steps or .argument == "" then "" else " " + .argument end): "
  + (del(.name, .argument, .steps, .before, .during, .after, .all_writers) | pairs),
  ((.steps[]? | step), period("before", "during", "after"),
   (select(.all_writers.offered_per_s != .during.offered_per_s) | .all_writers
    | "all writers: commits/s=\(.commits_per_s | short) ms=\(waits)")
   | "    " + .);

def gateway:
  (["commits/s=" + values_of(.commits_per_s),
    "ms=" + waits,
    "sync=" + values_of(.mean_flush_ms, .longest_unpaused_sync_ms),
    "holds=" + values_of(.rate_holds),
    "sustained=" + values_of(.sustained),
    "arrivals=" + values_of(.offered, .dropped, .left_out, .unserved),
    "retries=" + values_of(.retries, .refusals),
    "shares=" + values_of(.fewest_commits, .most_commits),
    "batch=" + values_of(.commits_per_flush),
    "takeovers=" + values_of(.commit_takeovers, .flush_takeovers, .checkpoint_takeovers),
    sizes,
    "backlog=" + values_of(.backlog_middle_mb, .backlog_end_mb),
    "cpu=" + values_of(.cpu_us_per_commit),
    "device=" + values_of(.device_bytes_per_commit, .device_reads),
    "memory=" + values_of(.worker_private_mb, .worker_page_tables_mb, .memory_used_mb // empty),
    "reopen=" + values_of(.reopen_ms),
    "seconds=" + values_of(.seconds, .check_seconds),
    (.burst_because // [] | select(length > 0) | "burst=(\(join(", ")))"),
    "correct=\(.correct)"]
   | join(" ")),
  (.situations[]? | situation);

(if .benchmark == "gateway" and .offered then gateway else del(.benchmark, .engine, .gb, .failure) | pairs end),
(.failure // empty | "FAILED: \(short)")
