# A host was promoted beside a live primary

An independent tester (a model) found it. A parted host was promoted while it was linked to the primary, and both sound hosts became `parted`. A reader of the code (a model) saw that a command with no relay asked nobody either.

**Cause.** The refusal went by the time of the last commit or heartbeat that the host had been sent, and a parted host gets none.

**Fix.** Any sign of life on the link counts, and every promotion takes a roll call.

**Cost.** With no relay, a promotion needs the key file.

**Test.** `Promotion.IsRefusedOnAHostThatHasPartedFromALivePrimary` and `.WithNoRelayIsRefusedBesideALivePrimary`.
