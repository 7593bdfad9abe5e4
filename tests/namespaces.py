"""Runs a test in network, mount and PID namespaces of its own."""

import functools
import os
import subprocess
import sys

MARKER_VARIABLE = "BUDDY_TEST_IS_ISOLATED"


def run_tool(*command):
    subprocess.run(list(map(str, command)), check=True)


def in_private_namespaces(test):
    """Decorates a test without parameters. Its fixtures must start nothing by themselves."""

    @functools.wraps(test)
    def run_test(**fixtures):
        if MARKER_VARIABLE in os.environ:
            return test(**fixtures)
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        # The shell reaps the orphaned daemons, and the kernel ends them all when it exits.
        result = subprocess.run(
            ["unshare", *user_options, "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
             '"$@"; exit', "sh", sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider",
             f"{test.__code__.co_filename}::{test.__name__}"],
            env={**os.environ, MARKER_VARIABLE: "1"}, timeout=240)
        assert result.returncode == 0

    return run_test
