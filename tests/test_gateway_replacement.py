"""`buddy gateway --replace` takes over the connections of clients that never reconnect."""

import concurrent.futures
import os
import select
import signal
import socket
import struct
import subprocess
import time

import nbd
import pytest

from gateways import PYTHON_DIRECT_CLIENTS, Gateway
from harness import BUDDY, KIB, MIB, NEXT_BUDDY, connect_uri, run_buddy, wait_until
from nbd_tools import start_tool, try_write
from raw_nbd import (COMMAND_READ, COMMAND_WRITE, OPTION_GO, OPTION_MAGIC, REQUEST_MAGIC, RawClient,
                     encode_string)

BLOCK = os.urandom(4 * KIB)


def get_generation(cluster, volume_name="disk"):
    (attachment,) = cluster.get_attachments(volume_name)
    return attachment["generation"]


@pytest.mark.shared_cluster
@pytest.mark.parametrize("transport", ["unix", "tcp"])
def test_unidentified_writer_continues_without_a_resume(cluster, disk, transport):
    with Gateway(cluster, transport) as gateway:
        with connect_uri(gateway.get_uri("disk")) as writer:
            for index, executable in enumerate((NEXT_BUDDY, BUDDY, BUDDY)):
                generation = get_generation(cluster)
                gateway.replace(executable)
                writer.pwrite(BLOCK, index * len(BLOCK))
                assert get_generation(cluster) > generation
            assert writer.pread(3 * len(BLOCK), 0) == 3 * BLOCK
            assert not try_write(gateway.get_uri("disk"), 1)
        # After a resume, the attachment and its marker would stay, and the name would be locked.
        cluster.wait_for_roles("disk")
        cluster.run("volume", "delete", "disk")
        cluster.create_volume("disk")
        with connect_uri(gateway.get_uri("disk")) as writer:
            writer.pwrite(BLOCK, 0)


@pytest.mark.shared_cluster
def test_readers_keep_what_they_have_negotiated(cluster, gateway):
    cluster.run("snapshot", "create", "disk@empty")
    cluster.write_volume("disk", BLOCK, MIB)
    cluster.run("snapshot", "create", "disk@written")
    snapshot = nbd.NBD()
    snapshot.add_meta_context("qemu:dirty-bitmap:empty")
    snapshot.connect_uri(gateway.get_uri("disk@written"))
    with connect_uri(gateway.get_uri("disk+ro")) as reader:
        cluster.run("volume", "resize", "disk", "--size", "128M")
        gateway.replace()
        assert reader.pread(len(BLOCK), MIB) == snapshot.pread(len(BLOCK), MIB) == BLOCK
        extents = []
        snapshot.block_status(MIB + len(BLOCK), 0, lambda *reply: extents.extend(reply[2]))
        assert extents == [MIB, 0, len(BLOCK), 1]
        reader.set_strict_mode(0)
        with pytest.raises(nbd.Error, match="not permitted"):
            reader.pwrite(BLOCK, 0)
        with pytest.raises(nbd.Error, match="Invalid argument"):
            reader.pread(len(BLOCK), 64 * MIB)
    snapshot.shutdown()


def test_request_for_a_reconnect_reaches_connections_between_two_processes(cluster, gateway):
    volume = cluster.get_volume("disk")
    members = (volume["primary"], volume["buddy"])
    with RawClient(gateway.address) as writer, RawClient(gateway.address) as reader:
        assert writer.open_export(gateway.attach_volume()) and reader.open_export("disk+ro")
        # The new process asks for the connections once the volume answers.
        cluster.pause(*members)
        old_process = gateway.start_replacement()
        time.sleep(0.5)
        old_process.send_signal(signal.SIGSTOP)
        cluster.resume(*members)
        time.sleep(1.5)
        with gateway.pause():
            old_process.send_signal(signal.SIGCONT)
            time.sleep(0.2)
            cluster.run("volume", "resize", "disk", "--size", "128M", "--reconnect", check=False)
        for client in (writer, reader):
            assert select.select([client.socket], [], [], 20)[0] and not client.socket.recv(1)
    assert old_process.wait(timeout=60) == 0


