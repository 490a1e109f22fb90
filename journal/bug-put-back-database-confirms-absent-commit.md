# A copy that was put back confirmed a commit that it lacked

Found by a tester, which is a model.

- **Seen:** `cp copy db`, some commits, and `wait` confirmed a ticket of the history that the copy had undone.
- **Cause:** the copy used the same positions again, and a ticket is only a position.
- **Fix:** `files/put_back.h`. A closer notes the file's time of change, which no copy can keep. A session that finds a later time skips four
  generations for each millisecond since the close, or 2^20 to 2^21 at random, and breaks the run of tickets as a crash does. Its first commit
  notes the skip, so an increment whose base lies in it is refused, wherever that base is kept. The notes are in bytes that 0.2.0 ignores.
- **Cost:** one small write at a last close. After `mv` or `chmod` of a closed file, old tickets are unknown once it is written and closed.
- **Not done:** a tag in the ticket, which is 64 bits and a position; a skip in every session, which would need a list of them all; a skip
  after every crash, whose generations would share the segment table with the recovered ones.
- **Left:** a disk's snapshot that is rolled back, and a crashed database that is put back with its log. Nothing in them shows it.
  A tester (a model) also showed that a second skip, as after a `chmod`, makes the file forget the first, so that a bad increment is taken: `operator/chmod-lets-a-put-back-copy-take-bad-increments`. No fix has been tried.
- **Tests:** `History.ACopyThatIsPutBack*`, `History.WhatACopySkipsIsNoBacklogAndSurvivesACrash`.
