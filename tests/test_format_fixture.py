"""Opens the data directories that releases have written. format_fixture.py creates them."""

import json
import struct
import subprocess

import pytest

from format_fixture import SERVER_COUNT, generate_data
from gateway_state_fixture import GUEST_BYTE, create_portable_gateway
from harness import MIB, REPOSITORY, SECTOR, wait_until
from nbd_tools import get_refusal, start_qemu
from proxies import start_proxy
from test_damage import BLOCK_BYTES, get_store
from test_store_damage import list_quarantined_stores, read_manifest_location, write_zeros
from vhost_user import READ, STATUS_OK, FrontEnd

ARCHIVES = sorted((REPOSITORY / "tests/fixtures").glob("*.tar.xz"))


def get_expected_regions(writes):
    """Returns the content of the first MiB and of each MiB that was written, by offset."""
    regions = {0: bytearray(MIB)}
    for offset, length, seed in writes:
        for start in range(offset, offset + length, 512):
            region = regions.setdefault(start - start % MIB, bytearray(MIB))
            region[start % MIB:start % MIB + 512] = generate_data(start, 512, seed)
    return regions


def check_content(cluster, volumes):
    for name, volume in volumes.items():
        exports = {name: volume["writes"]}
        if count := volume.get("snapshot_write_count"):
            exports[f"{name}@before"] = volume["writes"][:count]
        for export, writes in exports.items():
            for offset, expected in get_expected_regions(writes).items():
                assert cluster.read_volume(export, MIB, offset) == expected, f"{export} at {offset}"


def restore_control_plane(cluster):
    controllers = list(cluster.get_processes("controller"))
    cluster.start(*cluster.get_processes("etcd"), *controllers)
    # Only the position files can tell the controllers that this empty log is not theirs.
    wait_until(lambda: any("control_log_rolled_back" in path.read_text()
                           for path in cluster.directory.glob("logs/controller-*.log")),
               "a controller refuses the empty log")
    cluster.stop(*controllers)
    cluster.start(*controllers, "--flag", "restore")
    cluster.run("control", "restore", cluster.directory / "control.backup")


def start_archived_cluster(create_cluster, archive):
    """Returns the healthy cluster and the content of the archive's volumes.json."""
    cluster = create_cluster("--servers", SERVER_COUNT, "--no-start")
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", cluster.directory],
                   check=True)
    volumes = json.loads((cluster.directory / "volumes.json").read_text())
    restore_control_plane(cluster)
    cluster.start(*cluster.get_processes("server"))
    cluster.run("control", "confirm")
    cluster.up()
    cluster.wait_until_healthy()
    return cluster, volumes


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
@pytest.mark.quick
def test_released_formats_open_with_their_data(create_cluster, archive):
    cluster, volumes = start_archived_cluster(create_cluster, archive)
    assert {volume["name"] for volume in cluster.run_json("volume", "list")} == set(volumes)
    for name, expected in volumes.items():
        volume = cluster.get_volume(name)
        assert volume["size_bytes"] == expected["size_bytes"]
        assert (volume["limits"]["max_operations_per_second"]
                == expected["max_operations_per_second"])
    check_content(cluster, volumes)
    # Both copies of every volume came from the archive.
    assert cluster.get_status()["recopy"]["full_copy_bytes"] == 0

    for name in volumes:
        cluster.kill(primary := cluster.get_volume(name)["primary"])
        check_content(cluster, {name: volumes[name]})
        cluster.start(primary)
        cluster.wait_until_healthy()
    for name in volumes:
        cluster.write_volume(name, SECTOR)
        assert cluster.read_volume(name, len(SECTOR)) == SECTOR


