"""Records each packet of the fill ports at the router, with the kernel's timestamp."""

import ctypes
import mmap
import socket
import struct
import threading

# From <linux/if_ether.h>, <linux/if_packet.h> and <asm/socket.h>.
ETH_P_ALL = 3
SO_ATTACH_FILTER = 26
SOL_PACKET = 263
PACKET_RX_RING = 5
PACKET_STATISTICS = 6
PACKET_VERSION = 10
TPACKET_V2 = 1
TP_STATUS_USER = 1
# tp_status, tp_len, tp_net, tp_sec and tp_nsec of tpacket2_hdr, then sll_pkttype.
FRAME_HEADER = struct.Struct("II6xHII18xB")
FRAME_BYTES = 128
RING_BYTES = 32 * 1024 * 1024
POLL_SECONDS = 0.1


def attach_port_filter(packet_socket, port):
    """Accepts the Ethernet and IPv4 headers of the TCP packets from or to `port`."""
    load_half, load_byte, jump_if_equal, return_length = 0x28, 0x30, 0x15, 0x06
    instructions = [(load_half, 0, 0, 12), (jump_if_equal, 0, 7, 0x0800),
                    (load_byte, 0, 0, 23), (jump_if_equal, 0, 5, socket.IPPROTO_TCP),
                    (load_half, 0, 0, 34), (jump_if_equal, 2, 0, port),
                    (load_half, 0, 0, 36), (jump_if_equal, 0, 1, port),
                    (return_length, 0, 0, 34), (return_length, 0, 0, 0)]
    program = ctypes.create_string_buffer(
        b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    packet_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                             struct.pack("HP", len(instructions), ctypes.addressof(program)))


class FillCapture:
    """A packet is (Unix time, frame bytes, direction, source host, destination host).

    The direction is "out" when it leaves its source, and "in" when the router forwards it.
    """

    def __init__(self, port):
        self.packets = []
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
        attach_port_filter(self.socket, port)
        # Unlike a receive buffer, a ring of this size needs no root.
        self.socket.setsockopt(SOL_PACKET, PACKET_VERSION, TPACKET_V2)
        self.socket.setsockopt(SOL_PACKET, PACKET_RX_RING, struct.pack(
            "IIII", mmap.PAGESIZE, RING_BYTES // mmap.PAGESIZE, FRAME_BYTES,
            RING_BYTES // FRAME_BYTES))
        self.ring = mmap.mmap(self.socket.fileno(), RING_BYTES)
        self.offset = 0
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.poll_ring, daemon=True)
        self.thread.start()

    def poll_ring(self):
        while not self.stop_event.wait(POLL_SECONDS):
            self.read_frames()

    def read_frames(self):
        while self.ring[self.offset] & TP_STATUS_USER:
            frame = self.ring[self.offset:self.offset + FRAME_BYTES]
            _, length, ip_offset, seconds, nanoseconds, kind = FRAME_HEADER.unpack_from(frame)
            hosts = map(socket.inet_ntoa, struct.unpack_from("12x4s4s", frame, ip_offset))
            direction = "in" if kind == socket.PACKET_OUTGOING else "out"
            self.packets.append((seconds + nanoseconds / 1e9, length, direction, *hosts))
            self.ring[self.offset:self.offset + 4] = bytes(4)
            self.offset = (self.offset + FRAME_BYTES) % RING_BYTES

    def stop_capture(self):
        self.stop_event.set()
        self.thread.join()
        self.read_frames()
        statistics = self.socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8)
        return {"packets": self.packets, "dropped_count": struct.unpack("4xI", statistics)[0]}
