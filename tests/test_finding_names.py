"""A finding names the servers that the operator must act on."""

from harness import wait_until


def test_finding_names_the_absent_partner_of_a_restarted_server(create_cluster):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk", "1M")
    cluster.write_volume("disk", b"data")
    cluster.wait_until_healthy()
    restarted_server, absent_server = cluster.get_processes("server")
    cluster.kill(absent_server, restarted_server)
    cluster.start(restarted_server)

    def list_messages():
        return [finding["message"] for finding in cluster.get_status()["findings"]
                if finding["code"] == "restarted_servers_wait"]

    messages = wait_until(list_messages, "the restarted server waits")
    assert absent_server in messages[0]
