#!/usr/bin/env bash
# FetchContent works from a git URL, with Clang, and needs nothing that only the tests and tools use.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

make_repository
cat >CMakeLists.txt <<END
cmake_minimum_required(VERSION 3.22)
project(consumer C CXX)
include(FetchContent)
FetchContent_Declare(wharf GIT_REPOSITORY file://$work/repository GIT_TAG main)
FetchContent_MakeAvailable(wharf)
enable_testing()
add_subdirectory(examples)
END
absent=(-DCMAKE_DISABLE_FIND_PACKAGE_{GTest,CLI11,fmt,nlohmann_json,Boost,SQLite3,Python3}"=ON" --no-warn-unused-cli)
CC=clang CXX=clang++ build_and_test . "${absent[@]}" -DCMAKE_CXX_FLAGS=-O1
if grep -e -march= build/build.ninja; then exit 1; fi
