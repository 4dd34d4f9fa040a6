"""Which models' rows a run has landed. dbt takes such a model for unbuilt after --fail-fast, or if a hook fails."""

import json
from pathlib import Path

import click
from dbt_common.invocation import get_invocation_id


class Landings:
    """Each model has a file that lists the run which last landed its rows, and that run's retries."""

    def __init__(self, project: Path, target: str) -> None:
        self._directory = project / target / "tallyhouse_landed"
        self._run = get_invocation_id()
        # A retry's flags are those of the run that it repeats, so only the command tells it from that run.
        command = click.get_current_context(silent=True)
        if command and command.command.name == "retry":
            state = project / (command.params.get("state") or target)
            retried = json.loads((state / "run_results.json").read_bytes())["metadata"]["invocation_id"]
            for file in (state / self._directory.name).glob("*"):
                if retried in (runs := file.read_text().split()):
                    self.add(file.name, *runs)

    def __contains__(self, model: str) -> bool:
        file = self._directory / model
        return file.exists() and self._run in file.read_text().split()

    def add(self, model: str, *earlier_runs: str) -> None:
        self._directory.mkdir(parents=True, exist_ok=True)
        (self._directory / model).write_text("\n".join([*earlier_runs, self._run]))
