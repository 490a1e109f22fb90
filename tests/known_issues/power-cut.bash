# shellcheck shell=bash
# A disk with a volatile cache, whose power can be cut. Source it straight after lib.sh and disks.bash, since it starts the
# script again with mounts of its own: a copy of the mount in another namespace would outlive the cut. A script can have one such disk.
#   new_power_disk FOLDER ext4|ext4-no-journal|ext4-fast-commit|xfs|btrfs SIZE-IN-MIB     mounts a new file system on it
#   cut_power [PID...]     kills those processes (-PID for a group) at the instant of the cut, and mounts what is left
#   fail_writes PERCENT    so many writes fail, until the next such call or cut
# Nothing else may be using FOLDER at a cut. Of the writes that the disk had not been told to flush, each sector is then old or
# new: none, all, or any at random. So a write that was never synced is lost, and so may be one that only sync_file_range sent.
# The disk is a loop device over one file of FUSE, and lies in memory. If its program dies nothing hangs.
needs cc gcc
needs unshare util-linux
if [[ ! ${OWN_MOUNTS:-} ]]; then
  unshare --mount true || cannot "there are no mount namespaces"
  cd "$project" && rm -r "$work" && OWN_MOUNTS=1 exec unshare --mount bash "$here/${0##*/}" "$@"
fi
[[ -c /dev/fuse ]] || cannot "there is no /dev/fuse"
cat >power-disk.c <<'C'
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static struct Undo { struct Undo* earlier; size_t at, size; int too_late; char old[]; } *unflushed;
static char *disk, request[(1 << 20) + 8192];
static struct fuse_in_header* const header = (void*)request;
static int fuse, is_cut, failing_percent;

static void reply(int error, void* bytes, size_t size) {
  struct fuse_out_header out = {sizeof out + size, -error, header->unique};
  if (writev(fuse, (struct iovec[]){{&out, sizeof out}, {bytes, size}}, 2) < 0) perror("power-disk");
}
static void flush(void) {
  for (struct Undo* undo; (undo = unflushed); free(undo)) unflushed = undo->earlier;
}
// Newest first. A sector that survives keeps that version.
static void lose_cache(size_t disk_size) {
  char* survived = calloc(disk_size / 512, 1);
  const int tenths = (int[]){0, 1, 5, 9, 10}[rand() % 5];
  for (struct Undo* undo = unflushed; undo; undo = undo->earlier) {
    for (size_t at = undo->at; at < undo->at + undo->size; at += 512) {
      if (!undo->too_late && rand() % 10 < tenths) survived[at / 512] = 1;
      if (!survived[at / 512]) memcpy(disk + at, undo->old + (at - undo->at), 512);
    }
  }
  free(survived);
  flush();
}
// A write of less than a sector is an order: "cut PID...", "on", or "fail PERCENT".
static void write_disk(size_t disk_size, size_t at, size_t size, char* bytes) {
  if (size < 512) {
    bytes[size] = 0;
    failing_percent = 0;
    if (sscanf(bytes, "fail %d", &failing_percent) == 1) return;
    if (!(is_cut = bytes[0] == 'c')) lose_cache(disk_size);
    for (char* next = bytes + 3; is_cut && atoi(next);) kill(strtol(next, &next, 10), SIGKILL);
    return;
  }
  struct Undo* undo = malloc(sizeof *undo + size);
  *undo = (struct Undo){unflushed, at, size, is_cut};
  memcpy((unflushed = undo)->old, disk + at, size);
  memcpy(disk + at, bytes, size);
}

