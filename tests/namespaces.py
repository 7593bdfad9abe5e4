"""Runs a test in network, mount and PID namespaces of its own."""

import functools
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from known_bugs import KnownBugError

# Set inside the namespaces. It names the file that passes a KnownBugError to the outer test.
MARKER_VARIABLE = "BUDDY_TEST_IS_ISOLATED"


def run_tool(*command):
    subprocess.run(list(map(str, command)), check=True)


def get_current_test_name():
    """Returns the function's name, with the identifier of its parameters."""
    return os.environ["PYTEST_CURRENT_TEST"].partition("::")[2].removesuffix(" (call)")


def in_private_namespaces(test):
    """Decorates a test. Its fixtures must start nothing by themselves."""

    @functools.wraps(test)
    def run_test(**fixtures):
        if MARKER_VARIABLE in os.environ:
            try:
                return test(**fixtures)
            except KnownBugError as error:
                Path(os.environ[MARKER_VARIABLE]).write_text(repr(error))
                return None
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        with tempfile.NamedTemporaryFile("r", prefix="buddy-known-bug-") as error_file:
            # The shell reaps the orphaned daemons, and the kernel ends them all when it exits.
            result = subprocess.run(
                ["unshare", *user_options, "--net", "--pid", "--mount-proc", "--kill-child", "sh",
                 "-c", '"$@"; exit', "sh", sys.executable, "-m", "pytest", "-q", "--runxfail", "-p",
                 "no:cacheprovider", f"{test.__code__.co_filename}::{get_current_test_name()}"],
                env={**os.environ, MARKER_VARIABLE: error_file.name}, timeout=240)
            assert result.returncode == 0
            if message := error_file.read():
                raise KnownBugError(message)

    return run_test
