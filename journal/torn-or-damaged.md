# Telling a torn last flush from a damaged one

**The problem.** One sync cannot prove itself. If the power was cut before a note of the log's end reached the disk, a recovery took any bad last record for a torn one, and dropped it.
A script changed two bytes of a confirmed commit in both copies, and the database opened without it. No tear could have left those bytes. [Only those that one could leave are a limit](limits.md#both-copies-of-the-last-flush-are-damaged-just-after-a-power-cut).

A torn sector is old or new, and a record's checksum says that some sector is not new. So the whole question is whether a sector is *old*.

## The options

| option | verdict |
|---|---|
| No change of format: old means zeros | It is exact in a segment's first use, and would have passed the script. But a busy log reuses its segments, and an old sector is then the middle of any earlier value. It cannot be verified, since the start of its record is overwritten |
| No change of format: call a record damaged if its checksum shows an error of a few bytes | A program that writes alike rows leaves old sectors that differ from the new in one byte, so real tears would be refused. Garbage would still pass |
| Compare the two copies, with one of them masked by the generation | It shows that both are old. But one rotten copy just past a clean end then looks like two, and one bad copy must never stop an open |
| Zero each segment before each use | It needs no format, and doubles the bytes written. The gateway's slowest seconds are already those in which the log is being zeroed |
| A checksum inside each sector | It is exact, with no state. But positions would no longer be offsets, every read of an entry would gather around the gaps, old and new generations would differ in size, and the largest commit would shrink, so a standby could not take one from an older primary |
| A second sync | It [held 17,000 of 25,000 commits a second](bugs/damaged-last-flush-passes-for-torn.md) |
| **Log the sums of the old sectors** | Chosen. Readers and positions do not change |

These were reasoned, and only the last was built.

## The design

Each flusher stores a 4-byte sum of each sector that it writes, in the shared memory. All flushers write the same bytes, under an announcement, so a late one stores the same sums.
When the segment is next used, its opening carries the first 80 sums, and one more record the rest. The opening is one sector, so it is whole or absent, and it covers the sectors of that second record.
Nothing needs a sync of its own: a recovery looks only at the first bad record, and every record before that one is intact. A session zeroes a segment before its first use, so no sum outlives a session.

It costs 0.8% more bytes in a reused segment, 32 KiB of shared memory for each, and one CRC of the flush's bytes. There is no new system call or wait.

- **A new sector can equal the old one**, as when every value is a row of the same letter. It would then pass for a tear beside the real damage. So each record counts its unchanged sectors, in 13 bits that its kind did not need, and a tear must show more than that.
- **A damaged size** can stretch a record over old sectors. An intact record inside it gives that away.
- **A commit of nearly a whole segment** has no room beside the sums, so its segment is zeroed again. So is each free segment after the live log was found damaged, since the file may have been overwritten.
- **A damaged opening** hides its whole generation. So a segment that starts with garbage in both copies is refused, even if it was free.
- Two different sectors have the same sum once in 2^32 times. A tear is then refused, and nothing is lost.

## What the simulator found

- One copy rotted past the end, a recovery accepted the other, and then that one rotted. So a recovery writes an end mark into the bad copy, as it mends any record.
- My first version marked both copies. A power cut then garbled the only sound one while it was being marked.
- A mark that the disk failed to store was read from the page cache by the next recovery, and then evicted. So marks that are found are written again.
- Seed 31000025394 killed a recovery between its end mark and the record that shared the mark's sector. That sector was then neither old nor new, so once the other copy had rotted the open was refused.
  The first idea, to write records before marks, only swaps which half is missing, and two records in one sector do the same with no mark at all. So a recovery joins its writes, and changes each sector once.
  `LogTear.ARecoveryThatIsKilledAfterAnyWriteLeavesNoMoreThanATear` failed in four of its six cases without that. What counts as damage is unchanged.
- On a full disk a checkpoint failed once in 700 runs. In small segments every used one counted as unzeroed, so the log preferred one that lacked space.

## The price

A disk that turns the same sector of both copies to garbage while the power fails is outside the disk's model, and used to open. Its bytes are those of a confirmed flush that went bad, so it now needs a salvage.
The simulator's garbling scenarios therefore lose new records in one copy and garble them in the other. They still garble both copies of any record that is written a second time, which is the mistake that they look for.
