"""The dashboard labels partial totals, finds what exists, and is legible on a phone."""

import pytest

from harness import connect_uri, wait_until
from known_bugs import check_known_bug, known_bug
from test_dashboard import open_browser


@pytest.fixture
def page():
    with open_browser() as opened:
        yield opened


def get_panel_text(page, title):
    return page.evaluate("""return [...document.querySelectorAll("#figures .panel")]
        .find((panel) => panel.firstChild.textContent === arguments[0]).textContent""", title)


@known_bug("only the counts of volumes have a note about unknown cells", is_intermittent=True)
def test_dashboard_marks_totals_that_omit_a_cell(create_cluster, page):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    page.open(cluster, "controller-1-cell-1")
    page.wait_for_text("cells", "0\thealthy")
    cluster.kill(*cluster.get_control_names(0))
    page.wait_for_text("cells", "0\tunknown")
    text = get_panel_text(page, "Free space")
    with check_known_bug():
        assert "unknown" in text or "omits" in text, text


@known_bug("the failed lookup of the exact name discards the list of matches")
def test_dashboard_searches_a_cell_while_the_root_has_no_leader(create_cluster, page):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    cluster.create_volume("customer", "1M", "--cell", 1)
    cluster.kill(*cluster.get_control_names(0))
    page.open(cluster, "controller-1-cell-1")
    page.wait_for_text("cells", "0\tunknown")
    page.search("c")
    page.wait_for_text("volumes", "contains c\n")
    text = page.get_text("volumes")
    with check_known_bug():
        assert "customer" in text, text


@known_bug("the page lists only the clients that are connected to a gateway")
def test_dashboard_shows_an_attachment_without_a_connection(create_cluster, page):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    cluster.attach_volume("disk", name="vm1")
    page.open(cluster, "controller-1")
    page.search("disk")
    page.wait_for_text("traffic", "Guests of disk")
    text = page.get_text("volumes") + page.get_text("traffic")
    with check_known_bug():
        assert "vm1" in text, text


@known_bug("the page compares the exact names of volumes and servers case-sensitively")
def test_dashboard_search_ignores_case(create_cluster, page):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    page.open(cluster, "controller-1")
    page.wait_for_text("zones", "server-2 up")
    page.search("server-2")
    wait_until(lambda: "server-2\n" in page.get_text("volumes") and page.get_volume_rows(),
               "the server's volume is listed")
    page.search("SERVER-2")
    page.wait_for_text("volumes", "SERVER-2\n")
    names = [name for name, _ in page.get_volume_rows()]
    with check_known_bug():
        assert names == ["disk"]


@known_bug("the column of the labels has a fixed width of 70 px",
           is_intermittent=True)  # It depends on the installed fonts.
def test_dashboard_labels_fit_their_column_on_a_phone(create_cluster, page):
    cluster = create_cluster("--servers", 2)
    cluster.create_volume("disk")
    uri = cluster.run_json("volume", "attach", "disk", "--name", "vm1")["uri"]
    page.set_width(360)
    page.open(cluster, "controller-1")
    with connect_uri(uri) as guest:
        page.search("disk")
        wait_until(lambda: guest.pread(512, 0) and "vm1" in page.get_text("traffic"),
                   "the guest is listed")
        wide_words = page.evaluate("""
            const context = document.createElement("canvas").getContext("2d");
            return [...document.querySelectorAll("#traffic td")].flatMap((cell) => {
              const { fontSize, fontFamily } = getComputedStyle(cell, "::before");
              context.font = `${fontSize} ${fontFamily}`;
              const width = parseFloat(getComputedStyle(cell).gridTemplateColumns);
              return cell.dataset.label.split(" ")
                .filter((word) => context.measureText(word).width > width);
            });""")
    with check_known_bug():
        assert wide_words == []


@known_bug("only the root's controllers record samples")
def test_dashboard_of_another_cell_has_a_history_or_a_note(create_cluster, page):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    page.open(cluster, "controller-1")
    wait_until(lambda: page.evaluate("return fetchJson('api/history')"), "the root has a sample")
    page.open(cluster, "controller-1-cell-1")
    page.wait_for_text("charts", " ago")
    history = page.evaluate("return fetchJson('api/history')")
    text = page.get_text("charts")
    with check_known_bug():
        assert history or "history" in text.lower(), text


@known_bug("the count of etcd members omits a cell without a leader", is_intermittent=True)
def test_dashboard_does_not_show_all_etcd_members_as_up_while_a_cell_lacks_them(create_cluster,
                                                                                page):
    cluster = create_cluster("--cells", 2, "--servers", 6)
    page.open(cluster, "controller-1")
    page.wait_for_text("controllers", "etcd 6 of 6 up")
    cluster.kill(*cluster.get_control_names(1))
    page.wait_for_text("cells", "1\tunknown")
    text = page.get_text("controllers")
    with check_known_bug():
        assert "etcd 3 of 3 up" not in text, text
