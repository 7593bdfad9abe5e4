#!/bin/sh
# The guest's init. Replaces, verifies and trims files until a line arrives on the console. A failed
# command ends init, which makes the kernel panic.
set -eo pipefail

mount -t proc proc /proc
mount -t tmpfs tmpfs /tmp
mkdir /data

# The checksum is taken in memory, before the data has been on the disk.
replace_file() {
  head -c $((RANDOM * 32 + 1)) /dev/urandom > "/tmp/$1"
  (cd /tmp && sha256sum "$1") > "/data/$1.sha256"
  dd if="/tmp/$1" of="/data/$1.new" bs=64k conv=fsync status=none
  mv "/data/$1.new" "/data/$1"
  rm "/tmp/$1"
}

verify_files() {
  sync
  echo 3 > /proc/sys/vm/drop_caches
  cd /data
  cat "$@" | sha256sum -c -s
}

(read -r _ < /dev/console && touch /tmp/stop) &
round=0
while [ ! -e /tmp/stop ]; do
  first=file-$((round * 2 % 200))
  second=file-$((round * 2 % 200 + 1))
  replace_file "$first" &
  replace_file "$second"
  wait $!
  verify_files "$first.sha256" "$second.sha256"
  [ $((round % 10)) -ne 0 ] || fstrim /
  round=$((round + 1))
  echo "finished round $round on a disk of $(($(blockdev --getsize64 /dev/vda) / 512)) sectors"
done

verify_files ./*.sha256
if dmesg | grep -E 'I/O error|EXT4-fs (error|warning)'; then exit 1; fi
mount -o remount,ro /
echo "workload passed"
poweroff -f
