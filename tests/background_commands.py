"""Runs `buddy` commands that a test does not wait for."""

import subprocess

from harness import BUDDY
from nbd_tools import start_tool


def start_command(cluster, *arguments):
    """The context kills the command. Its `stdout` includes the standard error."""
    return start_tool(BUDDY, "--config", cluster.config, *arguments, stdout=subprocess.PIPE,
                      stderr=subprocess.STDOUT)


def wait_for_exit(process, timeout_seconds):
    """Returns the exit status, or None after `timeout_seconds`."""
    try:
        return process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        return None
