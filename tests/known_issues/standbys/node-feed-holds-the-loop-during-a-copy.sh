#!/usr/bin/env bash
# A Node program follows the feed on a standby, whose relay begins to install a copy between two of the feed's commits.
# Right (node.md: "A wait takes no thread"): the event loop goes on while the feed waits. CONTROL=1 has a standby that takes no copy.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
[[ -e $project/build/node/wharf.node ]] || cannot "build the Node package"
must put db t k v
must feed enable db t
role=copying
[[ ${CONTROL:-} == 1 ]] && role=cut-off
ticks=$(timeout 60 node - "$project/build" "$role" <<'JS'
(async () => {
  const [build, role] = process.argv.slice(2);
  const db = await require(`${build}/node`).open('db', { timeout: 2000 });
  const feed = db.feed(db.read((snapshot) => snapshot.point()));
  await db.put(await db.table('t'), 'k', 'w');
  await feed.next();
  require('node:child_process').execFileSync(`${build}/bin/set-role`, ['db', role]);
  let ticks = 0;
  const ticked = new Promise((resolve) => setInterval(() => ++ticks === 5 && resolve(), 10));
  await Promise.race([ticked, feed.next().catch(() => {})]);
  console.log(`${ticks}`);
  process.exit();
})();
JS
) || cannot "the program failed"
((ticks >= 5)) || wrong "the loop stood still until the feed gave up"
right "the loop went on while the feed waited"
