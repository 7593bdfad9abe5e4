"""After a reload, a reader's request precedes the reconnect of a writer whose write is lost."""

import contextlib
import os

import nbd

from known_bugs import check_known_bug, known_bug
from test_damage import BLOCK_BYTES
from test_idle_writer_of_a_lost_write import lose_last_write, reload_gateway
from test_store_damage import OLD_BLOCK
from timed_export import TimedExport


@known_bug("the reader's reply replaces the position that the previous process has passed on")
def test_writer_of_a_lost_write_is_fenced_after_a_reload_and_a_read(create_cluster):
    cluster = create_cluster("--servers", 2, "--capacity", "1G")
    cluster.create_volume("disk")
    export_name = cluster.attach_volume("disk")
    reader_name = cluster.attach_volume("disk", "--read-only", name="backup")
    exports = [TimedExport(cluster, export_name)]
    lose_last_write(cluster, lambda data: exports[0].write_data(0, data) == "ok")
    exports.clear()
    if os.environ.get("BUDDY_OMIT_TRIGGER") != "reload":
        reload_gateway(cluster)
    if os.environ.get("BUDDY_OMIT_TRIGGER") != "1":
        cluster.open_export(reader_name).pread(BLOCK_BYTES, BLOCK_BYTES)
    data = None
    with contextlib.suppress(nbd.Error):
        data = cluster.open_export(export_name).pread(BLOCK_BYTES, 0)
    with check_known_bug():
        assert data != OLD_BLOCK
