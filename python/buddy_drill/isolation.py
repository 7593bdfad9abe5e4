"""Runs a drill in private network, mount and process namespaces.

The kernel ends every process of a process namespace when its first process exits, and frees the
links and mounts with them. That process exits when the drill finishes or when its standard input,
a pipe from the caller, closes. So nothing is left running however the caller ends.
"""

import os
import subprocess
import sys
import threading


def run_isolated(arguments: list[str]) -> int:
    """Runs this package with `arguments` in new namespaces, and returns its exit status."""
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.geteuid() != 0:
        command += ["--user", "--map-root-user"]
    command += [sys.executable, "-B", "-P", "-u", "-m", __package__, *arguments]
    # Debian keeps nft and tc outside an ordinary user's search path.
    environment = os.environ | {"PATH": os.environ.get("PATH", os.defpath) + ":/usr/sbin:/sbin"}
    process = subprocess.Popen(
        command, stdin=subprocess.PIPE, env=environment, start_new_session=True
    )
    try:
        return process.wait()
    finally:
        assert process.stdin is not None
        process.stdin.close()
        process.wait()


def fork_from_init() -> None:
    """Returns in a child. The parent stays behind as the namespace's init, and reaps orphans."""
    child_pid = os.fork()
    if child_pid == 0:
        return

    def exit_when_input_closes() -> None:
        os.read(0, 1)
        os._exit(1)

    threading.Thread(target=exit_when_input_closes, daemon=True).start()
    while True:
        pid, status = os.wait()
        if pid == child_pid:
            os._exit(os.WEXITSTATUS(status) if os.WIFEXITED(status) else 1)
