"""Compiles what the chosen suites need, without the compiler's checks, which are a suite of their own."""

import os
import subprocess
import time
from pathlib import Path

from . import ROOT
from .suites import Kind, Suite, modules

LIBRARIES = "target/test-classpath"


def build(suites: list[Suite]) -> None:
    # The launcher would otherwise build during the Python tests, and rewrite the jars under the Java ones.
    if any(suite.kind == Kind.PYTHON for suite in suites):
        _require(_run(["scripts/build"]))
    if any(suite.kind in (Kind.PYTHON, Kind.LINT) for suite in suites):
        _require(_run(["scripts/python-environment"]))
    if any(suite.name.startswith(("test_dbt", "test_tutorial")) for suite in suites):
        _require(_run(["scripts/python-environment", "dbt"]))
    needed = {suite.directory for suite in suites if suite.is_java}
    if any(suite.on_request and suite.kind == Kind.CLUSTER for suite in suites):
        _compile(needed, "--activate-profiles=all-engines")
    elif outdated := _outdated(needed):
        _compile(outdated)


def libraries(module: Path) -> str:
    """The class path of a module's tests, less the module itself. It has only jars."""
    return (module / LIBRARIES).read_text()


def _outdated(needed: set[Path]) -> set[Path]:
    # Directories count too, so that a deleted source is noticed.
    sources = [path for module in modules() for path in (module / "pom.xml", *module.glob("src/**/*"))]
    changed = max(path.stat().st_mtime for path in (ROOT / "pom.xml", *sources))
    return {module for module in needed if not _stamp(module).exists() or _stamp(module).stat().st_mtime <= changed}


def _stamp(module: Path) -> Path:
    return module / "target/test-build-began"


def _compile(chosen: set[Path], *options: str) -> None:
    began = time.time()
    projects = ",".join(str(module.relative_to(ROOT)) for module in chosen)
    maven = ["mvn", "--batch-mode", "--quiet", "--threads=1C", "-Dquick", "-DskipTests", *options]
    maven += ["--projects", projects, "--also-make", f"-Dmdep.outputFile={LIBRARIES}"]
    goals = ["package", "dependency:build-classpath"]
    attempt = _run([*maven, *goals])
    # What Maven generated from a message that has since been removed breaks any build but a clean one.
    if attempt.returncode and "generated-sources" in attempt.stdout:
        attempt = _run([*maven, "clean", *goals])
    _require(attempt)
    for module in chosen:
        _stamp(module).touch()
        os.utime(_stamp(module), (began, began))
    print(f"Compiled in {time.time() - began:.0f} s.")


def _run(command: list[str]) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")


def _require(step: subprocess.CompletedProcess[str]) -> None:
    if step.returncode:
        raise SystemExit(f"{step.stdout.partition('[ERROR] -> [Help')[0]}\nFAILED to build: {step.args[0]}")
