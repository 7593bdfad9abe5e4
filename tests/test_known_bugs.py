"""Only a failed verdict counts as an expected failure."""

import os
import subprocess
import sys

import pytest

from harness import REPOSITORY

TEST_SOURCE = """
import pytest
from known_bugs import check_known_bug, known_bug
from namespaces import in_private_namespaces

@pytest.mark.parametrize("is_set_up, is_correct", [
    pytest.param(is_set_up, is_correct, id=name, marks=known_bug("reason", is_intermittent))
    for name, is_set_up, is_correct, is_intermittent in [
        ("bug", True, False, False), ("setup_error", False, False, True),
        ("fixed", True, True, False), ("intermittent", True, True, True)]])
{decorator}
def test_case(is_set_up, is_correct):
    assert is_set_up
    with check_known_bug():
        assert is_correct
"""


@pytest.mark.parametrize("decorator", ["", "@in_private_namespaces"], ids=["plain", "isolated"])
def test_only_failed_verdict_is_expected(tmp_path, decorator):
    (tmp_path / "test_cases.py").write_text(TEST_SOURCE.format(decorator=decorator))
    output = subprocess.run([sys.executable, "-m", "pytest", "-v", "--tb=no"], cwd=tmp_path,
                            env={**os.environ, "PYTHONPATH": str(REPOSITORY / "tests")},
                            capture_output=True, text=True).stdout
    for outcome in "[bug] XFAIL", "[setup_error] FAILED", "[fixed] FAILED", "[intermittent] XPASS":
        assert outcome in output
