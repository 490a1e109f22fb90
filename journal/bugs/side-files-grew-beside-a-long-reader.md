# The side files grew from 126 to 671 MB beside an hour's reader

**Found by** [the hour's run](../scale-targets.md#the-hour), which ended before they had levelled off.

**Cause.** The reader had no part in it. A session's [window](../narrow-window.md) starts narrow and widens with the bytes that are logged, and the log takes nearly three windows, twice over.
At 25,000 commits a second that is over in ten minutes, and the hour's run had a fifth of that rate.

**The reproduction** had a 32nd of the usual sizes: segments of 128 KiB, `checkpoint_bytes` of 4 MiB and `log_bytes_max` of 32 MiB. Eight processes made 510,000 small commits on 30 MB in eight minutes, with a kill and a pause each second, on an overloaded machine. There was one run of each.

| the log, MiB, after about | 20 s | 40 s | 1 min | 1.5 min | 3 min | 5 min | 8 min |
|---|--:|--:|--:|--:|--:|--:|--:|
| with no reader | 9.0 | 12.5 | 18.3 | 25.8 | 25.8 | 27.3 | 27.3 |
| with one throughout | 9.0 | 13.0 | 18.3 | 25.0 | 27.0 | 27.0 | 28.0 |

So it levels off, with or without the reader. The file keeps its greatest length, so a sweep that is later than any before it adds a little. `log_bytes_max` bounds that, at 1 GiB by default.

**No code was changed.** A narrower window would only trade those bytes for more sweeps, and `log_bytes_max` already offers that trade. The hour was not run again at full size.

**Test.** `WindowTest.StopsWideningAndBoundsTheLogBesideALongReader`.
