# Where old versions lie

**The problem.** Format 2 first kept a page's *oldest* needed state in the image, and all later ones as forward deltas. A stress run found two costs.
Beside 500 snapshots a new reader's get took 43 µs against format 1's 3.6, since it applied every version in turn. And one snapshot of 100 MB took the
file to 460 MB: versions newer than it counted as kept, so no zone was ever crowded, and a page had four bundles. The count that `retained_bytes_max` used was that same guess.

| option | |
|---|---|
| a whole version now and then, to cut the chain | Not built. It bounds the reader's work, but adds a page's bytes for each cut, and leaves the count a guess |
| reverse deltas at every sweep, in runs of their own | Not built. Each changed page would have to be read, which sweeps otherwise avoid. And those runs need levels too, or all that is kept is copied each time |
| **reverse deltas only at a rewrite** | A rewrite has read the group anyway. Between rewrites, snapshots only break up forward deltas, and those count towards the next rewrite like any others |

The third makes the policy simpler, since it no longer asks what a rewrite would absorb. The bytes kept for snapshots are a part's size, so the count is exact, and
expiry needs no write but the line's. It costs 32 bytes in each line.

| | before | after |
|---|--:|--:|
| a new reader's get beside 500 snapshots, against one beside none | about tenfold | 2.6 and 1.8 µs |
| 100 MB overwritten eight times: the file with one snapshot, and with none | 460 MB with | 220 and 117 MB |

**An hour's snapshot.** An hour of the gateway at 25,000 commits/s on 40 GB is 2.25 million commits for each GB. It was not run. These are scale models of 30 s on tmpfs, with one
report that never ends, and with about 170 MB of log still to sweep:

| data | commits | stands for | peak of `retained_bytes` | the file, with and without the snapshot |
|---|--:|--:|--:|--:|
| 1 GB | 2.25 million | 1 hour | 1.3 MB | 1,319 and 1,311 MB |
| 0.5 GB | 1.12 million | 1 hour | 0.9 MB | |
| 0.25 GB | 2.55 million | 4.5 hours | 1.4 MB | 583 and 584 MB (format 1, without: 523) |

Times 40, the first row is 0.3 GB, where format 1 kept 5.7. I first took that for a snapshot that was not held, but format 1 kept 23 MB in a shorter run of the third kind. The likely cause is that the
gateway changes so few words that most groups are never rewritten, so the snapshot just reads their images. Had every group been rewritten, the pasts would be, by arithmetic, 26 bytes for each of
10 million pages and 12 for each changed word: 2.4 GB if each commit changed two words that no other did.

**What it costs.**
- A rewrite copies the group's whole past, and holds it in memory. A quarter of the past counts towards the group's size, so that copying stays in proportion. That share is a guess.
- An old reader reads all of a page's past, and applies it back to its own state.
- Blocks that pasts leave are used again, but only compaction gives them back. So the closed file stays as long as it was with the snapshot. Punching them out would
  let a later checkpoint find a full disk where it counts on a hole.
