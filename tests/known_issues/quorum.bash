# shellcheck shell=bash
# Source this after lib.sh. `trial` runs the Python program on its standard input, which may import quorum.py, and ends the
# script with its verdict.
needs etcd etcd-server
[[ -x $project/build/bin/wharf-relay ]] || cannot "build wharf-relay first"
trial() {
  local said
  cat >trial.py
  said=$(PROJECT=$project PYTHONPATH=$PYTHONPATH:$here timeout 85 "${PYTHON:-python3}" trial.py)
  case $? in
    0) right "$said" ;;
    10) wrong "$said" ;;
    *) cannot "${said:-the trial failed}" ;;
  esac
}