int main(int count, char** words) {
  const size_t size = atol(words[2]) << 20;
  char options[80];
  sprintf(options, "fd=%d,rootmode=100000,user_id=0,group_id=0", fuse = open("/dev/fuse", O_RDWR));
  if (!(disk = calloc(size, 1)) || mount("power-disk", words[1], "fuse", 0, options) != 0 || daemon(0, 0) != 0) return 1;
  prctl(57, 1, 0, 0, 0);  // PR_SET_IO_FLUSHER
  srand(time(NULL) + getpid());
  for (;;) {
    if (read(fuse, request, sizeof request) < 0) {
      if (errno == EINTR || errno == ENOENT) continue;
      return 0;  // it has been unmounted
    }
    struct fuse_write_in* io = (void*)(header + 1);  // a read starts alike
    switch (header->opcode) {
      case FUSE_INIT: reply(0, &(struct fuse_init_out){7, 31, .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES, .max_write = 1 << 20, .max_pages = 256}, sizeof(struct fuse_init_out)); break;
      case FUSE_GETATTR: case FUSE_SETATTR: reply(0, &(struct fuse_attr_out){1 << 20, .attr = {1, size, .mode = S_IFREG | 0600, .nlink = 1}}, sizeof(struct fuse_attr_out)); break;
      case FUSE_OPEN: reply(0, &(struct fuse_open_out){.open_flags = FOPEN_DIRECT_IO}, sizeof(struct fuse_open_out)); break;
      case FUSE_READ: reply(0, disk + io->offset, io->offset + io->size <= size ? io->size : 0); break;
      case FUSE_WRITE:
        if (io->size >= 512 && rand() % 100 < failing_percent) { reply(EIO, NULL, 0); break; }
        write_disk(size, io->offset, io->size, (char*)(io + 1)), reply(0, &(struct fuse_write_out){io->size}, 8); break;
      case FUSE_FSYNC: if (!is_cut) flush();  // and on
      case FUSE_FLUSH: case FUSE_RELEASE: case FUSE_DESTROY: reply(0, NULL, 0); break;
      case FUSE_FORGET: case FUSE_BATCH_FORGET: case FUSE_INTERRUPT: break;
      default: reply(ENOSYS, NULL, 0);
    }
  }
}
C
cc -O2 -o power-disk power-disk.c || cannot "the disk's program does not compile"

new_power_disk() {
  power_folder=$work/$1 power_kind=$2
  touch power-image && ./power-disk "$work/power-image" "$3" || cannot "FUSE cannot be mounted"
  undo+=("umount --lazy ${work@Q}/power-image")
  device=$(losetup --find --show power-image) || cannot "there is no loop device"
  undo+=("losetup --detach $device")
  case $2 in
    ext4) needs mkfs.ext4 e2fsprogs && mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$device" ;;
    ext4-no-journal) needs mkfs.ext4 e2fsprogs && mkfs.ext4 -q -b 4096 -O ^has_journal -E nodiscard,lazy_itable_init=0 "$device" ;;
    ext4-fast-commit) needs mkfs.ext4 e2fsprogs && mkfs.ext4 -q -b 4096 -O fast_commit -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$device" ;;
    btrfs) needs mkfs.btrfs btrfs-progs && mkfs.btrfs -q -K "$device" ;;
    xfs) needs mkfs.xfs xfsprogs && mkfs.xfs -q -K "$device" ;;
  esac >/dev/null || cannot "mkfs.$2 fails"
  mount_at "$1" -t "${2%%-*}" "$device"
}

fail_writes() { echo "fail $1" 1<>"$work/power-image"; }

cut_power() {
  echo "cut $*" 1<>"$work/power-image"
  local tries=0
  until umount "$power_folder" 2>/dev/null; python3 -Ic "import os; os.open('$device', os.O_EXCL)" 2>/dev/null; do ((++tries < 200)) && sleep 0.01 || cannot "the disk is still in use after the cut"; done
  blockdev --flushbufs "$device"
  echo on 1<>"$work/power-image"
  blockdev --flushbufs "$device"
  [[ $power_kind == ext4-fast-commit ]] && mount -t ext4 "$device" "$power_folder" 2>/dev/null && return
  [[ $power_kind == ext4-* ]] && e2fsck -fy "$device" >"$work/fsck" 2>&1 # as at a boot
  mount -t "${power_kind%%-*}" "$device" "$power_folder" || cannot "the file system did not survive the cut"
}
