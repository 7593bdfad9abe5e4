"""The dashboard in headless Chromium. BUDDY_SCREENSHOTS names a directory for pictures of it."""

import contextlib
import os
import re

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import SECTOR, connect_uri, wait_until
from namespaces import in_private_namespaces
from partitions import get_hosts, start_partitionable_cluster
from verified_load import create_volumes


class Page:
    def __init__(self, driver):
        self.driver = driver

    def open(self, cluster, controller):
        self.driver.get(f"http://{cluster.get_processes()[controller]['dashboard_address']}/")
        # Records every verdict and count that the page shows, however briefly.
        self.evaluate("""window.shown = [];
            const getText = (id) => document.getElementById(id).innerText;
            const record = () => shown.push([getText("verdict"), getText("figures")]);
            new MutationObserver(record).observe(document.body,
                { subtree: true, childList: true, characterData: true });
            record();""")

    def evaluate(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def get_text(self, element_id):
        return self.evaluate("return document.getElementById(arguments[0]).innerText", element_id)

    def wait_for_text(self, element_id, text):
        wait_until(lambda: text in self.get_text(element_id), f"#{element_id} shows {text!r}")

    def get_shown_verdicts(self):
        return {verdict for verdict, _ in self.evaluate("return shown")} - {"Loading"}

    def get_chart_path(self):
        return self.evaluate("return document.querySelector('#charts path').getAttribute('d')")

    def get_volume_rows(self):
        """Returns the name and the state of each listed volume."""
        return self.evaluate("""return [...document.querySelectorAll("#volumes tr + tr")]
            .map((row) => [row.cells[0].textContent, row.cells[1].textContent])""")

    def search(self, text):
        field = self.driver.find_element("id", "search")
        field.clear()
        field.send_keys(text)

    def set_width(self, width):
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": 1400, "deviceScaleFactor": 1, "mobile": False})

    def save_screenshot(self, name):
        if directory := os.environ.get("BUDDY_SCREENSHOTS"):
            self.driver.save_screenshot(f"{directory}/{name}.png")


@contextlib.contextmanager
def open_browser():
    options = webdriver.ChromeOptions()
    for argument in ("--headless", "--no-sandbox", "--no-proxy-server", "--disable-dev-shm-usage",
                     "--disable-background-networking", "--disable-component-update"):
        options.add_argument(argument)
    options.ignore_local_proxy_environment_variables()
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        page = Page(driver)
        page.set_width(1280)
        yield page


def get_leader_and_standbys(cluster):
    leader = cluster.get_status()["control"]["leader"]
    return leader, [name for name in cluster.get_processes("controller") if name != leader]


def test_standby_shows_a_paused_zone_and_finds_its_volumes(cluster):
    for name in create_volumes(cluster, 12):
        cluster.write_volume(name, SECTOR)
    with open_browser() as page:
        standby = get_leader_and_standbys(cluster)[1][0]
        page.open(cluster, standby)
        page.wait_for_text("verdict", "Healthy")
        cluster.write_volume("disk0", SECTOR)
        page.wait_for_text("figures", " ms")
        page.wait_for_text("zones", "server-4 up")
        page.save_screenshot("healthy")

        cluster.pause("server-1", "server-4")
        page.wait_for_text("findings", "zone zone-1 is down")
        page.wait_for_text("verdict", "Warning")
        wait_until(lambda: {volume["state"] for volume in cluster.run_json("volume", "list")}
                   <= {"healthy", "degraded"}, "the failover ends")
        wait_until(lambda: not {"unknown", "unavailable"} & set(page.get_text("reasons").split()),
                   "the page shows the end of the failover")
        assert page.get_text("servers").count("down since") == 2
        volume = cluster.run_json("volume", "list", "--state", "degraded")[-1]
        page.search(volume["name"])
        page.wait_for_text("volumes", f"contains {volume['name']}")
        page.wait_for_text("volumes", f"{volume['primary']}\t{volume['buddy']}")
        assert cluster.get_volume(volume["name"])["reason"] in page.get_text("volumes")
        page.search("<b>x</b>")
        page.wait_for_text("volumes", "contains <b>x</b>\n\nNone.")

        page.evaluate("getSelection().selectAllChildren(document.querySelector('#reasons tr+tr'))")
        selection = page.evaluate("return getSelection().toString()")
        count = len(page.evaluate("return shown"))
        wait_until(lambda: len(page.evaluate("return shown")) > count + 6, "the page is redrawn")
        assert selection and page.evaluate("return getSelection().toString()") == selection

        wait_until(lambda: page.evaluate(
            "return fetchJson('api/history').then((all) => all.some(({ values }) => values[0]))"),
            "the controller has recorded the outage")
        page.open(cluster, standby)
        page.wait_for_text("volumes", volume["name"])
        assert page.evaluate(
            "return samples.some(({ time, values }) => values[0] && time < performance.timeOrigin)")
        page.save_screenshot("zone-paused")
        page.set_width(360)
        assert page.evaluate("""return [...document.querySelectorAll("html, .panel, .scrolling")]
            .every((element) => element.scrollWidth <= element.clientWidth)""")
        page.save_screenshot("narrow")


def test_page_follows_a_controller_through_its_death_and_restart(cluster):
    create_volumes(cluster, 12)
    leader, standbys = get_leader_and_standbys(cluster)
    with open_browser() as page:
        page.open(cluster, leader)
        page.wait_for_text("verdict", "Healthy")
        cluster.kill(leader, *standbys)
        page.wait_for_text("verdict", "No answer")
        assert "Leader unknown" in page.get_text("control")
        assert "leader" not in page.get_text("controllers")
        assert "Unknown" in page.get_text("volumes") and "None" not in page.get_text("volumes")
        assert page.evaluate("return [...document.links].map((link) => link.href)") == [
            f"http://{cluster.get_processes()[name]['dashboard_address']}/" for name in standbys]
        page.save_screenshot("no-answer")

        cluster.start(leader)
        wait_until(lambda: "Starting" in page.get_shown_verdicts(), "the page says so")
        page.save_screenshot("starting")
        cluster.start(*standbys)
        page.wait_for_text("verdict", "Healthy")
        assert page.get_chart_path().count("M") >= 2
        assert page.evaluate(
            "return samples.filter(({ values }) => values[0] || values[3])") == []
        assert not any("Unavailable\n12" in figures for _, figures in page.evaluate("return shown"))


def test_search_lists_the_exact_name_first_and_finds_zones(create_cluster):
    cluster = create_cluster("--servers", 3)
    cluster.run("volume", "create", "app-db", "--count", 60, "--size", "1M")
    cluster.create_volume("db", "1M")
    with open_browser() as page:
        page.open(cluster, "controller-1")
        page.wait_for_text("verdict", "Healthy")
        page.search("db")
        page.wait_for_text("volumes", "contains db\n")
        assert page.get_volume_rows()[0][0] == "db"
        page.search("ZONE-2")
        page.wait_for_text("servers", "contains ZONE-2\n")
        assert re.findall(r"server-\d", page.get_text("servers")) == ["server-2"]


def test_page_finds_the_busiest_volume_and_its_attachment(create_cluster):
    cluster = create_cluster("--servers", 3)
    for name in ("idle", "disk"):
        cluster.create_volume(name)
    uri = cluster.run_json("volume", "attach", "disk", "--name", "vm1")["uri"]
    with open_browser() as page, connect_uri(uri) as guest:
        def wait_under_load(text):
            wait_until(lambda: guest.pread(512, 0) and text in page.get_text("traffic"), text)

        page.open(cluster, "controller-1")
        wait_under_load("disk\tserver-")
        assert "idle" not in page.get_text("traffic")
        page.search("disk")
        wait_under_load("vm1\tgateway-1")
        page.save_screenshot("guests")
        page.search("gateway-1")
        page.wait_for_text("volumes", "attached at gateway-1\n")
        assert page.get_volume_rows() == [["disk", "healthy"]]
        cluster.kill("controller-1")
        page.wait_for_text("traffic", "Unknown")


def test_unavailable_volumes_precede_degraded_ones_and_have_their_own_chart(create_cluster):
    cluster = create_cluster("--servers", 4)
    cluster.run("volume", "create", "a", "--count", 120, "--size", "1M")
    for index in range(120):
        cluster.write_volume(f"a{index}", SECTOR)
    last = cluster.create_volume("z", "1M")
    cluster.kill(last["primary"], last["buddy"])

    def get_unhealthy_counts():
        reasons = cluster.get_status()["reasons"]
        return [sum(entry["volume_count"] for entry in reasons if entry["state"] == state)
                for state in ("degraded", "unavailable")]

    with open_browser() as page:
        page.open(cluster, "controller-1")
        wait_until(lambda: page.evaluate("return volumeCounts") == get_unhealthy_counts(),
                   "the samples separate both states")
        assert "unavailable volumes" in page.get_text("charts").lower().split("\n")
        wait_until(lambda: ["z", "unavailable"] in page.get_volume_rows(), "z is listed")
        assert get_unhealthy_counts()[0] > 50 and page.get_volume_rows()[0][1] == "unavailable"


def test_page_without_a_quorum_is_never_healthy(cluster):
    leader, standbys = get_leader_and_standbys(cluster)
    with open_browser() as page:
        page.open(cluster, leader)
        page.wait_for_text("verdict", "Healthy")
        cluster.kill("etcd-2", "etcd-3")
        page.wait_for_text("findings", "reaches no leader")
        for controller in (leader, standbys[0]):
            page.open(cluster, controller)
            page.wait_for_text("findings", "etcd members are down: etcd-2, etcd-3")
            assert page.get_shown_verdicts() == {"Critical"}
        page.save_screenshot("no-quorum")


@in_private_namespaces
def test_both_sides_of_a_partition_tell_the_truth(create_cluster):
    cluster, network = start_partitionable_cluster(create_cluster, "--servers", 6)
    create_volumes(cluster, 12)
    leader, standbys = get_leader_and_standbys(cluster)
    zone = cluster.get_processes()[leader]["zone"]
    inside = get_hosts(cluster, zone=zone)
    with open_browser() as page:
        page.open(cluster, leader)
        page.wait_for_text("verdict", "Healthy")
        with network.drop_packets(inside, get_hosts(cluster) - inside):
            page.wait_for_text("findings", "reaches no leader")
            assert page.get_text("figures").count("unknown") == 7
            page.save_screenshot("partition-inside")
            page.driver.find_element("link text", standbys[0]).click()
            page.wait_for_text("findings", f"zone {zone} is down")
            page.wait_for_text("findings", f"controllers are down: {leader}")
            page.wait_for_text("verdict", "Warning")
            page.save_screenshot("partition-outside")


def test_page_shows_every_cell_and_a_silent_one_as_unknown(create_cluster):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    create_volumes(cluster, 4)
    with open_browser() as page:
        page.open(cluster, "controller-1-cell-1")
        page.wait_for_text("cells", "0\thealthy\t3 of 3\t2")
        page.wait_for_text("zones", "server-6 up")
        page.save_screenshot("cells")
        cluster.pause(*cluster.get_control_names(0))
        page.wait_for_text("cells", "0\tunknown")
        page.wait_for_text("verdict", "Critical")
        assert "without the unknown cells" in page.get_text("figures")
        page.wait_for_text("volumes", "This omits cell 0")
        page.save_screenshot("silent-cell")
