# A promotion just before its relay's start left the primary shut

Two fault scripts met it. They started a relay and promoted its host at once. The command came first, and the new primary then waited for the dead one.

**Cause.** The command took the relay's place, and the session that it opened ended with it. To excuse the dead host in a later session is unsafe, since that may have been promoted in between.

**Fix.** The command waits for silent hosts before it takes the relay's place, which lasts at least a second, and then leaves the promotion to a relay that has started or is starting. One that starts later still waits, as the command says.

**Cost.** None beyond the roll call's.

**Test.** `Promotion.IsLeftToARelayThatStartsWhileTheCommandWaitsForALostHost`.
