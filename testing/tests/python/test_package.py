"""The archive, and the files in it that a deployment starts from."""

import json
import os
import re
import secrets
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import requests

from cluster import LAUNCHER, free_ports
from tenants import NativeTable

ROOT = LAUNCHER.parent
START_LIMIT_SECONDS = 120


def run(*command: str | Path, environment: dict[str, str] | None = None) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, env=environment).stdout


@pytest.fixture
def unpacked(tmp_path: Path) -> Iterator[Path]:
    directory = tmp_path / "else where"
    archive = run(ROOT / "scripts/package", directory).strip()
    assert Path(archive).stat().st_size < 180_000_000
    run("tar", "--extract", "--strip-components=1", "--file", archive, "--directory", directory)
    yield directory
    shutil.rmtree(directory)


def example_as_one_local_node(unpacked: Path, port: int, token: str) -> Path:
    text = (unpacked / "deploy/node.properties").read_text()
    text = re.sub(r"(?m)^(member\.[bc]|tls)\..*$", "", text).replace("https", "http").replace("10.0.0.1", "127.0.0.1")
    text = re.sub(r"\b810(\d)\b", lambda found: str(port + int(found[1])), text)
    text = re.sub(r"<64 other .*>", token, re.sub(r"<64 random .*>", secrets.token_hex(32), text))
    config = unpacked / "local.properties"
    config.write_text(text.replace("/var/lib/tallyhouse", "data"))
    (unpacked / "data").mkdir()
    (unpacked / "data/new-cluster").touch()
    return config


def test_the_archive_trains_serves_sql_and_the_console_logs_json_and_stops_cleanly(unpacked: Path) -> None:
    port, token, launcher, log = free_ports(), secrets.token_hex(32), unpacked / "tallyhouse", unpacked / "node.log"
    url = f"http://127.0.0.1:{port}"
    environment = os.environ | {"TALLYHOUSE_URL": url, "TALLYHOUSE_ADMIN_TOKEN": token}
    cache = run(launcher, "train", "--seconds=1", f"--scratch={unpacked}").removeprefix("Saved ").strip()
    with log.open("w") as output:
        node = subprocess.Popen(
            [launcher, "node", "--config", example_as_one_local_node(unpacked, port, token)],
            stderr=output,
            env=os.environ | {"TALLYHOUSE_JAVA_OPTS": "-Xms64m"},
        )
    try:
        deadline = time.monotonic() + START_LIMIT_SECONDS
        while not is_healthy(url):
            assert node.poll() is None, log.read_text()
            assert time.monotonic() < deadline, log.read_text()
            time.sleep(0.1)
        credentials = unpacked / "acme.json"
        credentials.write_text(run(launcher, "tenant", "create", "acme", environment=environment))
        sql = ["sql", "SELECT 6 * 7 AS answer", "--format=json", f"--credentials={credentials}"]

        assert json.loads(run(launcher, *sql, environment=environment)) == {"answer": 42}
        assert "<title>Tallyhouse" in requests.get(url, timeout=60).text
        process = Path(f"/proc/{node.pid}")
        assert b"GLIBC_TUNABLES=" in (process / "environ").read_bytes()
        assert cache in (process / "maps").read_text()
        jars = {file.resolve() for file in (process / "fd").iterdir() if file.resolve().suffix == ".jar"}
        assert jars
        assert all(jar.is_relative_to(unpacked) for jar in jars)
    finally:
        node.terminate()
        exit_code = node.wait(60)
    assert exit_code == 0
    assert "Stopped" in [json.loads(line)["formattedMessage"] for line in log.read_text().splitlines()]


def is_healthy(url: str) -> bool:
    try:
        return bool(requests.get(f"{url}/health", timeout=60).ok)
    except requests.ConnectionError:
        return False


def test_systemd_has_no_complaint_about_the_unit(tmp_path: Path) -> None:
    unit = tmp_path / "tallyhouse.service"
    unit.write_text(
        (ROOT / "deploy/tallyhouse.service").read_text().replace("/opt/tallyhouse/tallyhouse", str(LAUNCHER))
    )

    run("systemd-analyze", "verify", "--recursive-errors=no", unit)


def test_alerts_fire_for_faults_and_name_only_metrics_that_a_node_has(table: NativeTable) -> None:
    run("promtool", "check", "config", "--syntax-only", ROOT / "deploy/prometheus.yml")
    run("promtool", "test", "rules", Path(__file__).with_name("alerts-test.yml"))

    table.append(1)
    operator = {"Authorization": f"Bearer {table.tenant.cluster.admin_token}"}
    scraped = "".join(
        requests.get(f"{node.url}/metrics", headers=operator, timeout=60).text for node in table.tenant.cluster.nodes
    )
    named = set(re.findall(r"(\w+)\{job=", (ROOT / "deploy/alerts.yml").read_text()))
    assert named - set(re.findall(r"(?m)^\w+", scraped)) == {"up"}
    assert re.search(r'_bucket\{route="POST .*/commits",status="200",le="0.1"', scraped)
