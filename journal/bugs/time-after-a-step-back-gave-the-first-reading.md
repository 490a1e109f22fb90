# Open: a time just after the clock has stepped back gives only its first reading

**Found by** a tester, which is a model, on release 0.7.1.

**How it shows.** The clock stepped back 5 s, and the next commit came 2 s later. A restore to a time in between was not refused, and lacked a commit that had returned.

**Cause.** The last commit before the step answers only from its own time on.

**What failed.** In ec9320b5, an archiver that saw the fall dated that commit anew, by the time that the clock had fallen to. That cured the script, and was undone.
The next tester set the clock an hour back for one idle second. The commit then claimed the whole hour, so a restore to a pruned time gave later rows, and sound times were refused.

**Left to try.** Keep the true time beside the lowered one, and store the second reading only as far as the clock really ran. That still misses times that came again while no archiver ran.

**Scripts.** `archive/time-that-came-twice-gives-the-first` and `archive/time-that-came-twice-unseen-gives-the-first`.
