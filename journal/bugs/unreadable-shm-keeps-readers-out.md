# A bad sector in `-shm` kept a reader without write access out of a crashed database

**Found by** a tester, which is a model, under load on a failing disk, and then on a read-only mount. `get` and `backup` gave `io`, though the main file and the log were sound.

**Cause.** A writer sets such a file aside. A reader that works alone cannot, and let the error out when it looked for the other side of an overlay, and for the last session's note of its log.

**Fix.** Both now do without a `-shm` whose start fails twice in a row, by the writer's own test. It costs a first opener one more read. Salvage already did so.

**Test.** `Users.OneWhoMayOnlyReadNeedsNoReadableSharedMemoryAfterACrash`.
