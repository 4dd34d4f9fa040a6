#!/usr/bin/env python3
"""Samples where a machine's time goes while a benchmark runs, or sums up such samples.

    sample-machine.py record FILE            writes one line a second until it is stopped
    sample-machine.py sum FROM TO FILE...    prints each machine's account between two times, in seconds since 1970

The kernel counts each thread's time on a core and its time in the queue for one. See docs/internals/benchmarks.md.
"""

import json
import re
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

PROC = Path("/proc")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def machine_counters() -> Counter[str]:
    counters: Counter[str] = Counter()
    ticks = (PROC / "stat").read_text().split()[1:]
    counters.update({f"cores {state}": int(count) * 10**7 for state, count in zip(CPU_STATES, ticks, strict=False)})
    for disk in map(str.split, (PROC / "diskstats").read_text().splitlines()):
        if re.fullmatch(r"[sv]d[a-z]|nvme\dn\d", disk[2]):
            counters["disk busy"] += int(disk[12]) * 10**6
            counters["disk GB written"] += int(disk[9]) * 512
    for interface in map(str.split, (PROC / "net/dev").read_text().splitlines()[2:]):
        counters[f"network GB sent {interface[0]}"] += int(interface[9])
    return counters


def thread_counters() -> Iterator[tuple[tuple[str, str], int]]:
    """Each counter is keyed by its thread and its group, which is the process's job and the thread's name."""
    for process in PROC.glob("[0-9]*"):
        with suppress(OSError):
            command = (process / "cmdline").read_text(errors="replace").split("\0")
            if not command[0].endswith("java"):
                continue
            job = "generator" if "bench" in command else "node" if "node" in command else "child"
            for thread in (process / "task").iterdir():
                name = re.sub(r"[-#_ ]*\d+", "", (thread / "comm").read_text().strip()) if job == "node" else "all"
                ran, queued, _ = map(int, (thread / "schedstat").read_text().split())
                yield (thread.name, f"ran {job} {name}"), ran
                yield (thread.name, f"queued {job} {name}"), queued


def record(file: Path) -> None:
    machine, threads = machine_counters(), dict(thread_counters())
    with file.open("w") as lines:
        while True:
            # Halfway between the ticks on which the benchmark's writers flush.
            time.sleep(1 - (time.time() + 0.5) % 1)
            machine_before, threads_before = machine, threads
            machine, threads = machine_counters(), {**threads, **dict(thread_counters())}
            gains = machine - machine_before
            for key, nanos in threads.items():
                gains[key[1]] += nanos - threads_before.get(key, 0)
            print(json.dumps({"time": time.time(), "gains": +gains}), file=lines, flush=True)


def summarize(start: float, end: float, files: list[Path]) -> None:
    accounts: list[Counter[str]] = []
    for file in files:
        accounts.append(Counter())
        for sample in map(json.loads, file.read_text().splitlines()):
            if start < sample["time"] <= end:
                accounts[-1].update(sample["gains"])
    for name in sorted(set().union(*accounts)):
        rates = [account[name] / 1e9 / (end - start) for account in accounts]
        if max(rates) >= 0.01:
            print(f"{name:36}", *(f"{rate:6.2f}" for rate in rates))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", file]:
            record(Path(file))
        case ["sum", start, end, *files]:
            summarize(float(start), float(end), [Path(file) for file in files])
        case _:
            sys.exit(__doc__)
