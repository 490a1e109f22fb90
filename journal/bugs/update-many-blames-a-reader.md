# On a standby, `update_many` raised one body's error at an earlier one

Found by an independent tester, which is a model, by comparing a standby with a lone database.

**Cause.** A body that only reads travels with the next that writes. If the primary refused that one, the error came with no ticket for the reader, so the caller blamed the reader.

**Fix.** The first body then goes by itself, and the next request meets the error again. That costs a round trip for each such reader.

**Test.** `Forwarding.UpdateManyBlamesNoReaderForThePrimarysError`.
