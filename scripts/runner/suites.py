"""Finds the suites. A suite is what one process runs: a Java class, a family of Python files, or some linters."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import Enum, auto
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from . import PYTHON_TESTS, ROOT


class Kind(Enum):
    UNIT = auto()
    CLUSTER = auto()
    PYTHON = auto()
    LINT = auto()


@dataclass(frozen=True)
class Suite:
    name: str
    kind: Kind
    directory: Path
    # The class's full name, the Python files, or the argument of scripts/lint.
    targets: tuple[str, ...]
    methods: tuple[str, ...] = ()
    own_cores: int = 0
    on_request: bool = False

    @property
    def is_java(self) -> bool:
        return self.kind in (Kind.UNIT, Kind.CLUSTER)

    @property
    def is_static(self) -> bool:
        """It judges the sources without running them."""
        return self.kind == Kind.LINT or self.name == "LayeringTest"


def discover() -> list[Suite]:
    linters = [Suite(f"lint-{part}", Kind.LINT, ROOT, (part,)) for part in ("java", "scripts")]
    return [*linters, *_python_suites(), *(suite for module in modules() for suite in _java_suites(module))]


def modules() -> list[Path]:
    return [ROOT / str(module.text) for module in ElementTree.parse(ROOT / "pom.xml").iterfind(".//{*}module")]


def named(suites: list[Suite], names: list[str]) -> list[Suite]:
    """Each name is a suite's or a directory's, or a pattern of them, and may end in #method."""
    methods: dict[Suite, list[str]] = {}
    for name in names:
        pattern, _, method = name.partition("#")
        found = [suite for suite in suites if _matches(suite, pattern)]
        if not found:
            raise SystemExit(f"No test is called {pattern}.")
        for suite in found:
            methods.setdefault(suite, []).append(method)
    return [replace(suite, methods=tuple(chosen) if all(chosen) else ()) for suite, chosen in methods.items()]


def _matches(suite: Suite, pattern: str) -> bool:
    if suite.on_request:
        return suite.name == pattern
    return fnmatchcase(suite.name, pattern) or suite.directory.is_relative_to(ROOT / pattern)


def _java_suites(module: Path) -> Iterator[Suite]:
    sources = module / "src/test/java"
    for file in sorted(sources.rglob("*.java")):
        if not file.stem.endswith(("Test", "IT", "Benchmark")):
            continue
        text = file.read_text(encoding="utf-8")
        if re.search(rf"(?m)^(public )?(abstract class|@?interface) {file.stem}\b", text):
            continue
        # Only the class's own annotations begin a line.
        own_cores = re.search(r'(?m)^@Tag\("own-cores-(\d+)"\)', text)
        yield Suite(
            file.stem,
            Kind.CLUSTER if file.stem.endswith("IT") else Kind.UNIT,
            module,
            (".".join(file.relative_to(sources).with_suffix("").parts),),
            own_cores=int(own_cores[1]) if own_cores else 0,
            on_request=file.stem.endswith("Benchmark") or '\n@Tag("on-request")' in text,
        )


def _python_suites() -> Iterator[Suite]:
    """Files whose names begin with the same word, such as test_s3_*.py, run together and so share one cluster."""
    families: dict[str, list[str]] = {}
    for file in sorted(PYTHON_TESTS.rglob("test_*.py")):
        families.setdefault("_".join(file.stem.split("_")[:2]), []).append(str(file))
        yield Suite(file.name, Kind.PYTHON, PYTHON_TESTS, (str(file),), on_request=True)
    for family, files in families.items():
        yield Suite(family, Kind.PYTHON, PYTHON_TESTS, tuple(files))
