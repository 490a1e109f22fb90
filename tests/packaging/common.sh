# shellcheck shell=bash
# Sourced by each packaging test, whose arguments are SOURCE_FOLDER BUILD_FOLDER. Leaves it in a new folder.
set -euo pipefail
source_folder=$1
export build_folder=$2
work=$(mktemp -d)
remove_marks=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../support/remove-marks.sh")
trap 'rm -rf "$work"; "$remove_marks" "$work"' EXIT
cd "$work"
cp -r "$source_folder/examples" .

# A git repository of the source as it is now, committed or not, at file://$work/repository.
make_repository() {
  mkdir -p repository
  cp -r "$source_folder/command" repository
  local part
  for part in CMakeLists.txt CHANGELOG.md LICENSE MANIFEST.in pyproject.toml setup.py package.json package-lock.json \
    .gitignore bindings cmake include src; do
    cp -r "$source_folder/$part" repository
  done
  git -C repository init --quiet --initial-branch=main
  git -C repository add --all
  git -C repository -c user.name=Test -c user.email=test@example.org commit --quiet --message=Snapshot
}

# Usage: build_and_test PROJECT_FOLDER CMAKE_ARGUMENTS...
build_and_test() {
  cmake -G Ninja -B build -S "$@"
  cmake --build build
  ctest --test-dir build --output-on-failure --no-tests=error
}

# Fails if any of these binaries loads a library from outside this folder, other than those that every system has.
check_self_contained() {
  ldd "$@" >loaded
  grep -F "=> $(realpath "$work")/" loaded | grep libisal
  if grep '=>' loaded | grep -vF "=> $(realpath "$work")/" | grep -vE '^\slib(c|m|resolv|gcc_s|stdc\+\+|z)\.so'; then exit 1; fi
}
