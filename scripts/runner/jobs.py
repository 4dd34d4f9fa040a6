"""Runs suites from one queue, as many at once as the machine has room for."""

import math
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from . import ROOT
from .costs import Cost, Costs
from .machine import Booking, Machine
from .processes import PAGES_PER_MB, ProcessTable
from .results import Verdict, judge
from .suites import Suite

POLL_SECONDS = 0.25
STACK_DUMP_SECONDS = 3
# The rest is for the page cache, and for suites that outgrow their record.
MEMORY_SHARE = 0.7

Command = Callable[[Suite, Path], list[str]]


@dataclass(frozen=True)
class Result:
    suite: Suite
    output: Path
    verdict: Verdict
    cost: Cost


class Job:
    """A running suite."""

    def __init__(self, suite: Suite, command: Command, logs: Path, cores: set[int]) -> None:
        self._suite = suite
        self._output = logs / suite.directory.name / suite.name
        shutil.rmtree(self._output, ignore_errors=True)
        self._output.mkdir(parents=True)
        self._began = time.monotonic()
        self._timed_out_at: float | None = None
        self._memory_mb = 0
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        supervised = [sys.executable, "-m", "runner.supervisor", str(suite.directory)]
        with (self._output / "log").open("w") as log:
            self.supervisor = subprocess.Popen(
                [*pinned, *supervised, *command(suite, self._output)],
                cwd=ROOT / "scripts",
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # Linux shares the CPU by session, so a suite with many busy threads cannot starve the others.
                start_new_session=True,
            )
        self._shown_bytes = 0

    def watch(self, processes: ProcessTable, cores: set[int], limit_seconds: float) -> None:
        pid, now = self.supervisor.pid, time.monotonic()
        processes.pin(pid, cores)
        self._memory_mb = max(self._memory_mb, processes.memory_mb_under(pid))
        if self._timed_out_at is None and now - self._began > limit_seconds:
            self._timed_out_at = now
            with suppress(IndexError, ProcessLookupError):
                os.kill(processes.descendants(pid)[0], signal.SIGQUIT if self._suite.is_java else signal.SIGABRT)
        elif self._timed_out_at is not None and now - self._timed_out_at > STACK_DUMP_SECONDS:
            os.kill(pid, signal.SIGTERM)

    def show_log(self) -> None:
        with (self._output / "log").open("rb") as log:
            log.seek(self._shown_bytes)
            self._shown_bytes += os.write(sys.stdout.fileno(), log.read())

    def poll(self) -> Result | None:
        pid, status, usage = os.wait4(self.supervisor.pid, os.WNOHANG)
        if not pid:
            return None
        code = self.supervisor.returncode = os.waitstatus_to_exitcode(status)
        timed_out = self._timed_out_at is not None
        verdict = judge(self._suite, self._output, code, timed_out=timed_out)
        seconds, cpu_seconds = time.monotonic() - self._began, usage.ru_utime + usage.ru_stime
        cost = Cost(math.ceil(seconds), math.ceil(cpu_seconds), self._memory_mb, verdict.tests)
        return Result(self._suite, self._output, verdict, cost)


def _urgency(suite: Suite, costs: Costs) -> tuple[bool, bool, int]:
    """The static checks lead, since they fail most often and their failures take least time to mend."""
    return suite.is_static, suite.own_cores > 0, costs.of(suite).seconds


def run(
    suites: list[Suite], costs: Costs, command: Command, logs: Path, limit_seconds: float, *, show_logs: bool = False
) -> Iterator[Result]:
    """Nothing overtakes the head of the queue, or light suites would keep a heavy one waiting until the end."""
    machine = Machine(os.sched_getaffinity(0), int(MEMORY_SHARE * os.sysconf("SC_PHYS_PAGES") / PAGES_PER_MB))
    queue = deque(sorted(suites, key=lambda suite: _urgency(suite, costs), reverse=True))
    running: dict[Job, Booking] = {}
    try:
        while queue or running:
            while queue and (booking := machine.book(costs.of(queue[0]), queue[0].own_cores)):
                running[Job(queue.popleft(), command, logs, machine.cores_of(booking))] = booking
            processes = ProcessTable()
            for job, booking in running.items():
                job.watch(processes, machine.cores_of(booking), limit_seconds)
            time.sleep(POLL_SECONDS)
            for job in list(running):
                result = job.poll()
                if show_logs:
                    job.show_log()
                if result:
                    machine.release(running.pop(job))
                    yield result
    finally:
        for job in running:
            job.supervisor.terminate()
        for job in running:
            job.supervisor.wait()
