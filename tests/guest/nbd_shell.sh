#!/bin/sh
# The init of nbd_initrd: relays the gateway's socket to the port $gateway_port of QEMU's host, and
# runs a shell on the console.
set -e

mkdir -p /sys /run/buddy
mount -t devtmpfs devtmpfs /dev
mount -t proc proc /proc
mount -t sysfs sysfs /sys
for module in virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci \
  failover net_failover virtio_net nbd; do
  insmod "/$module.ko"
done
ifconfig eth0 10.0.2.15
# shellcheck disable=SC2154 # The kernel's command line sets it.
/sbin/socat UNIX-LISTEN:/run/buddy/nbd.sock,fork "TCP:10.0.2.2:$gateway_port,nodelay" &
stty -echo
echo "exit status 0"
exec sh
