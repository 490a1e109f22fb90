#!/usr/bin/env bash
# Newcomers keep five large transactions ahead of a sixth on the same table, until that one may take the last place. The disk
# fills just as it commits, and each ends before it has merged its rows. They use the build with named steps for that timing.
# Right: another table can then be dropped. CONTROL=1 leaves out the newcomers' last round, so one place stays free.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
needs c++ g++
cat >crowd.cpp <<'C'
#include <unistd.h>
#include <string>
#include "platform/instrumented/hooks.h"
#include "wharf/wharf.h"
using namespace wharf;

void commit_large(int number) {
  Database db = Database::open("disk/db");
  const Table table = db.table("large");
  db.update([&](Transaction& txn) {
    const bool splits_leaves = number == 11;  // the first of the last round, which so needs much room
    for (int row = 0; row < 1500000; row += 150) {
      const std::string place = std::to_string(100000000 + row), own = std::to_string(number);
      for (const char* part : {"a", "b", "c"})
        txn.put(table, (splits_leaves ? place : own + "+" + place) + part, std::string(splits_leaves ? 400 : 40, 'w'));
    }
  });
}

int main(int count, char** words) {
  const bool is_newcomer = count > 1;
  instrumented::on_step([=, newcomers = 0](std::string_view step) mutable {
    if (step == "txn.published") _exit(!is_newcomer && system("cat /dev/zero >disk/filler 2>/dev/null") == -1);
    if (step != "txn.before_publish" || is_newcomer || (getenv("CONTROL") && newcomers == 10)) return;
    for (int round = 0; round < 5; ++round)
      if (system(("./crowd " + std::to_string(++newcomers)).c_str()) != 0) _exit(1);
  });
  commit_large(is_newcomer ? atoi(words[1]) : 0);
  return 1;
}
C
c++ -std=c++20 -DWHARF_HOOKS -I"$project"/{src,include} crowd.cpp "$project/build/src/libwharf_instrumented.a" -lisal -o crowd || cannot "the program does not compile"
mount_at disk -t tmpfs -o size=400M none
python3 -c '
import wharf
with wharf.open("disk/db") as db:
    for name, rows in ("large", 1500000), ("old", 1000): db.bulk_load(db.table(name), ((b"%d" % (100000000 + i), b"v" * 100) for i in range(rows)))'
said=$(timeout 300 python3 -W ignore - 2>&1 <<'P'
import contextlib, os, sys, wharf
with wharf.open("disk/db") as db:
    old = db.table("old")
    if os.system("./crowd") != 0: sys.exit(77)
    for size in 200000, 10000, 1000:  # takes the room that the log gives back, and then the last free pages
        os.system("cat /dev/zero >>disk/filler 2>/dev/null")
        with contextlib.suppress(wharf.NoSpaceError):
            while True: db.update(lambda txn: txn.put(old, os.urandom(8), bytes(size)))
    try: db.update(lambda txn: txn.drop_table(old))
    except wharf.NoSpaceError as error: sys.exit(str(error))
P
)
case $? in
  0) right "the table was dropped" ;;
  1) wrong "$said" ;;
  *) cannot "the set-up failed or hung" ;;
esac
