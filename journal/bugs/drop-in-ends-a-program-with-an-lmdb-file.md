# The drop-in ended a program that opened LMDB's own format

**Found by** a tester (a model): `drop-in/lmdb-file-ends-the-program`.

**Cause.** It did so on purpose, since Baloo deletes its index after any failed open. Converting on opening would make the file one that the real library's programs delete, could not carry
sorted duplicates, and under `MDB_NOLOCK` nothing shows that none of them is using it.

**Fix.** The drop-in loads the real library by its path, and passes on every call for that environment. The program keeps the `MDB_env` that it created, and gets the real transactions and cursors. The drop-in's own
start with the complement of their address, which tells the two apart. So it also works with a real library that calls its own functions through the loader, and thus through the drop-in.

**Cost.** Each call tests one more pointer. Such an environment gains nothing from Wharf, and only the system log says so.

**Tests.** `DropInReal.*`, and the last part of `lmdb.answers_as_the_real_library_does`.

## After a chroot, and beside another build's lock file

Found by testers, which are models.

| Seen | Cause | Fix |
|---|---|---|
| `drop-in/lmdb-file-ends-a-confined-program` | The real library was loaded at its first use, by when it was out of reach | It is loaded with the drop-in |
| A lock file in use by another build ended the program. So did a file that was cut short, which a program could then never rebuild | `MDB_INVALID` and `MDB_VERSION_MISMATCH` were taken to mean another format | They are passed on if the file starts as this machine's LMDB writes it |

**Cost.** Every program on the drop-in maps the real library too.

**Left.** `drop-in/foreign-lmdb-file-ends-the-program`: with no real library, or for another build's format, there is neither an answer nor an error that Baloo does not answer by deleting the file.

**Tests.** `DropInReal.*`. The test with no real library now runs a program whose `dlopen` finds nothing, since `chroot` no longer hides it. `lmdb.postmap_works` checks the hint again.
