"""Runs the commands of the manual's walkthroughs, and compares their output with what each page shows."""

import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from cluster import LAUNCHER, free_ports

STEP = re.compile(r"```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?", re.DOTALL)


def lines(text: str) -> list[str]:
    return [line.rstrip() for line in text.rstrip().splitlines()]


@pytest.mark.parametrize("name", ["start/tutorial.md", "guides/pipelines.md"])
def test_the_commands_succeed_and_print_what_the_page_shows(tmp_path: Path, name: str) -> None:
    page = (LAUNCHER.parent / "docs" / name).read_text()
    steps = STEP.findall(page)
    # Left to itself, `up` could take the same ports as a test beside this one.
    launcher = tmp_path / "tallyhouse"
    launcher.write_text(
        f'#!/bin/sh\n[ "$1" != up ] || set -- "$@" --port {free_ports()}\nexec {shlex.quote(str(LAUNCHER))} "$@"\n'
    )
    launcher.chmod(0o755)
    (tmp_path / "apps").symlink_to(LAUNCHER.parent / "apps")
    script = "".join(f"{{\n{commands}}} >{number}.out\n" for number, (commands, _) in enumerate(steps))
    environment = os.environ | {
        "TMPDIR": str(tmp_path),
        "TALLYHOUSE_JAVA_OPTS": "-Xms64m",
        "PSQLRC": os.devnull,
        # These two stand in for the page's `pip install`.
        "PATH": f"{LAUNCHER.parent / '.tools/dbt/bin'}:{os.environ['PATH']}",
        "PYTHONPATH": str(LAUNCHER.parent / "apps/dbt"),
        "DO_NOT_TRACK": "1",
    }

    try:
        subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=tmp_path, env=environment, check=True)
    except subprocess.CalledProcessError:
        for described in tmp_path.glob("*/cluster.json"):
            subprocess.run([LAUNCHER, "down", "--dir", described.parent], check=False)
        raise

    shown = {number: lines(output) for number, (_, output) in enumerate(steps) if output}
    assert len(shown) == page.count("```text") > 0
    assert {number: lines((tmp_path / f"{number}.out").read_text()) for number in shown} == shown