@pytest.mark.shared_cluster
def test_partial_messages_and_unread_replies_move(cluster, gateway):
    data = os.urandom(8 * MIB)
    cluster.write_volume("disk", data)
    option = encode_string(gateway.attach_volume()) + bytes(2)
    option = OPTION_MAGIC + struct.pack(">II", OPTION_GO, len(option)) + option
    write = struct.pack(">IHHQQI", REQUEST_MAGIC, 0, COMMAND_WRITE, 0, 8 * MIB, MIB) + data[:MIB]

    def send_across_replacements(message, *split_indexes):
        for start, end in zip((0, *split_indexes), split_indexes):
            client.socket.sendall(message[start:end])
            gateway.replace()
        client.socket.sendall(message[split_indexes[-1]:])

    with RawClient(gateway.address) as client:
        send_across_replacements(option, 5, 20)
        assert client.receive_option_replies()
        client.send_command(COMMAND_READ, 0, len(data))
        select.select([client.socket], [], [])
        send_across_replacements(write[:64 * KIB], 10, 28, 1000)
        assert client.receive_error_number() == 0
        assert client.receive_bytes(len(data)) == data
        send_across_replacements(write[64 * KIB:], 500 * KIB)
        assert client.receive_error_number() == 0
    assert cluster.read_volume("disk", MIB, 8 * MIB) == data[:MIB]


@pytest.mark.shared_cluster
def test_fio_jobs_and_new_clients_see_no_error(cluster, gateway):
    cluster.create_volume("other")
    with start_tool("fio", "--name=jobs", "--ioengine=nbd", f"--uri={gateway.get_uri('disk')}",
                    "--numjobs=4", "--size=2M", "--offset_increment=2M", "--rw=randwrite",
                    "--bsrange=4k-128k", "--iodepth=16", "--verify=crc32c", "--verify_backlog=32",
                    "--verify_state_save=0", "--time_based", "--runtime=3",
                    stdout=subprocess.DEVNULL) as fio, \
            concurrent.futures.ThreadPoolExecutor() as pool:
        def open_repeatedly():
            while fio.poll() is None:
                with connect_uri(gateway.get_uri("other")) as handle:
                    handle.pwrite(BLOCK, 0)
                cluster.wait_for_roles("other")

        opens = pool.submit(open_repeatedly)
        cluster.wait_for_roles("disk", "writer")
        while fio.poll() is None:
            gateway.replace()
        opens.result()
        assert fio.returncode == 0
    cluster.wait_for_roles("disk")


@pytest.mark.shared_cluster
def test_connection_outlasts_its_process(cluster, disk):
    """As with nbd-client, which leaves its socket to the kernel."""
    with Gateway(cluster, direct_clients=PYTHON_DIRECT_CLIENTS) as gateway, \
            RawClient(gateway.address, sends_flags=False) as client:
        if (pid := os.fork()) == 0:
            client.send_flags()
            os._exit(0 if client.open_export("disk") else 1)
        assert os.waitpid(pid, 0)[1] == 0
        for _ in range(2):
            gateway.replace()
            client.send_write(0, BLOCK)
            assert client.receive_error_number() == 0
            assert not try_write(gateway.get_uri("disk"), 1)
        client.socket.close()
        cluster.wait_for_roles("disk")


@pytest.mark.parametrize("export", ["disk+ro", "disk@base"])
def test_reader_is_not_continued_in_another_cluster(create_cluster, export):
    clusters = [create_cluster("--servers", 2) for _ in range(2)]
    for cluster, value in zip(clusters, (b"a", b"b")):
        cluster.create_volume("disk")
        cluster.write_volume("disk", value * len(BLOCK))
        cluster.run("snapshot", "create", "disk@base")
    with Gateway(clusters[0]) as gateway, RawClient(gateway.address) as reader:
        assert reader.open_export(export)
        gateway.join_cluster(clusters[1])
        gateway.replace()
        assert reader.count_remaining_bytes() == 0


@pytest.mark.shared_cluster
def test_detached_client_is_not_continued_beside_its_namesake(cluster, gateway):
    with RawClient(gateway.address) as detached:
        assert detached.open_export(gateway.attach_volume())
        with connect_uri(gateway.get_uri(gateway.attach_volume("--replace", "vm"))) as current:
            gateway.replace()
            assert detached.count_remaining_bytes() == 0
            current.pwrite(BLOCK, 0)


