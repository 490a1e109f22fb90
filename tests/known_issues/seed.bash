# shellcheck shell=bash
# For bugs that only the simulator has shown. Source it after lib.sh.
# A seed belongs to one version of the source, so a pass proves no cure.
judge_seed() {
  local simulator=$project/build/bin/wharf-sim
  [[ -x $simulator ]] || cannot "build wharf-sim first"
  "$simulator" --seeds "$1" >said 2>&1
  case $? in
    0) right "the seed breaks no promise" ;;
    1) wrong "$(grep -m 1 '^VIOLATION' said)" ;;
    *) cannot "$(tail -n 1 said)" ;;
  esac
}
