# A relay that answered nobody kept its lease

**Found by** a model that tested 0.9.1, by reading. Another reproduced it on 0.9.1's programs, by two routes.

**How it showed.** A standby was promoted by force beside a primary whose relay ran and could be reached. Both then confirmed commits.
In one route the relay's turns took 0.2 s each, and 60 health checks waited in its backlog. In the other it had run out of descriptors, and then it could not dial its successor either.
With neither trigger the promotion was refused.

**Cause.** The lease rested on the relay's loop having turned. But a turn accepted one caller at most, or none, and could close a caller that had not greeted yet.

**Fix.** A turn counts only if it leaves no caller waiting, and a caller that is dropped makes the count begin again. A turn accepts up to 16, and reads them before any makes way.
A candidate's wait also no longer includes the first look-up of a name, in which it asks nobody. That twin was found by reading, and has no test. [The lease's page](../primary-lease.md#callers-that-wait) has the options and the cost.

**Tests.** The suite `Callers`, `Promotion.FindsThePrimaryShutIfItsRelayRunsButCanAcceptNobody`, and the model's mistake `CALLER_LEFT_WAITING`.
