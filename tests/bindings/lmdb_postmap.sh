#!/usr/bin/env bash
# Runs Postfix's postmap on the drop-in. Postfix is only unpacked: no service starts, and no mail is sent.
# Usage: DROP_IN_FOLDER DOWNLOAD_FOLDER WHARF_COMMAND
set -euo pipefail
# shellcheck source=tests/bindings/debian.sh
source "$(dirname "$0")/debian.sh"
drop_in=$1
fetch_debian "$2/postfix" download postfix postfix-lmdb

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
for package in "$2"/postfix/*.deb; do dpkg-deb --extract "$package" "$work"; done
cd "$work"
plugins=$work/usr/lib/postfix
mkdir config
echo "lmdb $plugins/postfix-lmdb.so dict_lmdb_open mkmap_lmdb_open" >config/dynamicmaps.cf
# Postfix wants accounts of its own to exist, and only looks these up.
cat >config/main.cf <<END
compatibility_level = 3.6
meta_directory = $work/config
shlib_directory = $plugins
myhostname = mail.example.org
inet_interfaces = loopback-only
inet_protocols = ipv4
mail_owner = daemon
setgid_group = mail
smtputf8_enable = no
END
touch --date='1 minute ago' config/main.cf # Postfix waits for a fresh file to settle

on_lmdb() { LD_LIBRARY_PATH=$plugins usr/sbin/postmap -c config "$@"; }
on_wharf() { LD_LIBRARY_PATH=$drop_in:$plugins usr/sbin/postmap -c config "$@"; }

seq 50000 | awk '{ print "user" $1 "@example.org\tbox" $1 }' | tee real >wharf
for library in lmdb wharf; do
  map=lmdb:${library/lmdb/real}
  {
    "on_$library" "$map"
    "on_$library" -q user777@example.org "$map"
    "on_$library" -q nobody@example.org "$map" || echo absent
    echo "new@example.org added" | "on_$library" -i "$map"
    echo "user1@example.org replaced" | "on_$library" -i -r "$map"
    "on_$library" -d user2@example.org "$map"
    "on_$library" -s "$map"
    sed -i '100,$d' "${map#lmdb:}"
    "on_$library" "$map"
    "on_$library" -s "$map"
  } >"$library.txt"
done
cmp lmdb.txt wharf.txt
[[ $(head -1 wharf.txt) == box777 && $(wc -l <wharf.txt) == 50101 ]]
head -c 8 wharf.lmdb | grep -q Wharf

before=$(cksum real.lmdb)
[[ $(on_wharf -q user1@example.org lmdb:real) == box1 ]]
[[ $(cksum real.lmdb) == "$before" && ! -e real.lmdb-commits ]]

# One in a format that the real library cannot read is refused, and the message says how to convert it.
cp real.lmdb readable.lmdb
printf '\2' | dd of=real.lmdb bs=1 seek=20 conv=notrunc status=none
before=$(cksum real.lmdb)
if on_wharf -q user1@example.org lmdb:real 2>refusal.txt; then exit 1; fi
grep 'mdb_dump -n real.lmdb | wharf load' refusal.txt
[[ $(cksum real.lmdb) == "$before" && ! -e real.lmdb-commits ]]
mv readable.lmdb real.lmdb

# The command in that message works.
mdb_dump -n real.lmdb | "$3" load moved.lmdb
cmp <(on_lmdb -s lmdb:real) <(on_wharf -s lmdb:moved)
