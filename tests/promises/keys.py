"""Creates keys, and rotates the cluster key while faults run."""

import concurrent.futures
import contextlib
import threading
import time

MAX_ROTATION_DELAY_SECONDS = 6


class KeySet:
    def __init__(self, cluster):
        self.cluster = cluster
        self.lock = threading.RLock()  # One administrator runs one key command at a time.
        self.rotation_count = 0

    def create_gateway_key(self, name, may_self_attach):
        """Returns the path of the key's file, which replaces that of a revoked key."""
        path = self.cluster.directory / f"{name}.key"
        with self.lock:
            path.unlink(missing_ok=True)
            self.cluster.run("key", "create", name, "--role", "gateway", "--output", path,
                             *["--self-attach"] * may_self_attach)
        return path

    def rotate_key(self, *options, check=True):
        with self.lock:
            is_finished = self.cluster.run("key", "rotate", *options, check=check).returncode == 0
            self.rotation_count += is_finished
        return is_finished

    @contextlib.contextmanager
    def rotate_in_background(self, generator):
        """Rotates at a random time of the body, which must end with a healthy cluster.

        A rotation that a fault interrupts must succeed when it is repeated afterwards.
        """
        def attempt_after(delay_seconds):
            time.sleep(delay_seconds)
            return self.rotate_key("--timeout", "3s", check=False)

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            attempt = executor.submit(attempt_after,
                                      generator.uniform(0, MAX_ROTATION_DELAY_SECONDS))
            yield
        if not attempt.result():
            self.rotate_key()
