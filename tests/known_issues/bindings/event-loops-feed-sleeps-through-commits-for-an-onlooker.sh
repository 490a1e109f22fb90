#!/usr/bin/env bash
# A user who may only read the files follows the feed, with wharf.aio and with Node. Short programs (`wharf put`) then commit five rows.
# Right: each follower gets all five commits, as the blocking follower beside them does.
# CONTROL=1 lets that user write the files, so that the followers are no onlookers.
source "$(dirname "$0")/../lib.sh"
needs node nodejs
((EUID == 0)) || cannot "needs root, to act as another user"
[[ -f $project/build/node/wharf.node ]] || cannot "the Node package is not built"
cat >follow.py <<'PY'
import asyncio, concurrent.futures.thread, os, sys
import wharf.aio
os.setgid(61002), os.setuid(61002)

async def with_asyncio():
    db = await wharf.aio.open("db", read_only=True)
    with db.snapshot() as snapshot:
        point = snapshot.point()
    print("ready", flush=True)
    async for commit in db.feed(point):
        print("commit", flush=True)

if sys.argv[1] == "aio":
    asyncio.run(with_asyncio())
db = wharf.open("db", read_only=True)
with db.snapshot() as snapshot:
    point = snapshot.point()
print("ready", flush=True)
for commit in db.feed(point, follow=True):
    print("commit", flush=True)
PY
cat >follow.js <<'JS'
const { open } = require(process.argv[2]);
process.setgid(61002), process.setuid(61002);
open('db', { readOnly: true }).then(async (db) => {
  const point = db.read((snapshot) => snapshot.point());
  console.log('ready');
  for await (const commit of db.feed(point)) console.log('commit');
});
JS
"$wharf" put db orders first paid && "$wharf" feed enable db --all >/dev/null || cannot "no database can be made"
if [[ ${CONTROL:-} == 1 ]]; then chmod 777 . && chmod 666 db; else chmod 755 . && chmod 644 db; fi
followers=()
tidy() { kill -9 "${followers[@]}"; }
for name in aio blocking node; do
  if [[ $name == node ]]; then command=(node follow.js "$project/build/node"); else command=(python3 follow.py $name); fi
  "${command[@]}" >$name 2>&1 &
  followers+=($!) && disown
  for _ in {1..200}; do [[ -s $name ]] && break || sleep 0.1; done
  [[ $(<$name) == ready ]] || cannot "the $name follower failed: $(tail -1 $name)"
done
sleep 1
# The followers miss the moments in which a writer lives. A pause makes that certain.
kill -STOP "${followers[@]}"
for number in {1..5}; do "$wharf" put db orders "$number" paid || cannot "a put failed"; done
kill -CONT "${followers[@]}"
got() { grep -c '^commit' "$1"; }
for _ in {1..100}; do (($(got aio) + $(got node) + $(got blocking) == 15)) && right "each follower got all five commits" || sleep 0.1; done
wrong "after 10 s, of five commits asyncio has $(got aio), Node $(got node) and the blocking follower $(got blocking)$(cat aio node | grep -vm 1 '^ready\|^commit')"
