#!/bin/sh
# Runs the compiler, and then renames sections in the object that it made. src/CMakeLists.txt says why.
# Usage: group-hot-code.sh OBJCOPY FILE_OF_ITS_OPTIONS COMPILER ARGUMENT...
objcopy=$1 options=$2
shift 2
"$@" || exit
while [ $# -gt 1 ] && [ "$1" != -o ]; do shift; done
# It only saves time. So an object that objcopy cannot read, such as Clang's for link-time optimization, stays as it is.
if "$objcopy" "@$options" "$2" "$2.grouped" 2>/dev/null; then mv "$2.grouped" "$2"; fi
