# Open: an idle leap of the clock makes a restore refuse up to a day

**Found by** a tester, which is a model, before release 0.7.2.

**How it shows.** The clock is 25 hours ahead for one idle second, and the next commit comes two hours later. The next 23 hours are refused as ambiguous. 0.7.1 restores them, so this is a regression of f6cd62be, which stays since it cured a loss.

**Cause.** The archiver keeps `fallen_from_` for a fall of any size, and measures the day from the next commit's time.

**Rejected, by reasoning.** Deciding at the fall that it was a far one. A right clock that is set back 25 hours after a quiet day falls in the same way, and that day's times would then give later rows.

**Left to try.** Note the leap ahead by the steady clock, and give two readings only to the times that were really shown.

**Script.** `archive/idle-leap-ahead-refuses-a-day`.
