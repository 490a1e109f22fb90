# Writers with a timeout of 0 were refused for good

**Found by** a tester (a model): `core/writers-that-never-wait-stop-for-good`. Once a burst had filled the log, every commit gave `busy`, on an idle database.

**Cause.** Segments become reusable only when a new generation names the raised horizon. With the log full, only `LogKeeper::make_room` opened one, and the
committer checked its deadline before it called that.

**Fix.** A commit that gives up on room leaves the work to its handle's background thread (`make_room_later`), which asks for a sweep or opens the generation.
A handle that closes first does it as it closes. Nothing is spent from the reserve unless a commit was refused. It costs nothing otherwise.

The other waits of a commit (staging room, a full disk, the first mark) do a step of their work before they look at the deadline, so they make progress.

**Test.** `WritersThatNeverWait.GetRoomOnceTheLogHasBeenFull`, with one lasting handle and with a handle for each try. Neither ends without the fix.
