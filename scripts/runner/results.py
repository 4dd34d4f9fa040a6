"""Judges a suite that has ended, from its exit code and its report in JUnit's XML."""

from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from .suites import Kind, Suite

FAILURE_LINES = 8
LOG_LINES = 20


@dataclass
class Verdict:
    passed: int
    skipped: int
    failures: list[str]
    # The test of a known bug counts as skipped, though it has run and has failed as it should.
    known_bugs: int = 0

    @property
    def tests(self) -> int:
        return self.passed + self.skipped + len(self.failures)


def judge(suite: Suite, output: Path, exit_code: int, *, timed_out: bool) -> Verdict:
    verdict = Verdict(0, 0, [])
    unmatched = list(suite.methods)
    for report in output.glob("TEST-*.xml"):
        try:
            for case in ElementTree.parse(report).iter("testcase"):
                _count(case, verdict)
                name = f"{case.get('classname')}.{case.get('name')}"
                unmatched = [method for method in unmatched if not fnmatchcase(name, f"*{method}*")]
        except ElementTree.ParseError as problem:
            verdict.failures.append(f"{report.name} is unreadable: {problem}")
    if timed_out:
        verdict.failures.append("timed out; its log ends with the stacks of its threads")
    elif exit_code != 0 and not verdict.failures:
        verdict.failures.append("\n".join([f"exited with {exit_code}", *log_lines(output)[-LOG_LINES:]]))
    elif suite.kind != Kind.LINT and not (verdict.passed or verdict.known_bugs or verdict.failures):
        verdict.failures.append("ran no test")
    elif unmatched:
        verdict.failures.append(f"has no test called {' or '.join(unmatched)}")
    return verdict


def log_lines(output: Path) -> list[str]:
    return (output / "log").read_text(errors="replace").splitlines()


def _count(case: ElementTree.Element, verdict: Verdict) -> None:
    problem = next((child for child in case if child.tag in ("failure", "error")), None)
    skip = case.find("skipped")
    if problem is not None:
        verdict.failures.append("\n".join([case.get("name", ""), *_gist(problem.text or problem.get("message") or "")]))
    elif skip is None:
        verdict.passed += 1
    else:
        verdict.skipped += 1
        if skip.get("type") == "pytest.xfail" or "known bug: " in (skip.text or ""):
            verdict.known_bugs += 1


def _gist(trace: str) -> list[str]:
    """What pytest marks as the error, or a Java trace without the frames of libraries."""
    lines = [line for line in trace.splitlines() if line.strip()]
    marked = [line for line in lines if line.startswith(("E  ", ">  "))]
    ours = [line for line in lines if not line.startswith("\tat ") or "io.tallyhouse" in line]
    return (marked or ours)[:FAILURE_LINES]
