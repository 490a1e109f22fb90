# A clock that was set and set back between two rounds went unseen

**Found by** a model that read the stated limits.

**How it showed.** A time that was read off the clock meanwhile restored another commit, with no refusal.

**Cause.** The archive knew a setting only from a commit or a round.

**Fix.** A running archiver watches the clock. [The journal](../archive-uptimes.md#what-no-design-can-cure) has what is left.

**Cost.** One thread in an archiver, which wakes 20 times a second.

**Test.** `SetClock.ThatIsSetAndSetBackBetweenTwoRounds…`, seen to fail without the fix.
