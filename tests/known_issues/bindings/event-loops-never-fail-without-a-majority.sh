#!/usr/bin/env bash
# A quorum's relay is away. A Node service and an asyncio service, each with a timeout of 1 s, make a commit every 0.5 s for 8 s.
# Right (standbys.md: "commits wait, and then fail with `busy`"; api.md: after a second "further ones wait unordered and give `busy`"):
# the later commits are refused. Only a blocking commit notices the stall, so here all are ordered, and stay in doubt with no end.
# CONTROL=1 has one blocking commit wait beside them.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
[[ -f $project/build/node/wharf.node ]] || cannot "the Node package is not built"
source "$here/hosts.bash"
cat >service.js <<'JS'
const { open } = require(process.argv[2]);
open('a/db', { timeout: 1000 }).then(async (db) => {
  const table = await db.table('orders');
  setInterval(() => db.put(table, 'node', 'paid').then(() => 'fulfilled', (error) => error.code).then((end) => console.log('node', end)), 500);
});
JS
cat >service.py <<'PY'
import asyncio, wharf.aio

async def main():
    db = await wharf.aio.open("a/db", timeout=1)
    table = await db.table("orders")
    async def put():
        try:
            await db.update(lambda txn: txn.put(table, b"aio", b"paid"))
            print("aio fulfilled", flush=True)
        except wharf.Error as error:
            print("aio", type(error).__name__, flush=True)
    tasks = []
    while True:
        tasks.append(asyncio.create_task(put()))
        await asyncio.sleep(0.5)

asyncio.run(main())
PY
start_cluster quorum
relay a && a=$!
await 30 '"$wharf" put a/db orders second paid' || cannot "the cluster did not form"
node service.js "$project/build/node" >>said 2>&1 & keep
python3 service.py >>said 2>&1 & keep
await 20 'grep "node fulfilled" said && grep "aio fulfilled" said' || cannot "the services failed: $(tail -1 said)"
kill -9 "$a" $(ps -o pid= --ppid "$a")
[[ ${CONTROL:-} == 1 ]] && "$wharf" put --timeout 2 a/db orders third paid 2>/dev/null
await 8 'grep "node WHARF_" said && grep "aio .*Error" said' || wrong "after 8 s with no relay, $(grep -vc fulfilled said) commits have failed, and the rest still wait"
right "commits are refused: $(grep -v fulfilled said | sort -u | xargs)"
