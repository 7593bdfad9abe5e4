#!/bin/sh
# The initramfs's init: loads the disk driver and runs the root file system's init.
set -e

mount -t devtmpfs devtmpfs /dev
for module in virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk; do
  insmod "/$module.ko"
done
mount -t ext4 -o errors=panic /dev/vda2 /mnt
mount --move /dev /mnt/dev
exec switch_root /mnt /init
