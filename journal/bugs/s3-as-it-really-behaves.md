# The archiver failed on sound S3 servers

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** A slow but steady upload was given up, also at SIGTERM. An answer with a trailer counted as cut short. A relay exited if its credentials had not yet come. Two servers with one bucket's name shared a status, and a failed pruning stayed in the status.

**Cause.** libcurl counts bytes as sent once the kernel has them, and passes trailers as headers. The settings were checked together with the credentials. A status went by the place alone, and only its job cleared a failure.

**Fix.** Progress leaves out the socket's queue, and a large upload outlasts an interruption. A status names the endpoint. By reading, half-renewed credentials are tried again, a bad object is fetched twice, and more endpoints give their region.

**Test.** `S3Answers.*`. The slow uploads and the failed pruning were checked only with the tester's scripts. The second fetch's test in `ForkedHistories` was written after the fix.

**Cost.** Wrong credentials take about a second to be reported.
