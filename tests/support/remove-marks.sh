#!/usr/bin/env bash
# Deletes the marks that clusters in a test's folder have left outside it. Each holds its database's path.
# Usage: remove-marks.sh FOLDER
folder=$(realpath -m "${1:?name the folder}")
find "$(dirname "$folder")" /var/lib/wharf /var/tmp -maxdepth 1 -type f -name '.wharf-*' -print0 2>/dev/null |
  xargs -0r grep -lsZF "$folder/" | xargs -0r rm -f
