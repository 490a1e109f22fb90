#!/usr/bin/env bash
# A Level program makes an iterator with a range, and seeks to a key before that range.
# Right (abstract-level 3's README: "the iterator will reach its natural end"): it yields nothing, as with classic-level and memory-level.
# The suite's test "seek() respects range" lists these cases, but never runs them.
# CONTROL=1 seeks to a key after the range.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
[[ -f $project/build/node/wharf.node ]] || cannot "the Node package is not built"
cat >program.js <<'JS'
const { WharfLevel } = require(`${process.argv[2]}/level`);
async function main() {
  const level = new WharfLevel('db');
  await level.batch([...'0123456789'].map((key) => ({ type: 'put', key, value: key })));
  for (const [reverse, before, after] of [[false, '2', '8'], [true, '8', '2']]) {
    const keys = level.keys({ gte: '4', lte: '6', reverse });
    keys.seek(process.env.CONTROL === '1' ? after : before);
    console.log(...(await keys.all()));
  }
}
main();
JS
said=$(timeout 60 node program.js "$project/build/node") || cannot "the program failed; is abstract-level installed?"
[[ $said ]] && wrong "after seeks outside the range, the iterators yielded $(xargs <<<"$said")"
right "the iterators ended"
