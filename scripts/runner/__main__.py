import argparse
import math
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from . import ROOT, class_archive, jobs, report
from .build import build
from .commands import Commands
from .costs import TABLE, Costs
from .suites import Kind, Suite, discover, named

LOGS = ROOT / ".tools/test-logs"
CORES = len(os.sched_getaffinity(0))
SUITE_LIMIT_SECONDS = 30 * 60 * max(1, 16 / CORES)
SUITES_THAT_REPAY_AN_ARCHIVE = 5
ALWAYS_QUICK = ("lint-scripts", "MainPathIT")
QUICK_SECONDS = 150


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description="Builds, and runs every check and test.")
    choice = parser.add_mutually_exclusive_group()
    choice.add_argument(
        "names",
        nargs="*",
        default=[],
        metavar="NAME",
        help="run only these: CommitsIT, 'CommitsIT#aResend*', 'Sql*IT', test_files.py, storage/store or lint-java",
    )
    choice.add_argument("--quick", action="store_true", help="run the cheapest suites, for under five minutes")
    parser.add_argument("--compile", action="store_true", help="only build what the tests need")
    parser.add_argument("--record", action="store_true", help=f"write what passed to {TABLE.relative_to(ROOT)}")
    parser.add_argument("-D", action="append", default=[], metavar="KEY=VALUE", help="set a Java system property")
    return parser.parse_args()


def quick(suites: list[Suite], costs: Costs) -> list[Suite]:
    """The most tests that this machine can run in the time."""

    def price(suite: Suite) -> float:
        return 0 if suite.name in ALWAYS_QUICK else costs.of(suite).cpu_seconds / max(1, costs.of(suite).tests)

    chosen, cpu_seconds_left = [], QUICK_SECONDS * CORES
    for suite in sorted(suites, key=price):
        cost = costs.of(suite)
        booked = max(cost.cpu_seconds, cost.seconds * max(1, suite.own_cores))
        if suite.name in ALWAYS_QUICK or (booked <= cpu_seconds_left and cost.seconds <= QUICK_SECONDS):
            chosen.append(suite)
            cpu_seconds_left -= booked
    return chosen


def main(scratch: Path) -> bool:
    began = time.monotonic()
    arguments = parse_arguments()
    existing, costs = discover(), Costs()
    suites = [suite for suite in existing if not suite.on_request]
    if arguments.names:
        suites = named(existing, arguments.names)
    elif arguments.quick:
        suites = quick(suites, costs)
    build(suites)
    if arguments.compile:
        return True

    commands = Commands([f"-D{setting}" for setting in arguments.D])
    [training] = named(existing, [class_archive.TRAINING_TEST])
    alike = [suite for suite in suites if suite.kind == Kind.CLUSTER and suite.directory == training.directory]
    if len(alike) >= SUITES_THAT_REPAY_AN_ARCHIVE:
        commands.cluster_options[training.directory] = class_archive.create(training, scratch)

    # A property can ask for hours of seeds.
    limit_seconds = math.inf if arguments.D else SUITE_LIMIT_SECONDS
    results = []
    for result in jobs.run(suites, costs, commands, LOGS, limit_seconds, show_logs=len(suites) == 1):
        results.append(result)
        print(report.progress(result, len(results), len(suites)))
    print(report.summary(results, costs, time.monotonic() - began))
    passed = [result for result in results if not result.verdict.failures]
    if arguments.record:
        whole = {result.suite.name: result.cost for result in passed if not result.suite.methods}
        TABLE.write_text(costs.table_with(whole, existing))
    return len(passed) == len(suites)


if __name__ == "__main__":
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda received, _: sys.exit(128 + received))
    with tempfile.TemporaryDirectory(prefix="tallyhouse-test-") as directory:
        sys.exit(0 if main(Path(directory)) else 1)
