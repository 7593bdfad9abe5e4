"""A client's reads are still outstanding when it sends DISC."""

from harness import KIB, SECTOR
from known_bugs import check_known_bug, known_bug
from raw_nbd import COMMAND_DISCONNECT, COMMAND_READ, RawClient
from test_nbd_closed_clients import REPLY_HEADER_BYTES, count_remaining_bytes


@known_bug("DISC ends the session before its reads, so the next client's write fences them",
           is_intermittent=True)
def test_reads_before_a_disconnect_succeed_although_the_next_client_writes(create_cluster):
    read_count, read_bytes = 3, 32 * KIB
    cluster = create_cluster("--servers", 3)
    # Each read delays the next by 1 s.
    cluster.create_volume("disk", "64M", "--bandwidth", read_bytes)
    with RawClient(cluster.socket) as predecessor, RawClient(cluster.socket) as successor:
        assert predecessor.open_export("disk+old")
        predecessor.send_write(0, SECTOR)
        assert predecessor.receive_error_number() == 0
        for _ in range(read_count):
            predecessor.send_command(COMMAND_READ, 0, read_bytes)
        predecessor.send_command(COMMAND_DISCONNECT)
        for _ in range(read_count - 1):
            assert predecessor.receive_error_number() == 0
            predecessor.receive_bytes(read_bytes)
        assert successor.open_export("disk+new")
        successor.send_write(read_bytes, SECTOR)
        assert successor.receive_error_number() == 0
        received_bytes = count_remaining_bytes(predecessor)
    with check_known_bug():
        assert received_bytes == REPLY_HEADER_BYTES + read_bytes
