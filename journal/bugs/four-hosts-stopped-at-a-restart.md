# Three sound hosts of four stopped at a restart

Testers (models) found it. While one of four hosts was dead, a restart of the primary's relay stopped commits until that host came back.

**Cause.** The dead host stayed a voter, so an election needed all three others to be sure.

**Fix.** The primary [stops counting it](../uncounted-voters.md), and two sure reports are then enough.

**Tests.** `ThreeOfFour.*` and `FourOfSix.*`.
