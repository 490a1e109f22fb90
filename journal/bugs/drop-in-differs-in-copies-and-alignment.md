# The drop-in differed from LMDB in copies, alignment and formats

Found by a tester, which is a model, by running small programs on both libraries.

| Seen | Cause | Fix |
|---|---|---|
| A compacting copy into a closed pipe killed the program | LMDB writes that from a thread that blocks `SIGPIPE` | The writes block it, and take it back. A plain copy raises it, as in LMDB |
| A copy to a descriptor with `O_DIRECT` gave `EINVAL` | The buffer was not aligned | It is |
| A copy to a descriptor failed if `TMPDIR` was missing. So did a temporary environment | Their files went only there | They fall back on the environment's folder |
| The copy of a file with mode 0444 could not be written | It took all of that file's mode | Only the group's and others' rights are narrowed |
| A program that summed stored vectors in place died of `SIGSEGV` | LMDB's large values start 16 bytes into a page, and the drop-in's copies were aligned to 8 | Those of 1 KiB or more are aligned to 16, and keys of an even size to 2 |
| Version 2 of LMDB's format gave `MDB_INVALID`, for which programs delete a file | Its magic number lies past the 20 bytes that were read | 28 are read |
| So did a Wharf file with a damaged first sector | Only its first bytes were looked at | It is `MDB_CORRUPTED` if it has a log beside it, or pages as `salvage` finds them |
| So did a sound file of LMDB's that was renamed into place during the open, or that another program had a lease on | Only the first look chose the library | After the engine refuses the format, it looks again |

**Cost.** A transaction keeps up to 256 KiB more on the heap. Aligning every copy to 16 within the old limit let fewer than 32 MiB of rows outlast it, which a test caught.

**Tests.** `DropInCopies.*`, `DropInReal.OneThatArrivesDuringTheOpenIsPassedOnToo`, `DropIn.ValuesAndKeysAreAlignedAsInLmdb`, `DropIn.AFileThatHasLostItsHeaderIsNotCalledInvalid`, `DropIn.AProgramNeverGetsTheChanceToDeleteAFileInLmdbsFormat`
and `DropInEndings.ATemporaryEnvironmentNeedsNoTemporaryFolder`.
