"""What each suite cost when it was last recorded. Costs order and pace a run, and never decide its outcome."""

from collections.abc import Mapping
from typing import NamedTuple

from . import ROOT
from .suites import Kind, Suite

TABLE = ROOT / "config/test-costs.tsv"


class Cost(NamedTuple):
    seconds: int
    cpu_seconds: int
    memory_mb: int
    tests: int


# On the heavy side, so that a new suite starts early and has room.
DEFAULTS = {
    Kind.UNIT: Cost(20, 30, 1000, 0),
    Kind.CLUSTER: Cost(90, 270, 5000, 0),
    Kind.PYTHON: Cost(90, 270, 12000, 0),
    Kind.LINT: Cost(90, 360, 4000, 0),
}


class Costs:
    def __init__(self) -> None:
        rows = (line.split("\t") for line in TABLE.read_text().splitlines()[1:])
        self.recorded = {name: Cost(*map(int, figures)) for name, *figures in rows}

    def of(self, suite: Suite) -> Cost:
        return self.recorded.get(suite.name, DEFAULTS[suite.kind])

    def table_with(self, measured: Mapping[str, Cost], existing: list[Suite]) -> str:
        costs = {**self.recorded, **measured}
        rows = [(name, *costs[name]) for name in sorted(costs.keys() & {suite.name for suite in existing})]
        return "".join("\t".join(map(str, row)) + "\n" for row in [("suite", *Cost._fields), *rows])
