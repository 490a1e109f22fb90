#!/usr/bin/env bash
# As the script that it runs, but the copy is a new file, and is opened through a mount with no extended attributes.
NO_ATTRIBUTES=1 exec "$(dirname "$0")/copy-whose-failed-sync-was-ignored-takes-commits.sh"
