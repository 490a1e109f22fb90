#!/usr/bin/env bash
# A loader has train/data.mdb and test/data.mdb open. Their temporary folder is deleted, and it forks a worker.
# Right (lmdb-drop-in.md: no name is needed if "the whole folder was deleted while the parent has it open"): the worker reads.
# CONTROL=1 opens only one.
source "$(dirname "$0")/../lib.sh"
said=$(python3 -W ignore - 2>&1 <<'P'
import os, shutil, wharf
dbs = []
for name in ["train"] if os.environ.get("CONTROL") else ["train", "test"]:
    os.makedirs("tmp/" + name); db = wharf.open(f"tmp/{name}/data.mdb"); dbs.append(db)
    db.update(lambda x: x.put(x.create_table("t"), b"k", name.encode()))
shutil.rmtree("tmp")
if os.fork() == 0:
    try:
        with dbs[0].snapshot() as s: print(s.get(s.find_table("t"), b"k").decode(), flush=True)
    except wharf.Error as e: print(e, flush=True)
    os._exit(0)
os.wait()
P
)
[[ $said == train ]] && right "it reads" || wrong "$said"
