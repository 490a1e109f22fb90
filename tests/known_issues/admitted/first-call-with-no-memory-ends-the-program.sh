#!/usr/bin/env bash
# A program loads Wharf with dlopen. Another of its threads uses up the address space, and then makes its first call.
# Right: the call fails, and the program goes on. CONTROL=1 makes one call beforehand.
source "$(dirname "$0")/../lib.sh"
cc -pthread -o program -xc - <<'C' || cannot "the program does not compile"
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/resource.h>
static int (*open_db)(const char*, void*, void**);
static void* call(void* control) {
  void* db;
  if (*(char*)control == '1') open_db("no/db", NULL, &db);
  if (setrlimit(RLIMIT_AS, &(struct rlimit){1, 1}) != 0) exit(2);
  for (size_t bytes = 2048; bytes > 0; --bytes)
    while (malloc(bytes) != NULL) continue;
  exit(open_db("no/db", NULL, &db) == 0);
}
int main(int count, char** words) {
  void* library = dlopen(words[1], RTLD_NOW);
  pthread_t thread;
  if (library == NULL) return 2;
  open_db = dlsym(library, "wharf_open");
  if (pthread_create(&thread, NULL, call, words[2]) == 0) pthread_join(thread, NULL);
  return 2;
}
C
./program "$project/build/lib/libwharf.so" "${CONTROL:-0}"
case $? in 0) right "the call failed" ;; 127) wrong "the program was ended" ;; *) cannot "the program failed" ;; esac
