# The drop-in ended a program that opened LMDB's own format

**Found by** a tester (a model): `drop-in/lmdb-file-ends-the-program`.

**Cause.** It did so on purpose, since Baloo deletes its index after any failed open. Converting on opening would make the file one that the real library's programs delete, could not carry
sorted duplicates, and under `MDB_NOLOCK` nothing shows that none of them is using it.

**Fix.** The drop-in loads the real library by its path, and passes on every call for that environment. The program keeps the `MDB_env` that it created, and gets the real transactions and cursors. The drop-in's own
start with the complement of their address, which tells the two apart. So it also works with a real library that calls its own functions through the loader, and thus through the drop-in.

**Cost.** Each call tests one more pointer. Such an environment gains nothing from Wharf, and only the system log says so.

**Left.** With no real library to load, as after a `chroot`, there is neither an answer nor a safe error, and the program still ends: `drop-in/lmdb-file-ends-a-confined-program`.

**Tests.** `DropInReal.*`, and the last part of `lmdb.answers_as_the_real_library_does`.
