# What the changes of 0.8.0 cost

Commit 1b0f8ae2 of 0.8.0 and commit 8c80fc18 of 0.7.3 ran `wharf-bench gateway` in turn, 0.7.3 first, three times each. **On one host they show no clear change.** Every answer was right, and the fixed rate held each time.
The machine was an idle 32-core AMD EPYC guest with 128 GiB, ext4, Linux 6.18 and GCC 12.2. Its host has other tenants, and the guest waited 0.15 to 0.74 s for the host's processors in each round of the two workloads.

```sh
scripts/setup
cmake -B build -G Ninja --log-level=WARNING -DCMAKE_CXX_FLAGS_RELWITHDEBINFO='-O2 -g1 -DNDEBUG'
cmake --build build --parallel 32 --target wharf-bench
# Each round:
sync
build/bin/wharf-bench gateway --dir data-f --gb 2 --seconds 20 --rate 25000 --faults --json
rm -rf data-f; sync
build/bin/wharf-bench gateway --dir data-s --gb 2 --seconds 8 --json
rm -rf data-s; sync
```

These are short bursts, each on a new file, with no warm-up. A cell gives the three runs in order, no run is left out, and times are in milliseconds.

| workload | figure | 0.8.0 | 0.7.3 |
|---|---|---|---|
| 25,000 commits/s with faults | p50 | 0.37; 0.41; 0.42 | 0.43; 0.35; 0.39 |
| | **p99** | **1.00; 1.15; 1.15** | 1.41; 0.96; 1.05 |
| | the floor's p99 | 0.37; 0.38; 0.41 | 0.41; 0.34; 0.41 |
| | p99.9 | 3.0; 3.7; 2.4 | 6.2; 2.9; 2.9 |
| | longest wait | 12; 12; 12 | 20; 10; 13 |
| | CPU a commit, µs | 150; 157; 159 | 162; 144; 153 |
| saturated | **commits/s** | **101,407; 97,486; 86,029** | 92,679; 99,842; 91,938 |
| | p99 | 0.89; 1.00; 1.34 | 1.02; 0.92; 1.03 |
| | p99.9 | 1.4; 1.6; 2.0 | 1.8; 1.5; 1.8 |
| | longest wait | 11; 8.1; 9.6 | 12; 8.8; 9.0 |
| | CPU a commit, µs | 100; 101; 115 | 108; 98; 109 |

With faults, the median p99 of 0.8.0 was 9% longer. Saturated, its median rate was 5% higher. Both medians lie inside the range of 0.7.3.
On both figures 0.8.0 was better in the first pair and worse in the other two, and its last saturated run was the slowest of the six. Three runs cannot rule out a cost of about a tenth.

Standbys, a quorum and larger files were not timed.
