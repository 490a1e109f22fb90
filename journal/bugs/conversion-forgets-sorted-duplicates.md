# A conversion dropped what the dump said, or could not say

Found by testers, which are models.

- **Seen:** a database with `MDB_DUPSORT` and one value for each key loaded, and the program's second value then replaced the first.
  `mdb_dump -a old | wharf load` lost the unnamed database's rows. After the way back to 0.1.0, integer keys were out of order. All three gave status 0.
- **Cause:** `load` passed over `dupsort=1`. `mdb_dump -a` leaves the unnamed database out, and our own examples showed it alone. 0.1.0's `load` passes over `integerkey=1`,
  and wants the notes and the stored keys that its own `dump` gave.
- **Fix:** `load` refuses `dupsort=1` from LMDB. `dump --as-stored` gives what 0.1.0 wants, and is the documented way back. The examples give both dumps.
- **No full fix:** the output of `mdb_dump -a` is the same bytes whether or not the unnamed database has rows, and a refusal would stop every load of `mdb_dump -s`.
  So `load` warns when all of its input is named databases from `mdb_dump`. `drop-in/conversion-misses-the-unnamed-database` shows it.
- **Tried:** a refusal in place of that warning. The script passed, and `command.peers`, `command.orders`, `lmdb/load-key-orders` and `lmdb/load-mixed-environment` failed.
  The first and third load `mdb_dump -a` of an environment with no other rows, so no rule on the input can satisfy both them and the script.
- **Also looked at:** Berkeley DB's `duplicates=1`, whose programs cannot run on the drop-in. A second value in the input is refused.
- **Cost:** a database with `MDB_DUPSORT` needs that line taken out of its dump.
- **Test:** the command's test of LMDB's environments, in `tools/cli/test.sh`.
