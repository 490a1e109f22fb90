# The S3 test's proxy waited for a connection to close

**Found by** CI, in two of three runs under AddressSanitizer on a loaded machine. A fixer, which is a model, traced it.

**How it showed.** In `S3.ListsPageByPageAndSaysWhatASettingLacks`, a restore with a wrong secret said that the server was silent. The test took 55 to 115 s in every build.

**Cause.** The proxy passed an answer on only once the server had closed the connection. In each of three runs under `strace`, SeaweedFS sent its whole 403 at once, and closed 11 to 12 s later. The client gives up after 10 s. Why the server lingers was not found.

**Fix.** The proxy reads an answer up to its stated length, as it reads a request. No assertion or limit changed, and Wharf was not at fault. In two further traces no read waited for a second, and the test took 23 s.
