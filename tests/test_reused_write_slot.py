"""A new write takes the slot of a finished one, whose record an unfinished repetition needs."""

import os
import struct
import time

import vhost_user
from harness import wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts
from test_repeated_writes import FIRST_DATA, SECOND_DATA, THIRD_DATA, SharedVolume, TwoQueueFrontEnd
from vhost_user import attach_socket

CHAIN_LENGTH = 6
DISTANT_OFFSET = 512 * 1024


class DeepQueueFrontEnd(TwoQueueFrontEnd):
    """Queue 1 takes several writes, and reuses no descriptor."""

    second_count = 0

    def write_on_second_queue(self, offset, data):
        index, ring = self.second_count, self.RING_ADDRESS
        address = ring + vhost_user.FIRST_BUFFER + 4096 * index
        request = struct.pack("I4xQ", vhost_user.WRITE, offset // 512) + data
        self.memory[address:address + len(request)] = request
        struct.pack_into("QIHH" * 2, self.memory, ring + 32 * index,
                         address, len(request), vhost_user.NEXT_FLAG, 2 * index + 1,
                         address + len(request), 1, vhost_user.WRITE_FLAG, 0)
        struct.pack_into("H", self.memory, ring + vhost_user.AVAILABLE_RING + 4 + 2 * index,
                         2 * index)
        self.second_count += 1
        self.memory[ring + vhost_user.AVAILABLE_RING + 2] = self.second_count
        os.eventfd_write(self.second_kick, 1)


@in_private_namespaces
def test_reused_slot_does_not_uncover_a_repeated_write(create_cluster):
    with SharedVolume(create_cluster) as volume:
        cluster = volume.cluster
        cluster.create_volume("single", "1M")
        path = attach_socket(cluster, volume.gateway.name, volume_name="single")
        reader = cluster.open_export("single+ro")
        with DeepQueueFrontEnd(path) as guest:
            guest.wait_for_result(guest.submit(vhost_user.READ, output_bytes=512))
            with volume.network.drop_packets(get_hosts(cluster, "server"), {volume.host},
                                             is_one_way=True):
                # If the queues took turns, these would delay the repetition of the first write.
                for index in range(CHAIN_LENGTH + 1):
                    guest.write_on_second_queue(8192 * (index + 2), THIRD_DATA)
                guest.write_on_second_queue(0, FIRST_DATA * 2)
                time.sleep(0.5)
                assert reader.pread(512, 0) == FIRST_DATA
                request = guest.submit(vhost_user.WRITE, data=SECOND_DATA)
                for _ in range(CHAIN_LENGTH):
                    guest.submit(vhost_user.WRITE, offset=512, data=THIRD_DATA)
                time.sleep(0.1)
                volume.gateway.kill()
            volume.start_gateway()
            assert guest.wait_for_result(request) == (vhost_user.STATUS_OK, b"")
            for index in range(CHAIN_LENGTH + 4):
                guest.submit(vhost_user.WRITE, offset=DISTANT_OFFSET + 4096 * index,
                             data=THIRD_DATA)
            wait_until(lambda: guest.count_second_results() == guest.second_count,
                       "the writes of queue 1 have finished")
        assert reader.pread(512, 0) == SECOND_DATA
