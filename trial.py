# Usage: trial.py BIN DIR GB PART...
import json, os, re, shutil, signal, statistics as st, subprocess as sp, sys, time
os.environ["PATH"] = os.path.abspath(sys.argv[1]) + ":" + os.environ["PATH"]
os.makedirs(sys.argv[2], exist_ok=True); os.chdir(sys.argv[2])
GB = sys.argv[3]; DB = "g/gateway.db"; SHM = f"/dev/shm/wharf-trial-{os.getpid()}"
RATE = os.environ.get("RATE", "25000")
def say(*a): print(*a, flush=True)
def sh(c, **env):
    t = time.time(); sp.run(c, shell=True, check=True, capture_output=True, env={**os.environ, **env}); return time.time() - t
def bench(args, each=lambda s: None, **env):
    p = sp.Popen(f"exec timeout 110 wharf-bench gateway --dir g --gb {GB} --report-seconds 5 --json {args}", shell=True, text=True, stdout=open("out", "w"), stderr=sp.PIPE, env={**os.environ, **env})
    rows = {}; line = ""
    for line in p.stderr:
        if m := re.match(r" *(\d+) s +(\d+) commits/s +p99 +([\d.]+) ms +log +([\d.]+)", line):
            rows[int(m[1])] = tuple(map(float, m.groups()[1:])); each(int(m[1]))
    if p.wait(): say("FAILED", args, line[:200])
    return rows, open("out").read()
def pick(text, *keys): return " ".join(k + "=" + ",".join(f"{float(x):.4g}" for x in re.findall('"' + k + r'": ?([\d.e-]+)', text)) for k in keys)
def p99(rows, seconds):
    v = sorted(rows[s][1] for s in seconds if s in rows)
    return f"{st.median(v):.2f}({v[0]:.2f}-{v[-1]:.2f})" if v else "-"
def restore():
    bench("--seconds 0.2 --rate 1000 --processes 4"); sh(f"wharf archive base {DB} arc; wharf archive forget {DB}")
    mb = os.path.getsize(DB) // 10**6; got = {}
    kinds = "dd - L F G N B W LFN LFB LFP".split()
    for r in range(3):
        for k in kinds[::-1] if r == 1 else kinds:
            sh("rm -f r.db; sync -f .")
            for d, _, fs in os.walk("arc"):
                for f in fs:
                    with open(f"{d}/{f}") as o: os.posix_fadvise(o.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            got.setdefault(k, []).append(int(mb / sh(f"dd if=/dev/zero of=r.db bs=1M count={mb * 10**6 >> 20} conv=fsync" if k == "dd" else "wharf restore r.db --archive arc", TRIAL=k)))
        sh("rm -f z"); got.setdefault("direct", []).append(int(mb / sh(f"dd if=/dev/zero of=z bs=1M count={mb * 10**6 >> 20} oflag=direct conv=fsync")))
    sh("wharf check r.db --rate 0; rm -rf r.db z arc")
    say("restore", mb, *(k + ":" + ",".join(map(str, v)) for k, v in got.items()))
def archive():
    a = []
    def each(s):
        if s == 12: a.append(sp.Popen(["wharf-relay", DB, "--archive", SHM], stderr=sp.DEVNULL))
        if s >= 46 and s % 8 in (6, 1): a[0].send_signal(signal.SIGSTOP if s % 8 == 6 else signal.SIGCONT)
    rows, text = bench(f"--seconds 70 --rate {RATE} --faults", each)
    a[0].kill(); a[0].wait(); sh(f"wharf archive forget {DB}")
    say("archive none", p99(rows, range(4, 13)), *(f"{s}s:{p99(rows, range(s, s + 8))}/{rows[s + 7][2]:.0f}" for s in range(15, 46, 8)))
    say(" stopped", *(p99(rows, range(s, s + 3)) for s in (47, 55, 63)), "on", *(p99(rows, range(s, s + 4)) for s in (51, 59, 67)))
def quorum():
    rates = [2_000_000, 0, 50_000_000]; file = SHM + "-patrol"
    def each(s):
        open(file + "~", "w").write(str(rates[(s - 12) // 2 % 3] if s >= 12 else rates[0])); os.rename(file + "~", file)
    rows, text = bench(f"--rate {RATE} --pause 0.5 --situation standbys@30:quorum,faults", each, TRIAL_PATROL=file); os.remove(file)
    say("quorum", pick(text, "p50_ms", "p99_ms"), "first", p99(rows, range(2, 13)))
    for i, r in enumerate(rates): say(" patrol", r // 10**6, *(p99(rows, [t + 2 * i for t in (13, 14, 19, 20, 25, 26)]) for s in [0]))
def saturated():
    for env in {}, {"TRIAL_STANDBYS": SHM}:
        rows, text = bench("--pause 0.5 --situation standbys@7:quorum", **env)
        say("saturated", "apart" if env else "shared", *(f"{r[0] / 1000:.0f}" for r in rows.values()))
def copies():
    for env in {}, {"TRIAL": "G"}, {"TRIAL_STANDBYS": SHM}:
        rows, text = bench(f"--rate {RATE} --pause 2 --situation standbys-join@0", **env)
        say("copies", *env, pick(text, "catch_up_seconds", "main_file_mb"), *(f"{r[1]:.1f}" for r in rows.values()))
for part in sys.argv[4:]:
    t = time.time()
    try: globals()[part]()
    except Exception as e: say(part, "FAILED", repr(e)[:150], getattr(e, "stderr", ""))
    shutil.rmtree(SHM, ignore_errors=True); say(f"[{time.time() - t:.0f}s]")
