"""Reads record files, and runs external programs, the `buddy` binary in particular."""

import gzip
import json
import os
import shlex
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Parsed JSON or TOML.
Document = dict[str, Any]


class DrillError(Exception):
    """A failure whose message is shown without a traceback."""


def run_program(
    arguments: Sequence[object], input_text: str = "", timeout_seconds: float | None = None
) -> str:
    """Returns the standard output. Raises DrillError on a non-zero exit status or a timeout."""
    command = [str(argument) for argument in arguments]
    description = shlex.join(command)[:300]
    try:
        process = subprocess.run(
            command, input=input_text, capture_output=True, text=True, timeout=timeout_seconds
        )
    except FileNotFoundError as error:
        raise DrillError(f"{command[0]} is not installed; see docs/drills.md") from error
    except subprocess.TimeoutExpired as error:
        raise DrillError(f"`{description}` timed out after {timeout_seconds} s") from error
    if process.returncode != 0:
        raise DrillError(
            f"`{description}` exited with status {process.returncode}: {process.stderr.strip()}"
        )
    return process.stdout


def read_text(path: Path) -> str:
    return gzip.decompress(path.read_bytes()).decode() if path.suffix == ".gz" else path.read_text()


def get_buddy_path() -> str:
    """Returns the binary that started this package."""
    return os.environ.get("BUDDY_EXECUTABLE", "buddy")


@dataclass(frozen=True)
class AdminClient:
    """Runs administrative commands on the cluster that $BUDDY_CONFIG names."""

    # A command prefix, such as one that enters a network namespace.
    launcher: Sequence[str] = ()

    def run_command(self, *arguments: object, timeout_seconds: float | None = None) -> str:
        return run_program(
            [*self.launcher, get_buddy_path(), *arguments], timeout_seconds=timeout_seconds
        )

    def query_json(self, *arguments: object, timeout_seconds: float | None = None) -> Any:
        return json.loads(self.run_command(*arguments, "--json", timeout_seconds=timeout_seconds))
