# shellcheck shell=bash
# Source this after lib.sh. `program <<'CPP'` builds ./try from the text, with program.h before it.
program() {
  needs g++ g++
  cat >try.cpp
  g++ -std=c++20 -O1 -w -include "$here/program.h" -I"$project/include" try.cpp -L"$project/build/lib" -lwharf \
    -Wl,-rpath,"$project/build/lib" -pthread -o try || cannot "the program does not compile"
}

# verdict ARGUMENTS...: runs it, and passes on what it says.
verdict() {
  local said
  said=$(timeout 70 ./try "$@" 2>&1)
  case $? in
    0) right "$said" ;;
    1) wrong "$said" ;;
    *) cannot "the program ended with status $?: $said" ;;
  esac
}
