#!/usr/bin/env bash
# A Node program with local reads takes a snapshot on a standby, whose relay has begun to install a copy.
# Right: the event loop does not stand still until the timeout. CONTROL=1 has a standby that takes no copy.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
[[ -e $project/build/node/wharf.node ]] || cannot "build the Node package"
must put db t k v
role=copying
[[ ${CONTROL:-} == 1 ]] && role=cut-off
held=$(timeout 60 node - "$project/build" "$role" <<'JS'
(async () => {
  const [build, role] = process.argv.slice(2);
  const db = await require(`${build}/node`).open('db', { timeout: 2000, localReads: true });
  require('node:child_process').execFileSync(`${build}/bin/set-role`, ['db', role]);
  const began = performance.now();
  try {
    db.snapshot().close();
  } catch (error) {
    if (error.code !== 'WHARF_BUSY') throw error;
  }
  console.log(`${Math.round(performance.now() - began)}`);
  process.exit();
})();
JS
) || cannot "the program failed"
((held < 1900)) || wrong "the loop stood still for $held ms"
right "the loop went on"
