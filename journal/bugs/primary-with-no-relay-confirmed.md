# A lagging primary with no relay went on after a forced promotion

**Found by** a model that read the stated limits, and shown by a script of the known issues.

**How it showed.** The primary's relay was killed or paused, and a standby was promoted by force. A program that had kept the old primary open went on confirming commits and reading old rows.

**Cause.** Only the relay hears of a promotion, and the session stayed open without it.

**Fix.** [A lease](../primary-lease.md), which a forced promotion outwaits. That page has the costs.

**Tests.** `Promotion.FindsThePrimaryShutIfItsRelayIsDead`, `.FindsThePrimaryShutIfItsRelayIsPaused…` and the suite `Lease`.
