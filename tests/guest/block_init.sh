#!/bin/sh
# The init of block_initrd: loads the disk driver, describes the disk, and runs the block workload.
set -e

mount -t devtmpfs devtmpfs /dev
mount -t sysfs sysfs /mnt
for module in virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk; do
  insmod "/$module.ko"
done
cd /mnt/block/vda
serial=$(cat serial)
echo "serial=$serial queues=$(echo mq/*) cache=$(cat queue/write_cache)"
# These requests need no volume, so they overtake the others during a stall.
(while sleep 0.1; do [ "$(cat serial)" = "$serial" ] || echo "FAULT serial"; done) &
exec /block_workload
