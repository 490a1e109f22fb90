#!/usr/bin/env bash
# Another process holds an exclusive transaction, as a writer of the drop-in or of SQLite does. A Node service with `timeout: Infinity`
# asks for four new tables, reads a plain file, and calls process.exit(0). Those waits fill libuv's pool, which exit must join.
# Right: the loop's own work never waits for another process, and process.exit() is as a crash. With the default timeout each takes 10 s.
# CONTROL=1 creates the tables with db.update, which waits on the handle's own thread.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
[[ -f $project/build/node/wharf.node ]] || cannot "the Node package is not built"
cat >service.js <<'JS'
const fs = require('node:fs');
const { open } = require(process.argv[2]);
open('db', { timeout: Infinity }).then((db) => {
  for (const name of 'abcd') process.env.CONTROL === '1' ? db.update((txn) => txn.createTable(name)) : db.table(name);
  setTimeout(() => fs.readFile(__filename, () => fs.writeSync(1, 'read\n')), 200);
  setTimeout(() => (fs.writeSync(1, 'exiting\n'), process.exit(0)), 3000);
});
JS
coproc holder { exec python3 -c '
import time, wharf
txn = wharf.open("db").begin_exclusive()
print(flush=True)
time.sleep(60)'; }
read -ru "${holder[0]}" || cannot "the holder failed"
holder_id=$holder_PID && disown
tidy() { kill -9 "$holder_id"; }
{ timeout -s KILL 12 node service.js "$project/build/node" >said; } 2>/dev/null
status=$?
grep -q exiting said || cannot "the service failed"
grep -q read said && file="ended" || file="had not ended after 3 s"
((status == 0)) || wrong "process.exit() had not returned after 9 s, and fs.readFile $file"
[[ $file == ended ]] || wrong "fs.readFile $file"
right "the file was read, and the service exited"
