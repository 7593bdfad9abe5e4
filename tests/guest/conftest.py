"""The guest tests download a kernel and take minutes, so they run only with BUDDY_GUEST_TEST."""

import os
from pathlib import Path

import pytest

from nbd_tools import run_tool


@pytest.fixture
def image_directory(scratch_directory):
    """The output of build_image."""
    if "BUDDY_GUEST_TEST" not in os.environ:
        pytest.skip("downloads a kernel and takes minutes; set BUDDY_GUEST_TEST")
    run_tool(Path(__file__).parent / "build_image", scratch_directory)
    return scratch_directory
