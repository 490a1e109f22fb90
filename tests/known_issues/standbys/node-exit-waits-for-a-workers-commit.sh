#!/usr/bin/env bash
# A Node program calls process.exit() while a worker has a commit that its quorum does not confirm.
# Right: it ends at once, as it does if the main thread made that commit. CONTROL=1 has the main thread make it.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
[[ -e $project/build/node/wharf.node ]] || cannot "build the Node package"
must put db t k v
cat >program.js <<'JS'
const { Worker, isMainThread, parentPort } = require('node:worker_threads');
const build = `${process.env.PROJECT}/build`;
async function commit(then) {
  const db = await require(`${build}/node`).open('db', { timeout: 6000 });
  const table = await db.table('t');
  require('node:child_process').execFileSync(`${build}/bin/set-role`, ['db', 'unheard']);
  db.put(table, 'k', 'unconfirmed').catch(() => {});
  setTimeout(then, 500);
}
function leave() {
  require('node:fs').writeSync(1, `${Date.now()}`);
  process.exit();
}
if (!isMainThread) commit(() => parentPort.postMessage('ordered'));
else if (process.env.CONTROL === '1') commit(leave);
else new Worker(__filename).on('message', leave);
JS
left_at=$(PROJECT=$project timeout 60 node program.js) || cannot "the program failed"
waited=$(($(date +%s%3N) - left_at))
((waited < 4000)) || wrong "the exit took $waited ms"
right "the exit took $waited ms"
