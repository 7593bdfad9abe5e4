"""Marks the tests of the README's known issues as expected failures.

    @known_bug("what goes wrong")
    def test_right_behavior(cluster):
        result = ...  # An error here fails the test.
        with check_known_bug():
            assert result == expected

`pytest --runxfail` shows the failures.
"""

import contextlib
import os

import pytest

expensive = pytest.mark.skipif(
    "BUDDY_EXPENSIVE_TEST" not in os.environ,
    reason="needs over a minute, or many cores or GiB; set BUDDY_EXPENSIVE_TEST")


class KnownBugError(Exception):
    """An assertion inside `check_known_bug` has failed."""


def known_bug(reason, is_intermittent=False):
    """Unless `is_intermittent`, a pass fails the test, so that a fix must remove the mark."""
    return pytest.mark.xfail(reason=reason, raises=KnownBugError, strict=not is_intermittent)


@contextlib.contextmanager
def check_known_bug():
    """Encloses only the verdict, because any failed assertion inside counts as the known bug."""
    try:
        yield
    except AssertionError as error:
        raise KnownBugError(str(error)) from error
