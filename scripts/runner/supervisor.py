"""Runs a command in a directory, and then ends every process that the command left.

A process group would not do, since `tallyhouse up` detaches its nodes. As their subreaper, this process inherits all
orphans, so none escapes and their CPU time adds up in its own.
"""

import ctypes
import os
import signal
import subprocess
import sys
from contextlib import suppress

from .processes import ProcessTable

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36


def supervise(directory: str, command: list[str]) -> int:
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    prctl = ctypes.CDLL(None).prctl
    prctl(PR_SET_CHILD_SUBREAPER, 1)
    prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    # A shell's background job ignores these, and the tests that send them need their children to hear.
    for number in (signal.SIGINT, signal.SIGQUIT, signal.SIGHUP):
        signal.signal(number, signal.SIG_DFL)
    try:
        child = subprocess.Popen(command, cwd=directory)
        while True:
            pid, status = os.wait()
            if pid == child.pid:
                code = os.waitstatus_to_exitcode(status)
                return code if code >= 0 else 128 - code
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        _kill_descendants()


def _kill_descendants() -> None:
    with suppress(ChildProcessError):
        while True:
            for pid in ProcessTable().descendants(os.getpid()):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            os.waitpid(-1, os.WNOHANG)


if __name__ == "__main__":
    sys.exit(supervise(sys.argv[1], sys.argv[2:]))
