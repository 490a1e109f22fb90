# A program under `wharf cluster run` outlived its primary, or the command

A tester, which is a model, found the first by following the guide. The second came from reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| It ran on where a quorum's primary had been cut off or had lost its relay | Nobody tells such a host | The command takes a fresh read each second, and stops the program after 5 s with none | `AProgramIsStoppedOnAPrimaryWhoseRelayHasDied` |
| Its children outlived a killed command, and so would a program that had changed its user | Linux's signal at a parent's death covers neither | A second process kills the group when the command's pipe closes | `TheChildrenOfAProgramThatIsRunDieWithTheCommand`, which changes no user |

**Cost.** One process, and one round trip a second. A program is also stopped, and later started again, if its quorum is away for over 5 s. A command with no write access cannot ask, and runs the program on.
