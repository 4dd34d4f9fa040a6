"""Reads and steers trees of processes through Linux's /proc."""

import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

PAGES_PER_MB = 2**20 // os.sysconf("SC_PAGE_SIZE")


class ProcessTable:
    """The machine's processes at one moment."""

    def __init__(self) -> None:
        self._children: dict[int, list[int]] = defaultdict(list)
        self._pages: dict[int, int] = {}
        for process in Path("/proc").iterdir():
            if process.name.isdigit():
                with suppress(OSError, IndexError):
                    fields = (process / "stat").read_bytes().rpartition(b")")[2].split()
                    self._pages[int(process.name)] = int(fields[21])
                    self._children[int(fields[1])].append(int(process.name))

    def descendants(self, pid: int) -> list[int]:
        return [each for child in self._children[pid] for each in (child, *self.descendants(child))]

    def memory_mb_under(self, pid: int) -> int:
        return sum(self._pages[each] for each in self.descendants(pid)) // PAGES_PER_MB

    def pin(self, pid: int, cores: set[int]) -> None:
        """Moves a process and its descendants. A first thread goes last, since it marks its process as moved."""
        for process in (pid, *self.descendants(pid)):
            with suppress(OSError):
                if os.sched_getaffinity(process) != cores:
                    for thread in reversed(list(Path(f"/proc/{process}/task").iterdir())):
                        os.sched_setaffinity(int(thread.name), cores)
