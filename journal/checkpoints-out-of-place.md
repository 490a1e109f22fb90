# Checkpoints out of place

**The problem.** Format 1 writes 0.46 random pages for each gateway commit, or 11,000 a second at peak. An ordinary cloud volume allows
3,000 requests a second, and there Wharf does 844 commits/s. Writing in place also causes most of the checkpointer: carried pages, slices,
agreed plans, torn pages, `db-retained`, and five kinds of torn copy that nothing can detect.

An earlier cost model compared seven designs and left two. Both keep deltas in up to four sorted runs:

- **C** sweeps them into the pages, in place.
- **E** writes 256 KB of pages afresh, and never overwrites anything in use.

**We chose E, with several mechanisms taken out.** [format-2.md](format-2.md) is the result. The figures below come from
models and from throwaway probes, on a 32-core guest with ext4.

## Why not C

C writes half the bytes, but the disk does not notice. The bare log's probe ran beside each design's writes: E's as scattered 256 KB
chunks, a fifth of them growing the file, with a sync every 4 MB, and C's as one sweep with a sync each second. The *cloud disk* is a throttle:
1 ms a sync, 3,000 requests and 125 MB a second. Median of three runs of 3 s, with the range:

| bytes a commit; request | local, 48 processes at 25,000/s: p99, ms | cloud, 200 at 25,000/s: p99, ms | cloud, 48 saturated: commits/s |
|---|---|---|---|
| the log alone | 0.77 (0.76 to 0.82) | 5.5 (5.5 to 6.4) | 22,200 |
| E, 606; 64 KB | 0.84 (0.61 to 0.99) | 5.6 (5.5 to 7.3) | 22,300 |
| E, 606; 256 KB | 0.86 (0.62 to 1.05) | 5.6 (5.4 to 6.8) | 22,100 |
| C, 522; 64 KB | 1.18 (0.84 to 1.72) | 5.6 (5.5 to 6.7) | 22,000 |
| C, 522; 256 KB | 1.06 (1.01 to 1.31) | 5.6 (5.5 to 6.2) | 22,000 |
| format 1's random pages | 0.98 (0.84 to 1.68) | | |

The local ranges overlap, and the disk was in a fast hour in which even format 1 cost little. So this shows only that E is no worse. The throttle
does not make a flush queue behind a large request, as a real volume would, so we take 64 KB. Reads cost the same in both designs.

A later series replayed the design as chosen, at 760 bytes with a sync every 8 MiB. Locally p99 was 0.80 ms at 64 KB and 0.79 at 256 KB, against the
log's 0.73. But p99.9 was 2.2 ms (1.2 to 5.2) and 1.9, against 1.0, which is at the edge of the goal of twice. On the cloud disk p99 was 5.5 ms for all three.

That leaves safety to decide. C keeps every hazard of writing in place and adds runs to them. It also cannot promise that any mixture of a file's bytes
gives a committed state or an error, unless it adds a checked map of its pages, which is most of E.

## What we took out of E

| E as proposed | chosen | why |
|---|---|---|
| Snapshots pin roots, with a run of history for their part of the log | Versions that snapshots see stay in the runs, and all read the newest root | One live root makes the free list a subtraction. A merge frees whatever no snapshot sees |
| A rule to postpone rewrites under a snapshot, which needed a bound | An image holds the oldest version that is kept | A rewrite that would gain nothing is not due. The bound is one version for each snapshot |
| Merges are separate jobs, and the first reset wins | One sweep merges as it goes, in pieces of 8 MiB | No long job can lose, and the log's backlog is the only measure of being behind |
| Each rival keeps the chunks that it claimed | A takeover raises a fence | A paused loser holds one write's blocks, and not the reserve |
| Birth numbers | Seals made from the content's digest | Numbers repeat among rivals and in copies. A digest needs no table of each page's checksum |
| A cache of directories in `db-shm` | A line is read from the file, and checks itself | Nothing to fill, so readers need no right to write |
| Chunks of one size | Extents, by best fit | A tiny database is tiny, and a 100 KB value stays where it was written. It costs holes |
| A second path to write fresh chunks for loads | Loans, and an entry in the log for each page | Loads and large values share it, and caches need no special case |
| The tree's mover and ceiling for compaction | Free pages are discarded, and blocks are moved | Page numbers no longer decide the file's size |

## What it costs to write

The cost model, extended with this design's real sizes, its maps, its roots and its allocator. A checkpoint comes every 430,000 gateway commits, which is
128 MiB of the smaller records; the same window was used for all three. The gateway's three forms run for 12 hours from 39 GB to about 170. One seed each.

Requests of up to 256 KB; bytes written, for each commit; and the peak of extra space in GB:

| | gateway | whole values | uniform | inserts, to 47 GB | deletes, 41 GB |
|---|--:|--:|--:|--:|--:|
| C | 0.002; 390; 8 | 0.005; 1,290; 8 | 0.004; 940; 8 | 0.014; 3,710; 8 | 0.055; 14,300; 8 |
| E as proposed | 0.006; 530; 5 | 0.010; 1,280; 7 | 0.008; 1,020; 8 | 0.015; 3,620; 7 | 0.068; 16,200; 8 |
| **chosen** | **0.011; 760; 4** | 0.016; 1,610; 8 | 0.013; 1,290; 11 | 0.018; 3,940; 12 | 0.081; 17,200; 13 |

