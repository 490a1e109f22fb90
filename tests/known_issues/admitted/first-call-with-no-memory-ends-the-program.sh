#!/usr/bin/env bash
# A program loads Wharf with dlopen, uses up its address space, and then makes its first call.
# Right: the call fails, and the program goes on. CONTROL=1 makes one call beforehand.
source "$(dirname "$0")/../lib.sh"
cc -o program -xc - <<'C' || cannot "the program does not compile"
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(int count, char** words) {
  void *library = dlopen(words[1], RTLD_NOW), *db;
  if (library == NULL) return 2;
  int (*open_db)(const char*, void*, void**) = dlsym(library, "wharf_open");
  if (*words[2] == '1') open_db("no/db", NULL, &db);
  if (setrlimit(RLIMIT_AS, &(struct rlimit){1, 1}) != 0) return 2;
  for (size_t bytes = 2048; bytes > 0; --bytes)
    while (malloc(bytes) != NULL) continue;
  return open_db("no/db", NULL, &db) == 0;
}
C
./program "$project/build/lib/libwharf.so" "${CONTROL:-0}"
case $? in 0) right "the call failed" ;; 127) wrong "the program was ended" ;; *) cannot "the program failed" ;; esac
