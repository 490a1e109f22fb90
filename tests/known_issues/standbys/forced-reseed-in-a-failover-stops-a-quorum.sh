#!/usr/bin/env bash
# A quorum's primary dies, and a standby's kernel is made to reseed its random numbers just then. A shim stands in for the vDSO,
# since a real reseed would reach the whole machine. Right: commits go on. CONTROL=1 leaves out the reseed.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
needs cc gcc
[[ -e /sys/bus/platform/drivers/vmgenid ]] || cannot "the kernel has no vmgenid driver"
cc -w -shared -fPIC -o reseeds.so -xc - <<'C' || cannot "the shim does not compile"
#include <dlfcn.h>
#include <elf.h>
#include <stddef.h>
#include <unistd.h>

static long getrandom(void* bytes, size_t size, unsigned flags, unsigned long* state, size_t state_size) {
  if (bytes == NULL) return *(unsigned*)state = 144, 0;
  state[16] = access("reseeded", F_OK) == 0 ? 7 : 5;
  return 1;
}
static struct Image {
  Elf64_Ehdr file;
  Elf64_Shdr sections[3];
  Elf64_Sym symbol;
  char name[32];
} image = {
    {.e_shoff = offsetof(struct Image, sections), .e_shnum = 3},
    {{0},
     {.sh_type = SHT_DYNSYM, .sh_link = 2, .sh_offset = offsetof(struct Image, symbol), .sh_size = sizeof(Elf64_Sym)},
     {.sh_offset = offsetof(struct Image, name)}},
    {0},
    "shim_getrandom"};
unsigned long getauxval(unsigned long type) {
  if (type != AT_SYSINFO_EHDR) return ((unsigned long (*)(unsigned long))dlsym((void*)-1, "getauxval"))(type);
  image.symbol.st_value = (char*)getrandom - (char*)&image;
  return (unsigned long)&image;
}
C
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
b.stop()
os.environ["LD_PRELOAD"] = "./reseeds.so"
b.start()
del os.environ["LD_PRELOAD"]
await_(lambda: a.is_well(2) and b.is_well(), "b is back")
time.sleep(2)
a.kill()
if not CONTROL:
    open("reseeded", "w").close()
if comes_true(lambda: any(command("put", host.db, "t", "k", "v", "--timeout", 1)[0] == 0 for host in (b, c)), 15):
    right("commits go on")
wrong("no commit in 15 s")
END
