# One unreadable block cost the whole read

Also `failed-zero-fill-keeps-newcomers-out`, `salvage-drops-commits-before-a-bad-sector`, `bad-sector-past-the-live-log`, `bad-sector-spreads-after-a-copy`,
`check-stops-at-bad-sector` and `live-salvage-stops-at-bad-sector`. Found by testers, who are models.

**How it showed.** A block of the log that held no commit refused every open, or every flush. Salvage dropped the 4 MiB around it, or gave up. After another program had
read the main file, one bad sector cost a megabyte of rows.

**Cause.** The log was read a segment at a time, and `io` was fatal where wrong bytes were not. A flush of part of a block makes the kernel read it first. And the
kernel reads a large folio only whole, while the second try dropped only 4 KiB from its cache.

**Fix.**

- A failed `File::read` drops the aligned 2 MiB from the cache and tries again, for every caller.
- The scanner reads around bad blocks. Recovery accepts an end only if it was read, and an unreadable segment header only if nothing in that segment looks later
  and other blocks still read. Taking every bad block for zeros would let a passing outage cut off acknowledged commits.
- A joiner skips unreadable headers. Beside a closed file, such a log is set aside.
- After a flush fails, a padding record fills its last block, so the next flush overwrites all of it.
- Check and salvage take an unreadable page for a damaged one (`ops/live_pages.h`).

**What is left.** If the unreadable block is where the next record would be, opening is refused, since that may be a commit. Salvage then keeps all before it.

**Tests.** Those about sectors in `tests/operations/log_damage_test.cpp`, and `Check.AndSalvageGoOnPastABadSectorOfADatabaseThatIsOpen`.
