# A transaction that starts cold

**The problem.** On two cores the main job allows 80 µs of processor a commit, and at S=40 one takes 75 to 81. The aim was 50. **It is missed.**

**What was chosen.** A writer's page cache moves into huge pages once it is in steady use, and the build puts the functions that commits run side by side.
On an Intel guest the two take 9% off a committing thread's time.

## Why it is cold

On two cores of an Intel guest, at S=8 on tmpfs, a commit took 54 µs among 48 processes, and 24 among eight that deferred theirs and so seldom switched.
The kernel's switches and wakes are 11 of that gap. It keeps the TLB's entries of only six processes for each core, so every transaction starts with none. By a trace of one commit in Valgrind, it touches
up to 190 pages of code, about 50 of the heap and 24 of the shared memory.

A small program had 24 processes take turns on one core, and follow 100 pointers in each turn. These are cycles for each pointer, in two runs.

| | one after another | all asked for first |
|---|--:|--:|
| each in a small page of its own | 314; 294 | 69; 51 |
| the same addresses in huge pages | 150; 110 | 33; 25 |
| all within eight pages | 81; 53 | 14; 11 |

## How it was measured

Whole runs on that guest differed by 15%, and two that shared the cores at once by 5%. So 48 processes of up to four builds shared one database and two cores, and each timed its own committing thread.
Two copies of one build then agreed within 0.3% to 2%. Each build is a file of its own, so code is somewhat colder than when all run one program. The transactions were the gateway's, saturated, with no report.

| µs a commit, at S=8 | without | with | |
|---|---|---|---|
| the cache's frames and tables in huge pages | 62.8; 63.3; 68.4 | 59.8; 59.8; 65.8 | kept |
| and then the hot functions side by side | 59.8; 59.8; 65.8 | 56.8; 57.0; 62.7 | kept |
| ask at the start for the last transaction's frames, their places and their buckets | 57.0; 61.5 | 56.5; 61.3 | too little, [again](cpu-budget.md#until-a-transaction-is-ordered) |
| link-time optimization, with `-fno-plt` | 65.8; 61.9 | 68.1; 64.4 | worse. I take it that more inlining makes more cold code |
| at S=19, after the first two: the whole heap in huge pages | 56.1; 57.7; 56.7 | 57.5; 57.7; 57.2 | nothing more |
| likewise the shared memory's claims, diagnostics and staging buffers | 56.1; 57.7; 56.7 | 55.6; 56.7; 56.0 | 1.4% for up to 26 MB. Left out |

**My wrong guess** was that asking for the lines early would gain as much as in the small program. My first trial of huge pages showed a loss, since a forked worker's heap is copied in small pages.

## The cache

The frames that a cache gets first hold the pages that every transaction reads, so later huge pages would not help. A huge page from the start would cost each small lane 2 MiB.
So the cache copies itself once, when it has 700 KB and nothing is pinned, as a write transaction begins. It then grows a huge page at a time, also there, and so not in the turn. With the default size it stops at two, which hold 947 pages.
A lane in a large crowd, or with a small `cache_pages`, never moves.

## The code

| option | why, or why not |
|---|---|
| `[[gnu::hot]]` on each function | 500 marks in the source, and none possible on the standard library's templates |
| an order given to the linker | It would not reach a program that links `libwharf.a` |
| a build by a profile | It compiles twice and runs a workload, which `pip install` should not. It stays in `scripts/optimize` |
| **rename the listed functions' sections to `.text.hot.*` after compiling** | The GNU linkers put those together in any program. A name that is out of date, or another linker, only loses the gain |
