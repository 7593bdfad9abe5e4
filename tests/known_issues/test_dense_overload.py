"""An overload ends with its cause at any number of copies per server."""

from known_bugs import check_known_bug, expensive, known_bug
from test_many_waiting_volumes import count_requests_that_outlast_the_load


@expensive
@known_bug("each checkpoint visits every copy, and long waits cause failovers",
           is_intermittent=True)
def test_requests_of_20000_volumes_end_with_the_load(create_cluster):
    count = count_requests_that_outlast_the_load(create_cluster("--servers", 3), 20_000, "128K")
    with check_known_bug():
        assert count == 0
