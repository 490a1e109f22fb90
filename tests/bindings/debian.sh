# shellcheck shell=bash
# Fetches from the system's Debian mirror without installing anything or changing apt's own state.

# Usage: fetch_debian FOLDER download|source PACKAGE... Does nothing if FOLDER is there from an earlier run.
fetch_debian() {
  local folder=$1 verb=$2 type=deb state
  shift 2
  if [[ -d $folder ]]; then return; fi
  if [[ $verb == source ]]; then type=deb-src; fi
  rm -rf "$folder.part"
  state=$folder.part/apt
  mkdir -p "$state/lists/partial" "$state/sources"

  # Debian's own sources, in either of the two formats, as that type.
  if [[ -f /etc/apt/sources.list.d/debian.sources ]]; then
    sed "s/^Types:.*/Types: $type/" /etc/apt/sources.list.d/debian.sources >"$state/sources/debian.sources"
  else
    sed -n "s/^deb /$type /p" /etc/apt/sources.list >"$state/sources/debian.list"
  fi
  local apt=(apt-get --quiet=2 -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts="$state/sources"
    -o Dir::State::Lists="$state/lists" -o Dir::Cache="$state" -o Acquire::Retries=3)
  "${apt[@]}" update
  (cd "$folder.part" && "${apt[@]}" "$verb" "$@")
  rm -r "$state"
  mv "$folder.part" "$folder"
}
