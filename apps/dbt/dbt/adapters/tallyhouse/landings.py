"""Which models' rows may have landed in a run. dbt takes them for unbuilt after --fail-fast, or if a hook fails."""

import json
import time
from contextlib import suppress
from pathlib import Path

import click
from dbt_common.invocation import get_invocation_id

FOLDER = "tallyhouse_runs"
KEPT_SECONDS = 30 * 24 * 3600
ANY_MODEL = "*"


class Landings:
    """Each run has a log, which its retries continue. A line is + or -, and a model's id."""

    def __init__(self, project: Path, target: str) -> None:
        self._logs: list[Path] = []
        self._earlier_logs: list[Path] = []
        self._models: set[str] = set()
        # A retry's flags are those of the run that it repeats, so only the command tells it from that run.
        command = click.get_current_context(silent=True)
        if not command or command.command.name not in ("run", "build", "retry"):
            return
        folder = project / target / FOLDER
        folder.mkdir(parents=True, exist_ok=True)
        _remove_old_logs(folder)
        self._logs.append(folder / get_invocation_id())
        # If this run is killed it leaves no results, and a retry takes those that lie here now for its own.
        with suppress(FileNotFoundError, json.JSONDecodeError):
            earlier = folder / _run_with_results_in(project / target)
            self._earlier_logs = [earlier] if earlier.exists() else []
        if command.command.name == "retry":
            state = project / (command.params.get("state") or target)
            retried = _run_with_results_in(state)
            self._models = _read(folder / retried, state / FOLDER / retried)
            # The same results are retried again if this run is killed, or if --state names them again.
            self._logs.append(folder / retried)
        _append(self._logs, "".join(f"+{model}\n" for model in self._models))

    def __contains__(self, model: str) -> bool:
        return model in self._models or ANY_MODEL in self._models

    def add(self, model: str) -> None:
        self._models.add(model)
        _append(self._logs + self._earlier_logs, f"+{model}\n")

    def remove(self, model: str) -> None:
        self._models.discard(model)
        _append(self._logs, f"-{model}\n")


def _append(logs: list[Path], lines: str) -> None:
    for log in logs:
        with log.open("a", encoding="utf-8") as file:
            file.write(lines)


def _run_with_results_in(folder: Path) -> str:
    return str(json.loads((folder / "run_results.json").read_bytes())["metadata"]["invocation_id"])


def _read(*copies: Path) -> set[str]:
    """Without its log, a run may have landed any model."""
    log = next((copy for copy in copies if copy.exists()), None)
    if log is None:
        return {ANY_MODEL}
    last_signs = {line[1:]: line[0] for line in log.read_text(encoding="utf-8").splitlines()}
    return {model for model, sign in last_signs.items() if sign == "+"}


def _remove_old_logs(folder: Path) -> None:
    for log in folder.iterdir():
        # Another run may remove it first.
        with suppress(FileNotFoundError):
            if log.stat().st_mtime < time.time() - KEPT_SECONDS:
                log.unlink()
