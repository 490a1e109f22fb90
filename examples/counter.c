/* Processes take numbers from one counter through the C API. Usage: counter NEW_DATABASE */
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
#include <wharf/wharf_c.h>

enum { process_count = 4, numbers_each = 100 };

static const wharf_bytes key = {"next", 4};

struct counter {
  wharf_table table;
  unsigned char taken[2]; /* big-endian */
};

static void check(wharf_status status) {
  if (status == WHARF_OK) return;
  fputs(wharf_error_message(), stderr);
  exit(1);
}

static wharf_status take_number(void* context, wharf_txn* txn) {
  struct counter* counter = context;
  wharf_bytes value = {"\0", 2}; /* left as it is if the key is absent */
  const wharf_status status = wharf_get(txn, counter->table, key, &value);
  if (status > WHARF_OK) return status;

  const unsigned char* last = value.data;
  const int number = (last[0] << 8 | last[1]) + 1;
  counter->taken[0] = number >> 8;
  counter->taken[1] = number & 0xff;
  return wharf_put(txn, counter->table, key, (wharf_bytes){counter->taken, sizeof counter->taken});
}

int main(int argc, char** argv) {
  if (argc != 2) return fputs("usage: counter NEW_DATABASE\n", stderr), 2;
  wharf_db* db = NULL;
  struct counter counter;
  check(wharf_open(argv[1], NULL, &db));
  check(wharf_open_table(db, "counters", &counter.table));

  for (int process = 0; process < process_count; ++process) {
    if (fork() != 0) continue;
    for (int i = 0; i < numbers_each; ++i) check(wharf_update(db, take_number, &counter, NULL));
    _exit(0);
  }
  while (wait(NULL) > 0) continue;

  check(wharf_update(db, take_number, &counter, NULL));
  wharf_close(db);
  const int last = counter.taken[0] << 8 | counter.taken[1];
  printf("the last number taken is %d\n", last);
  return last == process_count * numbers_each + 1 ? 0 : 1;
}
