# The feed expired fresh commits, and kept erased rows

**Found by** independent testers (models), and in part by reading the known issues.

**How it showed.** A corrected clock and a restart, or a clock that was ahead from a boot's first commit, expired commits that were seconds old.
After a leap of a year had been undone, nothing expired by age for that year.

**Cause.** A commit's age was the difference of two dates, less the present boot's leaps. And since the feed's dates never fall, they stood still after a leap, so no volume was turned.

**Fix.** Age is the sum of the uptimes between readings of one boot (`feed/ages.h`). While the dates stand still, each commit stores its true reading and the uptime turns the volumes.
[The options](../archive-uptimes.md#ages-in-the-feed) are in the journal.

**Cost.** Time with the host down no longer counts, until 16 later boots agree on the date. While the dates stand still, a commit writes one more page. The first checkpoint of a boot with no commit makes one.

**Test.** `AgingFeed.*`, seen to fail without the fix.

**Left.** The commits keep the leap's date (`archive/feed-keeps-the-date-of-an-undone-leap`). `include/wharf/feed.h` promises that a commit's time never falls, and a consumer may have seen the commit with the leap.
To hold back the leap itself would need to tell it from a clock that is put right, which looks the same until it is undone.
