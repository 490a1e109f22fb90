# A shorter turn, and the shared last leaf

**The problem.** The aims were 130,000 commits a second with 48 processes, 250,000 with 200, a p99 of 3 ms for 200 at 100,000 a second, 35,000 on two cores, and a feed that costs 5%.
[A nonce for every commit](rollbacks.md) then added one more page that all writers change. **None of the aims is met.** On EPYC guests exact nonces leave the rates about where they were, and on an Intel guest deferred commits are a quarter quicker.

All runs are bursts of 2 to 6 s from a new log, with every answer checked. Rates are in thousands a second, and times in µs a commit.

## Each change

Seven writers defer their commits, on 8 cores of an Intel guest whose other cores were busy, at S=0.1 on tmpfs. The builds took turns three times. Others' changes lie between them too.

| | rate | CPU |
|---|---|---|
| 3f134067: nonces shared for 250 µs | 127; 142; 133 | 55; 51; 52 |
| 7a0de566: a row in a tree for each commit | 77; 87; 77 | 93; 83; 92 |
| an item in a list page instead | 106; 105; 109 | 67; 65; 64 |
| and `vzeroupper` after each checksum | 164; 164; 158 | 42; 43; 43 |
| 88a7363c: and the five small changes below | 170; 172; 181 | 42; 40; 38 |

### Nonces

As a row in a tree a nonce took about 190 bytes of log, and every writer had to keep up with one more leaf.
Now it is an item at the end of a page that otherwise holds zeros. The page's newest entry says where the last item ends and what the checksum is. A CRC is linear, so the next entry follows from that one alone.
It is an ordinary entry of 72 bytes, so checkpoints, standbys, the archive and salvage need nothing new. The page is never logged whole, so whoever first asks for a recent point reads up to 254 entries.

Two cheaper ideas were not built. A commit could be named by the first nonce that is drawn *after* it, which is exact, but a reader's snapshot may have none yet, and a reader cannot draw one.
A commit could draw once for all its builds, but two builds may follow different commits and get the same number.

### The checksum's dirty registers

The profile blamed ordinary moves all over the turn, and I took those for cache misses. Each was the first SSE instruction after a checksum. ISA-L 2.30 returns from its AVX-512 routine without `vzeroupper`.
In a small program, a checksum of 500 bytes and one such move took 205 ns, and 36 with that instruction. For a page it was 266 against 84. By `perf` the turn fell from 6.2 to 2.7, in runs under different loads.
The EPYC guests have no AVX-512, so they gain nothing.

### Five small changes

They were timed only together.

- A page's next checksum follows from the words that change, by one carry-less multiplication each. That serves a commit, and a cached page that catches up.
- A build asks at once for the last record and for its own pages' buckets.
- A build that only keeps up while it waits leaves out the nonce.
- The newest page of nonces is remembered, so its tree is not descended.
- The signs of a rollback are looked for once in each try, and not in each build.

A draft's table of pages now starts small, too. That was 1.2% of a profile on two cores, and was not timed.
Finding a delta by AVX2 masks took 203 ns against 237 in a small program, and was left out.

## On 32 EPYC cores

At S=1 on ext4, in turn with 3f134067. The first host was calm. The other two were not, so only large differences mean anything there. The last candidate has others' changes to the flush.

| | 3f134067 | candidate |
|---|---|---|
| with the list page alone: 200 processes | 151; 154; 145 | 133; 130; 138 |
| the same: 48 | 95; 95; 90 | 91; 93; 96 |
| with the small changes: 200 | 100; 123; 94 | 114; 115; 98 |
| 05fe4327: 200 | 146; 142; 117 | 141; 69, with much steal; 132 |
| the same: 48 | 92; 93; 59 | 92; 64; 76 |
| the same: 48 with the feed and a consumer | | 71; 60; 61 |
| the same: two cores | 26; 23; 13 | 34; 20; 20 |
| the same: p99 in ms at 25,000 a second, over 3 s | 1.2; 4.7; 3.9 | 1.6; 8.7; 14.7 |

So the list page first cost a crowd 11%, and the small changes won back most of that, as far as these runs can tell. The loss of 10% since 0.8.0 is not removed, and was not traced.
The last row is worse in each pair, and should be repeated on a calm host. On the first host, 200 processes at 100,000 a second had a p99 of 35 to 52 ms over their first 4 s.

## Rows that are logged first and placed later

[The trial](trials/appended-rows.patch) gives a table a page to which commits append whole rows without reading it, as they do nonces. So it needs no new kind of entry. Whoever finds that page full sorts its rows into the tree.
Readers do not merge the page in, so the trial bounds what writers could gain. The benchmark's check places the last rows first.

| 200 saturated processes | one shared leaf | appended rows | a leaf for each writer |
|---|---|---|---|
| the first host | 133; 130; 138 | | 140; 183; 164 |
| the second | 114; 115; 98 | 113; 118; 101 | 150, in the last round |
| the third | 141; 69; 132 | 135; 85; 126 | |
| 7 writers on the Intel guest, once each | 203 | 230 | |

**It gains nothing for a crowd,** so it was not finished. Appending is cheap, but placing took 1.4 of a turn of 5.3. That is about 30 µs at once, which every waiter rehearses, and turns were taken over two to three times as often.
Each row is also logged twice. Readers, validation, the feed, check and salvage would then have to know that a key can be in two places.
A leaf for each writer gains because its rows are never moved, and never arrive late. Placing outside the turn might come nearer to that, and was not tried.

[Two ways of waiting](trials/waiting-for-the-turn.patch) were tried on the second host, against 114, 115 and 98. Twelve pauses between looks gave 94, 123 and 111. Keeping up only when 2,000 bytes behind gave 60, 95 and 90.

## What is left

By `perf` on the EPYC guests. The first column is the median of three profiles, and the others are one each from the second host.

| in the turn | 200, before the small changes | 200, after | 48 with the feed |
|---|--:|--:|--:|
| beginning the draft | 0.34 | 0.59 | 0.39 |
| the rows, with catching up | 1.0 | 1.1 | 0.8 |
| reshaping leaves | 0.6 | 0.7 | 0.4 |
| the nonce, with drawing it | 0.9 | 0.6 | 0.4 |
| the rest of the build, which has the feed's row | 0.4 | 0.5 | 2.7 |
| encoding | 1.6 | 1.3 | 2.1 |
| room, staging, the swap and the index | 0.9 | 0.9 | 1.1 |
| the rest | 0.5 | 0.5 | 0.5 |
| **the turn** | **6.2** | **6.2** | **8.4** |

The second column is from a run that steal had slowed by over a third.

- **200 processes.** A turn of 6.2 allows 160, and the aim needs under 4. Outside it a commit spent 62 on builds and 33 on spinning, of 190. Even a leaf for each writer made only 183, with a call of 1 ms.
- **48 processes.** The turn is about half full. A call takes 480, of which the aim allows 370, and most of it is the wait for two flushes of 190.
- **The feed** costs 20% to 30% on the calmer runs, by a turn that is 2 to 3 longer and flushes of 240 against 190. Its leaf is full after about eight commits.
- **Two cores.** On the Intel guest, of 40: ordering 11.7, the body 7.9, the flush 4.7, sleeping and the rest of the wait 9.0, and all else 6.5. The rehearsal is the only build there, and no step of ordering takes over 2.
  A lone commit's system calls and the second note were not changed here.
