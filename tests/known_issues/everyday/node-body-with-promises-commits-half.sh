#!/usr/bin/env bash
# The body of a Node update maps an async function over its items, which writes before and after an await.
# Right: both writes are committed, or neither is. CONTROL=1 makes the body itself async.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
[[ -e $project/build/node/wharf.node ]] || cannot "build the Node package"
rows=$(timeout 60 node - "$project/build" <<'JS'
(async () => {
  const db = await require(`${process.argv[2]}/node`).open('db');
  const table = await db.table('t');
  async function write(txn) {
    txn.put(table, 'first', 'half');
    await undefined;
    txn.put(table, 'second', 'half');
  }
  const body = process.env.CONTROL === '1' ? write : (txn) => [txn].map((each) => write(each).catch(() => {}));
  await db.update(body).catch(() => {});
  console.log(`${['first', 'second'].filter((key) => db.get(table, key) !== undefined).length}`);
  await db.close();
})();
JS
) || cannot "the program failed"
((rows != 1)) || wrong "one write of two was committed"
right "$rows writes of two were committed"
