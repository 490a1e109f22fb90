# Relays and commands that gave up

Testers, which are models, found these, or the project had seen them and left them. The tests are in `tests/cluster/`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A relay ended for good while its disk failed for a few seconds | Every error of the engine ended the process | After a disk's error it closes everything, and begins again each second | `ARelayWaitsForADisk…` |
| `cluster run` never started its program after a standby's files were replaced | It kept the old files open | It opens again once the name leads elsewhere | `AProgramIsRunOnTheCopy…` |
| A worker under a script got SIGKILL just after SIGTERM | Only the group's leader was awaited | The whole group is | `TheChildrenOfAProgram…` |
| Before Linux 5.9, a spare that was paused before its `exec` kept a dead relay's lock | It needed `close_range` | `unshare` serves instead, unless a filter forbids that too | `ASpareThatIsPausedAtItsStart…/false` |
| After a pause had ended a spare, there was none for 10 s | Every failure had that gap | The gap doubles from 0.1 s | none, since only timing shows it |
| From reading: a spare could die as the thread that started it ended | The kernel takes that thread for its parent | It asks for the parent's death signal only after the relay's first bytes | none |
