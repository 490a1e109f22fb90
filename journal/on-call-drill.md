# A blind drill: finding the cause and the process

**The question.** Can someone who wrote none of Wharf find what is wrong with a service, and whose doing it is, from the commands, Prometheus and the user's pages alone?

**The method.** A Python version of the gateway ran at about 2,500 commits a second on commit 94baca68. Its 48 workers were in six containers, each with its own user, PID and UTS namespaces. All ran one program, labelled only with their role.
A script drew eight rounds in secret: the six faults, one of them again, and a round with no fault. It also drew the culprits and the hot key. Prometheus 2.42 scraped every 5 s, with the alerts of the monitoring page.
Each answer was written down before any draw was looked at. The tester wrote the script, and so knew which kinds of fault there were.

| round | what was drawn | what the doctor said | the answer |
|---|---|---|---|
| 1 | nothing | no trouble | right |
| 2 | a forgotten snapshot | `old_snapshot` with the process, once its two minutes had passed. `top` had that process in its first row at 44 s | right |
| 3 | transactions of 96 MiB | `large_transaction`, with the process | right |
| 4 | three workers on one key | `hot_key`, with the key and one writer. `top` showed all three | right |
| 5 | a stuck exclusive holder | `exclusive_holder`, with the process. The `busy` errors named it too | right |
| 6 | a disk that failed for 0.1 s in every 8 | `failing_disk` and `background_error` | right |
| 7 | a body of 2 s | `slow_body`, with the process | right |
| 8 | another stuck holder | `exclusive_holder`. Killing the process that it named brought the rate back | right |

In rounds 3 to 7 the doctor was right at the first look, about 25 s after the fault began. Round 8 was first looked at after a minute. Afterwards `wharf check` passed.

## What misled

| find | cure |
|---|---|
| The suggested alert on `wharf_trouble` for 10 minutes would not fire for a hot key. The writer that it names changed between scrapes, so 11 samples fell into three series | The alerts use `max by (instance, cause)`, which gives one unbroken series on the same samples |
| For a failing disk, the doctor's "who" is a bystander, and only the page said so | Its advice says so too |
| A failed sync was also recorded as `upkeep.files`, for which the page said that someone had moved or deleted a file | The page says to look for a `disk` error first |

A few syncs of the main file failed up to 40 s after the disk was mended. Linux reports a failed write to each descriptor at its next sync, which would explain that, but we did not confirm it.

## Not tried

Two faults at once, except that a trouble stays listed for a minute into the next round; a real container runtime; running the commands inside a container; the alert on node_exporter's file.
