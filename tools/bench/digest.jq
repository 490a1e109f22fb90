# Shortens the JSON of one wharf-bench run to a line. Values that belong together are joined by slashes.

def short: if type == "number" and . >= 100 then round
           elif type == "number" and . >= 1 then (. * 100 | round) / 100
           else . end;
def values_of(list): [list | short | tostring] | join("/");
def pairs: [paths(type != "object" and type != "array") as $path
            | "\($path | join("."))=\(getpath($path) | short)"] | join(" ");

def gateway:
  ["commits/s=" + values_of(.commits_per_s),
   "ms=" + values_of(.p50_ms, .p99_ms, .p999_ms, .max_ms),
   "sync=" + values_of(.mean_flush_ms, .longest_unpaused_sync_ms),
   "holds=" + values_of(.rate_holds),
   "sustained=" + values_of(.sustained),
   "arrivals=" + values_of(.offered, .dropped, .left_out, .unserved),
   "retries=" + values_of(.retries, .refusals),
   "shares=" + values_of(.fewest_commits, .most_commits),
   "batch=" + values_of(.commits_per_flush),
   "resets=" + values_of(.log_resets),
   "takeovers=" + values_of(.commit_takeovers, .flush_takeovers, .checkpoint_takeovers),
   "mb=" + values_of(.log_peak_mb, .side_peak_mb, .side_end_mb),
   "backlog=" + values_of(.backlog_middle_mb, .backlog_end_mb),
   "cpu=" + values_of(.cpu_us_per_commit),
   "device=" + values_of(.device_bytes_per_commit, .device_reads),
   "memory=" + values_of(.worker_private_mb, .worker_page_tables_mb),
   "reopen=" + values_of(.reopen_ms),
   (.situation // empty | del(.name) | pairs),
   (.bystanders // empty | "bystanders=" + values_of(.commits_per_s, .p50_ms, .p99_ms, .p999_ms, .max_ms)),
   ({failure, correct} | del(.failure | nulls) | pairs)]
  | join(" ");

if .benchmark == "gateway" then gateway else del(.benchmark, .engine, .gb) | pairs end