def test_released_gateway_state_continues_its_clients(create_cluster, exit_stack):
    archive = REPOSITORY / "tests/fixtures/upgrade/gateway-state-1.tar.xz"
    cluster, _ = start_archived_cluster(create_cluster, archive)
    gateway, prefix = create_portable_gateway(cluster)
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", cluster.directory,
                    gateway.state_directory.name], check=True)
    gateway.start(prefix)
    exit_stack.callback(gateway.kill)

    (path,) = wait_until(lambda: list(cluster.directory.glob("vhost-*")), "the socket exists")
    with FrontEnd(str(path)) as guest:
        assert guest.wait_for_result(guest.submit(READ, output_bytes=512)) == (
            STATUS_OK, bytes([GUEST_BYTE]) * 512)
    with start_proxy(gateway) as proxy, start_qemu(proxy, 30, "resumed") as guest:
        assert guest.read() == GUEST_BYTE and guest.write(0x12)
        assert "deleted and created again" in get_refusal(proxy.get_uri("recreated"))


def read_run_seeds(store):
    """Returns the checksum seeds, which identify the sorted runs, from a one-page manifest."""
    content = store.read_bytes()
    # A block pointer and the envelope precede the array of table pages. The runs follow it.
    offset = read_manifest_location(store) * BLOCK_BYTES + 16 + 24
    offset += 8 + 16 * struct.unpack_from("<Q", content, offset)[0]
    run_count = struct.unpack_from("<Q", content, offset)[0]
    return {struct.unpack_from("<Q", content, offset + 8 + 96 * index + 24)[0]
            for index in range(run_count)}


def find_adjacent_copies(store):
    """Returns each pair of equal adjacent blocks other than zeros and log headers, by offset."""
    content = store.read_bytes()
    blocks = [content[start:start + BLOCK_BYTES] for start in range(0, len(content), BLOCK_BYTES)]
    return {index * BLOCK_BYTES: 2 * block for index, block in enumerate(blocks[:-1])
            if block == blocks[index + 1] and block != bytes(BLOCK_BYTES) and b"BDLG" not in block}


@pytest.mark.parametrize("archive_name", ["store-version-3", "store-version-3-tombstone-runs"])
def test_upgraded_store_survives_damage_to_its_adjacent_page_copies(create_cluster, archive_name,
                                                                    tmp_path):
    archive = REPOSITORY / f"tests/fixtures/{archive_name}.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", tmp_path], check=True)
    cluster, volumes = start_archived_cluster(create_cluster, archive)
    servers = list(cluster.get_processes("server"))
    originals = {get_store(cluster, server): tmp_path / "data" / server / "loop-0.store"
                 for server in servers}
    wait_until(lambda: all(read_run_seeds(store).isdisjoint(read_run_seeds(original))
                           for store, original in originals.items()), "every run is rewritten")
    cluster.kill(*servers)
    damaged_page_count = 0
    for store, original in originals.items():
        content = store.read_bytes()
        for offset, pair in find_adjacent_copies(original).items():
            if content.startswith(pair, offset):
                write_zeros(store, offset, len(pair))
                damaged_page_count += 1
    assert damaged_page_count > 0

    cluster.start(*servers)
    check_content(cluster, volumes)
    assert not any(list_quarantined_stores(store) for store in originals)


def test_capacity_cannot_be_lowered_below_the_reservations_during_an_upgrade(create_cluster):
    cluster = create_cluster("--servers", SERVER_COUNT, "--capacity", "128M", "--no-start")
    subprocess.run(["tar", "--extract", "--directory", cluster.directory,
                    "--file", REPOSITORY / "tests/fixtures/store-version-3.tar.xz"], check=True)
    restore_control_plane(cluster)
    cluster.run("cluster", "start", "--dir", cluster.directory, *cluster.get_processes("server"),
                check=False)

    def is_start_refused():
        return any("its volumes have reserved" in path.read_text()
                   for path in cluster.directory.glob("logs/server-*.log"))

    wait_until(lambda: is_start_refused() or
               all(server["capacity_bytes"] < 128 * MIB
                   for server in cluster.get_servers().values()),
               "every server has registered, or one has refused its store")
    assert is_start_refused()
