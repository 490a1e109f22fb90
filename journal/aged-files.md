# Why an aged file took 1.8 times its live bytes

**The problem.** After 18 million commits that each changed a row's size and moved its entry in an index, a file of 4.3 GB of rows took 7.9 GB. Its pages were 5.8 GB, and nobody knew what the rest was.

**How we looked.** The same load on a million rows, which are 224 MB, with the window and the log's cap scaled down to 7 and 64 MiB. Two threads made 500,000 deferred commits on tmpfs, on a busy machine, with the variants side by side.
A third thread read the newest root and added up its parts. Each figure is one run, in times the live bytes.

| while commits are delayed, bundles may reach | the file | images | bundles | holes | the reserve | GB written | seconds |
|---|--:|--:|--:|--:|--:|--:|--:|
| a quarter, as before | 1.91 | 1.41 | 0.27 | 0.15 | 0.08 | 8.8 | 34.7 |
| an eighth | 1.75 | 1.40 | 0.15 | 0.12 | 0.08 | 10.9 | 37.0 |
| a sixteenth, as at other times | 1.66 | 1.40 | 0.07 | 0.12 | 0.07 | 12.8 | 37.2 |
| a 24th at other times too | 1.65 | 1.41 | 0.07 | 0.11 | 0.06 | 13.6 | 37.5 |

**The cause was the easing off** of [sweeps beyond memory](sweeps-beyond-memory.md). Any saturating load delays commits by a few microseconds now and then, and that let the bundles reach a quarter. Later sweeps do catch up, but a file never shrinks by itself.
My first guess had been the holes that runs leave between images. Those are a few hundredths.

Beyond memory the easing gained little too. With 2.5 million rows under a cap of 200 MB and twelve threads, a million commits took 201 s with a quarter and 210 s with a sixteenth, side by side on one disk. The files were then 1.70 and 1.61, and the first was still growing faster.

**The decision.** A sweep eases off only once a small commit is delayed by 4 ms, which with 48 writers means under 12,000 commits a second. So a volume that is short of bandwidth still gets the third fewer bytes.
The load above then gave 1.65 with two threads, and 1.69 with 48.

**What is left.** The aim of 1.6 is missed at this size. Of the 1.65, the trees' pages are 1.41, bundles 0.08, holes 0.10 and the reserve 0.06. About 0.1 of the last two is the room for two steps and the headroom, which do not grow with the file.
So by arithmetic 4 GB would take 1.55, but that was not run. A file that is overloaded on a slow disk, or has held a long snapshot, still stays long until it is compacted.

**The aged gateway on five times its memory was not timed again.** On a busy guest with a shared disk, 1.6 GB under a cap of 0.5 GB fell 3 s behind at 15,000 commits a second while its cache was cold, and had caught up by the tenth second, with p99 of 4 to 7 ms from then on.
So the start may be what the earlier short runs saw. That file's ageing had ended as long with either share.
