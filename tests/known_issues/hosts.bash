# shellcheck shell=bash
# Source it after lib.sh. `with_hosts` runs the Python program on its standard input with hosts.py, and ends the script with its verdict.
with_hosts() {
  WHARF=$wharf PROJECT=$project PYTHONPATH=$PYTHONPATH:$here python3 -
  exit
}