The goal is 0.02 and 800, so simplicity has used up most of the margin. A changed zone's whole map is rewritten, and a version's header is 26 bytes
where E assumed 16. Cutting writes at 64 KB adds about 0.009 requests, by arithmetic. With a checkpoint every
276,000 commits it is 0.016 and 955. Maps cost in proportion to the part of the file that changes, so a terabyte would want a longer window.

With a snapshot open for the last hour, the file grew 0.7 GB more. That leaves out deltas that the snapshot keeps apart, which are at most the 4 GB in
runs. E pinned 15 GB, or 4.8 with its rule.

## What it costs to read

4 GiB of pages in the page cache. A read checks a 176-byte line, finds each delta through its bundle's table, checks it, applies its 14 words, and verifies
the page's CRC-64. There is no tree and no private cache, and mappings were faulted in beforehand. Nanoseconds, median of three:

| | processes | plain page | line, no delta | 1 delta | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|--:|--:|
| mapped, uniform | 1 | 770 | 970 | 1,010 | 1,070 | 1,190 | 1,300 |
| | 32 | 870 | 1,040 | 1,100 | 1,180 | 1,290 | 1,420 |
| mapped, Zipf | 1 | 540 | 680 | 760 | 810 | 890 | 970 |
| | 32 | 580 | 720 | 780 | 860 | 950 | 1,050 |
| `pread`, uniform | 1 | 1,480 | 2,170 | 3,710 | 5,310 | 6,930 | 8,630 |
| | 32 | 1,610 | 2,330 | 3,810 | 5,330 | 6,890 | 8,560 |
| `pread`, Zipf | 1 | 1,170 | 1,800 | 3,170 | 4,560 | 6,010 | 7,490 |
| | 32 | 1,230 | 1,940 | 3,340 | 4,740 | 6,180 | 7,640 |
| only the page by `pread`, uniform | 1 | 1,480 | 1,670 | 1,940 | 2,050 | 2,150 | 2,280 |
| | 32 | 1,630 | 1,820 | 2,030 | 2,090 | 2,180 | 2,350 |
| the same, Zipf | 1 | 1,180 | 1,310 | 1,500 | 1,590 | 1,680 | 1,800 |
| | 32 | 1,230 | 1,360 | 1,570 | 1,680 | 1,780 | 1,890 |

An aged gateway page has 1.3 deltas. That adds 0.25 µs if all is mapped, 0.5 µs if the page is not, and 2.7 µs by `pread`. A uniform get on 40 GB takes
3.7 to 5.8 µs today. So a gateway writer, at 175 µs a commit, will not notice. A fast reader stays near 10% only once it has mapped the lines and bundles, and
is 50 to 70% slower until then.

## What the protocol's models found

[tools/models](../tools/models) has seven, in Python so that they need no compiler run for each variant. All hold, in up to 700,000 states, and each of
43 guards fails when it is removed. They were written with the guards in place, so they confirm the design more than they discovered it. The guards that E lacked:

- **A takeover must move the head.** Otherwise a rival that has checked the fence orders its reset afterwards, over blocks that the successor has reused.
- **A truncate must announce everything beyond it,** and growth must never set the length. Compaction's exclusive transaction stops neither.
- **A closer must stay a user while it checkpoints.** Format 1's leaves first. With a root in the closed mark, another closer can then name a root
  whose blocks the first goes on to reuse.
- **A loan's end must read the head after it sees the borrower gone,** or its last commit names a freed block.
- **Migrated pages need their checksums recorded.** They have no seal, so an older page from before the migration would pass.
- **On a full disk,** commits must allocate for the pages that they add, and a checkpoint must be willing to rewrite groups that have not changed.

Not modelled: the models together; whether free blocks are adjacent on a full disk; summaries; placed images beside snapshots; pins by lock beside
a first opener; the steps of migration; a log mixed from two histories; and the controller.

## Wrong guesses

- **One delta for each page.** If each delta held all changes since the image, a read would fetch at most one, and a merge would only pick the newest.
  We designed and modelled that first. It wrote 1,620 to 2,250 bytes a gateway commit where E wrote 700, since every checkpoint repeats all that a page has gathered.
  The probe then showed that a second mapped delta costs 50 to 80 ns, so there was little to gain.
- **That maps are small change.** With the larger headers they add 230 bytes a commit, nearly a third of the total.
- **That a merge rule needs no state.** Merging when the newer runs reach a third of an older one wrote 6 to 25% more than credits do.
- **That a limit for each group bounds the space.** The bundles of a rewritten group stay until their run is merged. The limit is now for each zone.
- **That a reader without write access cannot register.** A read lock needs only the right to read.

## Where it may miss

| goal | the risk | what to try |
|---|---|---|
| aged gets and scans within 10% | a reader that has not mapped the bundles; a second device read when memory is short | rewrites while idle; a lower share for runs; one `pread` for a small bundle |
| 1.25 times the space | 1.25 for inserts and 1.30 for deletes. A limit of 3/16 gave 1.24 and 1.28, so much of it is holes | keep holes of an image's size for images |
| 800 bytes a commit | 760 in a model | write only a map's changed lines |
| the last close in 0.5 s on the cloud disk | a full window's new pages and maps are about 80 MB, or 0.65 s, before its deltas | a shorter window, which costs bytes; sweeping when idle |
| reopening in 0.5 s | the backlog peaks at 224 MiB, and holds half as many commits again as today's | the same |
