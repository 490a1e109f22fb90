# Programs that never closed grew `-shm` without end

Found by a tester, who is a model.

**How it showed.** Beside 48 idle handles, 1,000 programs that each wrote one row and exited left 583 MB.

**Cause.** A staging buffer stays with its slot. A taker probed eight slots for a dead owner and then made a new one, so each pass of the probe over the living added slots.

**Fix.** At eight counts in each doubling, the slots grow only after a whole round of probes. So there are about an eighth more at most than were ever in use at once, and the same run stays at 29 MB.
A file lock is still the only proof of death, and no buffer moves. Takers who come together share the round. One that finds a single dead slot among a thousand pays a thousand probes.
A full round at every count would make a crowd's start cubic.

**Test.** `UnusualHost.ProgramsThatNeverCloseLeaveFewSlotsBehind`.
