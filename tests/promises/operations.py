"""A record of the administrative commands that change a volume's content or identity."""

import contextlib
import time

from record import RecordFile


class OperationLog(RecordFile):
    def __init__(self, path):
        super().__init__(path)
        self.path = path
        self.append_header(mode="operations", volumes=[])

    @contextlib.contextmanager
    def record(self, kind, volume, **fields):
        """Records the operation if the body returns."""
        start = time.monotonic()
        yield
        self.append(kind=kind, volume=volume, start=start, end=time.monotonic(), **fields)
