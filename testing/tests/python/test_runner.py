"""The runner behind scripts/test, with shell scripts in place of test classes."""

from pathlib import Path

import pytest

from runner import jobs, report
from runner.costs import Cost, Costs
from runner.machine import Machine
from runner.results import Verdict
from runner.suites import Kind, Suite, discover, named


def reporting(*outcomes: str) -> str:
    cases = "".join(f'<testcase name="case">{outcome}</testcase>' for outcome in outcomes)
    return f"echo '<testsuite>{cases}</testsuite>' >\"$0/TEST-script.xml\""


def run(directory: Path, script: str, limit_seconds: float = 300) -> Verdict:
    suite = Suite("script", Kind.PYTHON, directory, ())
    [result] = jobs.run([suite], Costs(), lambda _, output: ["sh", "-c", script, str(output)], directory, limit_seconds)
    return result.verdict


@pytest.mark.parametrize(
    ("script", "failures"),
    [
        (reporting("", "<skipped/>"), []),
        (reporting("<skipped>known bug: a symptom</skipped>"), []),
        (reporting("", "<failure>wrong</failure>", "<error>broken</error>"), ["case\nwrong", "case\nbroken"]),
        (reporting("<skipped/>"), ["ran no test"]),
        ("true", ["ran no test"]),
        (reporting("") + "; echo last words; kill -KILL $$", ["exited with 137\nlast words"]),
    ],
)
def test_a_suite_passes_only_if_it_ran_a_test_and_ended_well(tmp_path: Path, script: str, failures: list[str]) -> None:
    assert run(tmp_path, script).failures == failures


def test_the_static_checks_start_first_and_a_failure_says_why_at_once(tmp_path: Path) -> None:
    names = ["DiskPairsIT", "LayeringTest", "MainPathIT", "lint-scripts"]
    suites, started = named(discover(), names), []

    def command(suite: Suite, output: Path) -> list[str]:
        started.append(suite.name)
        return ["sh", "-c", "echo no good; exit 1", str(output)]

    results = list(jobs.run(suites, Costs(), command, tmp_path, 300))

    assert set(started[:2]) == {"LayeringTest", "lint-scripts"}
    assert started[2:] == ["DiskPairsIT", "MainPathIT"]
    assert "no good" in report.progress(results[0], 1, len(results))


def test_a_suite_that_hangs_fails(tmp_path: Path) -> None:
    verdict = run(tmp_path, f"trap '' ABRT TERM; {reporting('')}; sleep 600", limit_seconds=1)

    assert verdict.failures[-1].startswith("timed out")


def test_a_detached_process_ends_with_its_suite(tmp_path: Path) -> None:
    run(tmp_path, "setsid --fork sh -c 'echo $$ >pid; exec sleep 600'; until test -s pid; do sleep 0.1; done")

    assert not Path("/proc", (tmp_path / "pid").read_text().strip()).exists()


def test_no_other_suite_may_use_a_suites_own_cores_until_it_ends() -> None:
    machine, light = Machine({0, 1, 2, 3}, 1000), Cost(10, 10, 100, 1)
    owner, other = machine.book(light, own_cores=2), machine.book(light, own_cores=0)

    assert (machine.cores_of(owner), machine.cores_of(other)) == ({0, 1}, {2, 3})
    assert machine.book(light, own_cores=0) is None
    machine.release(owner)
    assert machine.cores_of(other) == {0, 1, 2, 3}
    assert machine.book(light._replace(memory_mb=901), own_cores=0) is None


def test_a_small_machine_runs_a_large_suite_alone() -> None:
    machine = Machine({0, 1}, 1000)

    assert machine.cores_of(machine.book(Cost(10, 100, 5000, 1), own_cores=8)) == {0, 1}
    assert machine.book(Cost(10, 0, 0, 1), own_cores=0) is None


def test_names_pick_classes_and_methods_and_a_wrong_name_is_refused() -> None:
    suites = discover()
    chosen = named(suites, ["MainPath*#one", "MainPathIT#two", "test_runner.py"])

    assert [(suite.name, suite.methods) for suite in chosen] == [("MainPathIT", ("one", "two")), ("test_runner.py", ())]
    with pytest.raises(SystemExit, match="No test is called MainPat"):
        named(suites, ["MainPat"])