@pytest.mark.shared_cluster
def test_failed_start_leaves_the_old_process_serving(cluster, gateway, scratch_directory):
    def get_refusal():
        result = run_buddy("gateway", "--config", gateway.config, "--replace", "--detach",
                           check=False)
        assert result.returncode == 1
        return result.stderr

    with connect_uri(gateway.get_uri("disk")) as writer:
        addresses = gateway.tables["gateway"]["listen"]
        with socket.create_server(("127.0.0.1", 0)) as listener:
            gateway.change_settings(listen=[f"127.0.0.1:{listener.getsockname()[1]}"])
            assert "nothing was replaced: cannot listen" in get_refusal()
        gateway.change_settings(name="absent")
        assert "omit --replace" in get_refusal()
        key = scratch_directory / "other.key"
        key.touch(0o600)
        key.write_text(f"buddy-client-key-v1 {os.urandom(32).hex()}\n")
        gateway.tables["cluster"]["key_file"] = str(key)
        gateway.change_settings(name=gateway.name, listen=addresses)
        assert "nothing was replaced: this process cannot join" in get_refusal()
        writer.pwrite(BLOCK, 0)

        gateway.join_cluster(cluster)
        added = gateway.add_tcp_address()
        gateway.replace()
        with connect_uri(added.get_uri("disk+ro")) as reader:
            assert reader.pread(len(BLOCK), 0) == writer.pread(len(BLOCK), 0) == BLOCK


@pytest.mark.shared_cluster
def test_reload_names_the_new_main_process(cluster, gateway, scratch_directory):
    """The unit's ExecReload, with a socket that stands for systemd's."""
    path = str(scratch_directory / "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifications, \
            connect_uri(gateway.get_uri("disk")) as writer:
        notifications.bind(path)
        subprocess.run([BUDDY, "gateway", "--config", gateway.config, "--replace", "--detach"],
                       env={"NOTIFY_SOCKET": path}, check=True)
        pid = int(notifications.recv(100, socket.MSG_DONTWAIT).removeprefix(b"MAINPID="))
        try:
            assert notifications.recv(100, socket.MSG_DONTWAIT) == b"READY=1"
            assert os.getsid(pid) != pid, "systemd does not adopt the command's own child in time"
            assert gateway.process.wait(timeout=60) == 0
            writer.pwrite(BLOCK, 0)
            gateway.start_replacement()
            wait_until(lambda: writer.pread(len(BLOCK), 0) == BLOCK and has_exited(pid), "an exit")
        finally:
            if not has_exited(pid):
                os.kill(pid, signal.SIGKILL)


def has_exited(pid):
    try:
        return not os.readlink(f"/proc/{pid}/exe")
    except OSError:
        return True


@pytest.mark.parametrize("killed", [None, "old", "new"])
def test_unavailable_volume_delays_no_other(cluster, gateway, killed):
    members = {(disk := cluster.get_volume("disk"))["primary"], disk["buddy"]}
    volumes = (cluster.create_volume(f"other{index}") for index in range(100))
    other = next(entry for entry in volumes if not members & {entry["primary"], entry["buddy"]})
    token = gateway.attach_volume()
    healthy = nbd.NBD()
    healthy.connect_uri(gateway.get_uri(gateway.attach_volume(volume_name=other["name"])))
    with RawClient(gateway.address) as stalled:
        assert stalled.open_export(token)
        cluster.pause(*members)
        stalled.send_write(0, BLOCK)
        generation = get_generation(cluster, other["name"])
        old = gateway.start_replacement()
        wait_until(lambda: get_generation(cluster, other["name"]) > generation, "the renewal")
        healthy.pwrite(BLOCK, 0)
        time.sleep(0.5)
        assert old.poll() is None

        if killed == "new":
            gateway.restart()
        elif killed == "old":
            old.kill()
            healthy.pwrite(BLOCK, 0)
        cluster.resume(*members)
        assert old.wait(timeout=60) == (-signal.SIGKILL if killed == "old" else 0)
        if killed is None:
            assert stalled.receive_error_number() == 0
            stalled.send_write(0, BLOCK)
            assert stalled.receive_error_number() == 0
        else:
            stalled.count_remaining_bytes()
    # The first write must not revert this one.
    with connect_uri(gateway.get_uri(token)) as handle:
        handle.pwrite(bytes(len(BLOCK)), 0)
        gateway.replace()
        assert handle.pread(len(BLOCK), 0) == bytes(len(BLOCK))


def test_cell_without_controllers_prevents_no_replacement(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    for cell in range(2):
        cluster.create_volume(f"disk{cell}", "64M", "--cell", cell)
    with connect_uri(cluster.get_uri("disk0")) as first, \
            connect_uri(cluster.get_uri("disk1")) as second:
        cluster.kill(*(name for name, process in cluster.get_processes("controller").items()
                       if process["cell"] == 1))
        cluster.run("cluster", "restart", "--dir", cluster.directory, "--timeout", 30, "gateway-1")
        for handle in (first, second):
            handle.pwrite(BLOCK, 0)
