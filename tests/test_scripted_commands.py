"""Commands in scripts, which run concurrently, pass variables and rely on the exit status."""

import subprocess

import pytest

from harness import BUDDY, MIB, SECTOR, run_buddy, wait_until


def start_command(cluster, *arguments, **options):
    return subprocess.Popen([BUDDY, "--config", cluster.config, *arguments], **options)


@pytest.mark.shared_cluster
def test_every_successful_relative_resize_grows_the_volume(cluster):
    cluster.create_volume("disk", "1M")
    success_count = 0
    for _ in range(5):
        commands = [start_command(cluster, "volume", "resize", "disk", "--size", "+1M")
                    for _ in range(4)]
        success_count += sum(command.wait(60) == 0 for command in commands)
    assert success_count > 0
    assert cluster.get_volume("disk")["size_bytes"] == (1 + success_count) * MIB


@pytest.mark.parametrize("value", ["false", ""])
@pytest.mark.shared_cluster
def test_force_without_a_true_value_keeps_an_attached_volume(cluster, value):
    cluster.create_volume("disk", "1M")
    with cluster.connect("disk") as handle:
        handle.pwrite(SECTOR, 0)
        result = cluster.run("volume", "delete", "disk", f"--force={value}", check=False)
    assert result.returncode != 0


@pytest.mark.shared_cluster
def test_failed_output_fails_the_command(cluster):
    cluster.create_volume("disk", "1M")
    with open("/dev/full", "w") as file:
        exit_status = start_command(cluster, "volume", "list", "--json", stdout=file).wait(60)
    assert exit_status == 1


@pytest.mark.parametrize("name", ["server-1", "etcd-1"])
@pytest.mark.shared_cluster
def test_daemon_file_works_as_config(cluster, name):
    [config] = cluster.directory.glob(f"config/*/{name}.toml")
    result = run_buddy("status", config=config, check=False)
    assert result.returncode == 0, result.stderr


def test_drain_does_not_succeed_before_the_copies_are_rebuilt(create_cluster):
    cluster = create_cluster("--servers", 4)
    server = cluster.create_volume("disk", "4M")["primary"]
    cluster.write_volume("disk", b"data" * MIB)
    cluster.run("budget", "set", "--server", "0")
    with start_command(cluster, "server-admin", "drain", server) as drain:
        try:
            wait_until(lambda: cluster.get_servers()[server]["mode"] == "draining",
                       "the drain has started")
            cluster.destroy(server)
            cluster.start(server)
            wait_until(lambda: cluster.get_servers()[server]["copy_count"] == 0,
                       "the previous disk is recorded as lost")
            exit_status = drain.wait(10)
        except subprocess.TimeoutExpired:
            exit_status = None
        finally:
            drain.kill()
    assert sum(copy["is_complete"] for copy in cluster.get_volume("disk")["copies"]) == 1
    assert exit_status != 0
    cluster.run("budget", "set", "--server", "100MiB/s")
    cluster.run("settings", "set", "server_wait_seconds=0")
    cluster.run("server-admin", "drain", server)
    assert sum(copy["is_complete"] for copy in cluster.get_volume("disk")["copies"]) == 2


@pytest.mark.parametrize("redirection", ["2>/dev/null", "2>&-"])
def test_daemon_runs_without_standard_error(create_cluster, redirection):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    cluster.stop("gateway-1")
    cluster.socket.unlink(missing_ok=True)
    config = cluster.directory / "config/gateway/gateway-1.toml"
    with subprocess.Popen(["sh", "-c", f'exec "$@" {redirection}', "sh", BUDDY, "gateway",
                           "--config", config]) as gateway:
        try:
            wait_until(lambda: gateway.poll() is not None or cluster.socket.exists(),
                       "the gateway listens or has exited")
            assert gateway.poll() is None
        finally:
            gateway.kill()
