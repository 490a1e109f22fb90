#!/usr/bin/env bash
# A program dies with its database open, and a script copies the folder with Python's shutil.copytree.
# Right: the copy reports no error. CONTROL=1 lets the program close.
source "$(dirname "$0")/../lib.sh"
source "$support/admitted/common.bash"

{ mkdir data && "$wharf" put data/db t k v; } || cannot "the set-up failed"
python3 -c 'import os, wharf; db = wharf.open("data/db"); db.close() if os.environ["CONTROL"] == "1" else os._exit(0)'
said=$(python3 -c 'import shutil; shutil.copytree("data", "copy")' 2>&1) || wrong "$(brief "${said##*$'\n'}")"
right "the folder was copied"
