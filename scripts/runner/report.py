"""What a run prints. Whoever sees only its end still learns what failed, and why."""

import textwrap

from .costs import Costs
from .jobs import Result
from .results import log_lines

FAILURES_PER_SUITE = 3
NODE_LOG_LINES = 60
LINE_WIDTH = 300


def progress(result: Result, done: int, total: int) -> str:
    cost = result.cost
    line = (
        f"{done:3}/{total} {'FAILED' if result.verdict.failures else 'ok':6} {result.suite.name:32}"
        f"{cost.tests:5} tests {cost.seconds:4} s {cost.cpu_seconds:5} CPU s {cost.memory_mb:6} MB"
    )
    return "\n".join([line, *_reasons(result)])


def _reasons(result: Result) -> list[str]:
    failures = result.verdict.failures
    lines = textwrap.indent("\n".join(failures[:FAILURES_PER_SUITE]), "    ").splitlines()
    if (more := len(failures) - FAILURES_PER_SUITE) > 0:
        lines.append(f"    and {more} more")
    return [line[:LINE_WIDTH] for line in lines]


def summary(results: list[Result], costs: Costs, seconds: float) -> str:
    failed = [result for result in results if result.verdict.failures]
    lines = []
    for result in failed:
        said = [line for line in log_lines(result.output) if line.startswith("[node log]")]
        lines += [f"{result.suite.name} {line}" for line in said[-NODE_LOG_LINES:]]
    for result in results:
        recorded = costs.of(result.suite).tests
        if result.cost.tests < recorded and not result.suite.methods and result not in failed:
            lines.append(f"{result.suite.name} has {result.cost.tests} tests, and had {recorded} when it was recorded.")
    for result in failed:
        lines += ["", f"FAILED {result.suite.name}: see {result.output / 'log'}", *_reasons(result)]
    lines += [
        "",
        f"{len(results)} suites took {seconds:.0f} s, and {sum(each.cost.cpu_seconds for each in results)} s of CPU.",
        f"{sum(each.verdict.passed for each in results)} passed, "
        f"{sum(len(each.verdict.failures) for each in results)} failed, "
        f"{sum(each.verdict.skipped for each in results)} skipped",
    ]
    return "\n".join(line[:LINE_WIDTH] for line in lines)
