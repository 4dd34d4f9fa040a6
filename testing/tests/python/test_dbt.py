"""Stock dbt with our adapter and its example project."""

import datetime as dt
import json
import os
import shutil
import signal
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from cluster import LAUNCHER
from tenants import Tenant

ADAPTER = LAUNCHER.parent / "apps/dbt"
FIRST_DAY = dt.datetime.now(dt.UTC).replace(hour=0, minute=0, second=0, microsecond=0) - dt.timedelta(days=1)


class Project:
    def __init__(self, tenant: Tenant, directory: Path) -> None:
        self.tenant = tenant
        self.credential = tenant.narrowed("read:app", "write:marts")
        self.directory = directory
        self.urls = [node.url for node in reversed(tenant.cluster.nodes)]
        shutil.copytree(ADAPTER / "example", directory)
        self.sql("CREATE SCHEMA app")
        self.sql("CREATE TABLE app.events (user_id BIGINT, name VARCHAR, happened TIMESTAMPTZ)")

    def dbt(self, *arguments: str, succeeds: bool = True) -> str:
        process = self.start(*arguments)
        output = process.communicate()[0]
        assert (process.returncode == 0) == succeeds, output
        return output

    def start(self, *arguments: str) -> subprocess.Popen[str]:
        environment = os.environ | {
            "PYTHONPATH": str(ADAPTER),
            "TALLYHOUSE_URLS": ",".join(self.urls),
            "TALLYHOUSE_TENANT": self.tenant.name,
            "TALLYHOUSE_CLIENT_ID": self.credential.client_id,
            "DBT_ENV_SECRET_TALLYHOUSE": self.credential.client_secret,
            "DO_NOT_TRACK": "1",
        }
        command = [LAUNCHER.parent / ".tools/dbt/bin/dbt", *arguments, "--vars", f"first_day: '{FIRST_DAY.date()}'"]
        # A test run in a shell's background would otherwise hand dbt an ignored Ctrl-C.
        command = ["env", "--default-signal=INT", *command]
        return subprocess.Popen(
            command, cwd=self.directory, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def model(self, name: str, config: str, query: str) -> None:
        self.write(f"models/{name}.sql", f"{{{{ config({config}) }}}} {query}")

    def sql(self, statement: str) -> list[list[Any]]:
        query = self.tenant.call("POST", "queries", json={"sql": statement})
        while query["state"] in ("queued", "running"):
            query = self.tenant.call("GET", f"queries/{query['query-id']}?wait-ms=10000")
        assert query["state"] == "finished", query
        return self.tenant.call("GET", f"queries/{query['query-id']}/rows")["rows"]

    def post(self, user: int, **minutes: int) -> None:
        events = [
            {"user_id": user, "name": name, "happened": (FIRST_DAY + dt.timedelta(minutes=minute)).isoformat()}
            for name, minute in minutes.items()
        ]
        self.tenant.call("POST", "namespaces/app/tables/events/events", json=events)

    def write(self, path: str, text: str) -> None:
        (self.directory / path).parent.mkdir(exist_ok=True)
        (self.directory / path).write_text(text)


@pytest.fixture
def project(tenant: Tenant, tmp_path: Path) -> Project:
    return Project(tenant, tmp_path / "project")


@pytest.mark.long
def test_the_example_builds_while_events_stream_and_while_its_node_dies(project: Project) -> None:
    project.post(1, visit=0, signup=10, purchase=60, browse=24 * 60)
    project.post(2, signup=0, visit=5)
    stop = threading.Event()

    def stream() -> int:
        users = 0
        while not stop.wait(0.5):
            project.post(100 + users, visit=0)
            users += 1
        return users

    with ThreadPoolExecutor() as threads:
        streaming = threads.submit(stream)
        try:
            project.dbt("build")
            project.dbt("build")
        finally:
            stop.set()
        others = streaming.result()
        assert project.sql("SELECT count(*) FROM marts.sessions WHERE user_id = 1") == [[3]]
        project.post(1, late=35)

        building = threads.submit(project.dbt, "build")
        while not (building.done() or is_running(project.tenant, "delete from")):
            time.sleep(0.02)
        assert not building.done(), building.result()
        os.kill(project.tenant.cluster.nodes[-1].pid, signal.SIGKILL)
        try:
            building.result()
        finally:
            project.tenant.cluster.up()

    sessions = "SELECT user_id, events FROM marts.sessions ORDER BY user_id, started"
    assert project.sql(sessions) == [[1, 4], [1, 1], [2, 2]] + [[100 + each, 1] for each in range(others)]
    assert project.sql("SELECT users FROM marts.funnel ORDER BY step") == [[2 + others], [1], [1]]
    assert project.sql("SELECT days_later, users FROM marts.retention ORDER BY ALL") == [[0, 2 + others], [1, 1]]
    assert project.sql("FROM information_schema.tables WHERE table_name LIKE '%dbt_tmp%'") == []

    project.dbt("docs", "generate")
    described = json.loads((project.directory / "target/catalog.json").read_text())["nodes"]
    step = described["model.product_analytics.funnel"]["columns"]["step"]
    assert (step["type"], step["comment"]) == ("BIGINT", "Counted from 1.")
    assert described["model.product_analytics.sessions"]["metadata"]["comment"].startswith("A user's events")


def test_a_large_seed_a_merge_and_a_snapshot_follow_changes_and_survive_a_bad_row(project: Project) -> None:
    def seed(first: str, last: str = "") -> None:
        rows = "".join(f"{number},it's; ? -- {number}\n" for number in range(1, 10_000))
        project.write("seeds/plans.csv", f"id,plan\n0,{first}\n{rows}{last}")

    def model(extra: str) -> None:
        config = "materialized='incremental', unique_key='id', on_schema_change='append_new_columns'"
        project.write("models/latest.sql", f"{{{{ config({config}) }}}} select *{extra} from {{{{ ref('plans') }}}}")

    project.write("seeds/plans.yml", "seeds: [{name: plans, config: {column_types: {id: integer}}}]")
    snapshot = "{name: history, relation: ref('plans'), config: {unique_key: id, strategy: check, check_cols: all}}"
    project.write("snapshots/history.yml", f"snapshots: [{snapshot}]")
    seed("free")
    model("")
    project.dbt("build", "--select", "plans+")
    seed("pro")
    days = """{{ dbt.datediff("'2027-01-05 23:00'", dbt.dateadd("hour", 2, "timestamp '2027-01-05 23:00'"), "day") }}"""
    model(f", /* ; /* ; */ ; */ $$;$$ || e'\\';' as odd, {days} as days")
    project.dbt("build", "--select", "plans+")
    seed("lost", last="many,bad\n")

    assert "many" in project.dbt("seed", "--select", "plans", succeeds=False)
    assert project.sql("SELECT count(*), arg_min(plan, id) FROM marts.plans") == [[10_000, "pro"]]
    latest = project.sql("FROM marts.latest WHERE id < 2 ORDER BY id")
    assert latest == [[0, "pro", ";';", 1], [1, "it's; ? -- 1", ";';", 1]]
    history = "SELECT plan, dbt_valid_to IS NULL FROM marts.history WHERE id = 0 ORDER BY dbt_valid_from"
    assert project.sql(history) == [["free", False], ["pro", True]]


def test_a_retry_of_a_full_refresh_keeps_the_batches_that_had_finished(project: Project) -> None:
    project.post(1, visit=0)
    project.post(2, bad=24 * 60)
    project.sql("CREATE SCHEMA marts")
    project.sql("CREATE TABLE marts.daily AS SELECT 9 AS user_id, TIMESTAMPTZ '2020-01-01' AS happened")
    batches = f"incremental_strategy='microbatch', event_time='happened', batch_size='day', begin='{FIRST_DAY.date()}'"
    query = "select if(name = 'bad', error('bad'), user_id) as user_id, happened from {{ ref('source') }}"
    project.model("source", "materialized='view', event_time='happened'", "from app.events")
    project.model("daily", f"materialized='incremental', {batches}", query)
    project.dbt("run", "--full-refresh", "--select", "+daily", succeeds=False)
    project.sql("UPDATE app.events SET name = 'visit'")
    next_day = batches.replace(str(FIRST_DAY.date()), str(FIRST_DAY.date() + dt.timedelta(days=1)))
    project.model("daily", f"materialized='incremental', {next_day}", query)

    project.dbt("retry")

    assert project.sql("SELECT user_id FROM marts.daily ORDER BY ALL") == [[1], [2]]


def test_a_retry_never_appends_what_the_failed_run_had_landed(project: Project) -> None:
    failing = "materialized='incremental', post_hook='from app.gate'"
    project.model("blind", failing + ", pre_hook='select 1 -- {{ this }}'", "select 1 as id")
    project.model("careful", failing, "select 1 as id {% if is_incremental() %} except from {{ this }} {% endif %}")
    clearing = "{% if is_incremental() %} delete from {{ this }} {% endif %}"
    project.write("macros/clear.sql", "{% macro clear() %}" + clearing + "{% endmacro %}")
    project.model("cleared", failing + ", pre_hook='{{ clear() }}'", "select 1 as id")
    project.model("keyed", failing + ", unique_key='id'", "select 1 as id")
    project.model("unlanded", "materialized='incremental'", "from app.gate")
    names = ("blind", "careful", "cleared", "keyed", "unlanded")
    project.dbt("run", "--select", *names, "--target-path", "out", succeeds=False)
    project.sql("CREATE TABLE app.gate AS SELECT 1 AS id")

    for options in (["--state", "out"], []):
        output = project.dbt("retry", *options, succeeds=False)
        assert "a retry would append them again" in output
        assert "ERROR=1 " in output

    assert [project.sql(f"FROM marts.{name}") for name in names] == [[[1]]] * len(names)
    project.dbt("run", "--select", "blind")
    assert project.sql("FROM marts.blind") == [[1], [1]]


def test_a_table_is_found_under_any_database_and_any_case_of_an_unquoted_name(project: Project) -> None:
    places = {"elsewhere": "database='other'", "upper_schema": "schema='MARTS'", "upper_name": "alias='UPPER_NAME'"}
    settings = (project.directory / "dbt_project.yml").read_text()
    project.write("dbt_project.yml", settings + "\nquoting: {schema: false, identifier: false}\n")
    project.write("macros/name.sql", "{% macro generate_schema_name(name, node) %}{{ name or 'marts' }}{% endmacro %}")
    for name, place in places.items():
        project.model(name, f"materialized='incremental', {place}", "select 1 as id")

    project.dbt("run", "--select", *places)
    project.dbt("run", "--select", *places)

    assert [project.sql(f"FROM marts.{name}") for name in places] == [[[1], [1]]] * len(places)


def test_a_failed_change_of_columns_or_of_kind_leaves_the_old_rows(project: Project) -> None:
    synced = "materialized='incremental', unique_key='id', on_schema_change='sync_all_columns'"
    names = ["orders", "codes", "totals"]
    for name, config in zip(names, [synced, "materialized='view'", "materialized='table'"], strict=True):
        project.model(name, config, "select 1 as id, 10 as amount")
    project.dbt("run", "--select", *names)
    project.model("orders", synced, "select 1 as id, unnest([20, 30]) as revenue")
    project.model("codes", "materialized='table'", "select unnest(['7', 'none'])::int as id")
    project.model("totals", "materialized='view', contract={'enforced': true}", "select 1 as id")
    project.write("models/totals.yml", "models: [{name: totals, columns: [{name: id, data_type: date}]}]")

    assert "ERROR=3" in project.dbt("run", "--select", *names, succeeds=False)
    assert [project.sql(f"SELECT id, amount FROM marts.{name}") for name in names] == [[[1, 10]]] * len(names)

    for name, config in zip(names, [synced, "materialized='table'", "materialized='view'"], strict=True):
        project.model(name, config, "select 1 as id, 20 as revenue")
    project.dbt("run", "--select", *names)
    assert [project.sql(f"FROM marts.{name}") for name in names] == [[[1, 20]]] * len(names)
    kinds = "SELECT table_name, table_type = 'VIEW' FROM information_schema.tables WHERE table_schema = 'marts'"
    assert dict(project.sql(kinds)) == {"orders": False, "codes": False, "totals": True}


def test_an_interrupt_cancels_a_statement_that_has_just_begun(project: Project) -> None:
    project.model("slow", "materialized='table'", "select 1 as id from range(1) where sleep_ms(9000) is null")
    run = project.start("run", "--select", "slow")
    while not is_running(project.tenant, "sleep_ms"):
        assert run.poll() is None, run.communicate()[0]
        time.sleep(0.02)

    run.send_signal(signal.SIGINT)

    assert "CANCEL" in run.communicate()[0]
    queries = project.tenant.call("GET", "queries")["queries"]
    assert [query["state"] for query in queries if "sleep_ms" in query["sql"]] == ["cancelled"]


def test_a_seed_keeps_offsets_and_edited_values_and_survives_a_failed_refresh(project: Project) -> None:
    project.write("seeds/prices.csv", "price,since\n10.00,2027-01-05\n")
    project.dbt("seed", "--select", "prices")
    project.write("seeds/prices.csv", "price,since\n9.99,2027-01-05T10:00:00+02:00\n")
    project.dbt("seed", "--select", "prices")
    assert project.sql("SELECT price, hour(since) FROM marts.prices") == [[9.99, 8]]

    project.write("seeds/prices.yml", "seeds: [{name: prices, config: {column_types: {price: date}}}]")
    project.dbt("seed", "--full-refresh", "--select", "prices", succeeds=False)
    assert project.sql("SELECT price FROM marts.prices") == [[9.99]]


def test_a_hook_cannot_write_in_a_transaction_that_it_calls_read_only(project: Project) -> None:
    hook = "begin read only; create table marts.written as select 1 as id; commit"
    project.model("hooked", f"materialized='view', post_hook='{hook}'", "select 1 as id")

    assert "READ ONLY" in project.dbt("run", "--select", "hooked", succeeds=False)


def test_each_run_stages_its_rows_under_a_name_of_its_own_and_clears_earlier_ones(project: Project) -> None:
    config = "materialized='incremental', unique_key='id'"
    tables = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'marts' AND table_name <> 'orders'"
    project.sql("CREATE SCHEMA marts")
    project.sql("CREATE TABLE marts.orders AS SELECT 1 AS id")
    project.model("orders", config, "select unnest([1, 1]) as id")
    left = []
    for _ in range(2):
        project.dbt("run", "--select", "orders", succeeds=False)
        [[name]] = project.sql(tables)
        left.append(name)

    assert left[0] != left[1]


def test_a_column_that_cannot_be_dropped_does_not_fail_a_model_whose_rows_have_landed(project: Project) -> None:
    project.sql("CREATE SCHEMA marts")
    project.sql("CREATE TABLE marts.sales PARTITIONED BY (region) AS SELECT 1 AS id, 'eu' AS region")
    project.model("sales", "materialized='incremental', on_schema_change='sync_all_columns'", "select 2 as id")

    assert "keeps its column region" in project.dbt("run", "--select", "sales")
    assert project.sql("SELECT id FROM marts.sales ORDER BY id") == [[1], [2]]


def test_a_seed_keeps_more_digits_than_a_double_has(project: Project) -> None:
    project.write("seeds/sums.csv", f"total,rate\n9007199254740993,{0.1:.17g}\n0.5,{3.3e-26:.18e}\n")
    project.dbt("seed", "--select", "sums")

    assert project.sql("SELECT total::VARCHAR FROM marts.sums ORDER BY total") == [["0.5"], ["9007199254740993.0"]]


def test_an_interrupt_leaves_each_model_its_table_or_its_view(project: Project) -> None:
    names = [f"m{number}" for number in range(6)]
    project.sql("CREATE SCHEMA marts")
    for name in names:
        project.sql(f"CREATE TABLE marts.{name} AS SELECT 1 AS id")
        project.model(name, "materialized='view'", "select 1 as id")
    run = project.start("run", "--select", *names)
    while set(names) <= set(relations(project.tenant)) and run.poll() is None:
        time.sleep(0.005)

    run.send_signal(signal.SIGINT)

    run.communicate(timeout=120)
    assert set(names) <= set(relations(project.tenant))


def test_a_node_that_has_failed_is_not_tried_first_by_each_model(project: Project) -> None:
    calls: list[object] = []
    for name in "abc":
        project.model(name, "materialized='view'", "select 1 as n")
    with socketserver.TCPServer(("127.0.0.1", 0), lambda *call: calls.append(call)) as broken:
        threading.Thread(target=broken.serve_forever, daemon=True).start()
        project.urls.insert(0, f"http://127.0.0.1:{broken.server_address[1]}")

        project.dbt("run", "--threads", "1", "--select", "a", "b", "c")
        broken.shutdown()

    assert len(calls) == 1


def test_unit_tests_of_different_models_can_share_a_name(project: Project) -> None:
    project.sql("CREATE SCHEMA marts")
    tests = []
    for name in "abcd":
        project.model(name, "materialized='view'", f"select 1 as {name}")
        tests.append({"name": "happy_path", "model": name, "given": [], "expect": {"rows": [{name: 1}]}})
    project.write("models/unit.yml", json.dumps({"unit_tests": tests}))

    assert "PASS=4" in project.dbt("test", "--threads", "4", "--select", "test_type:unit")


def relations(tenant: Tenant) -> list[str]:
    listings = [tenant.call("GET", f"namespaces/marts/{kind}") for kind in ("tables", "views")]
    return [each["name"] for listing in listings for each in listing["identifiers"]]


def is_running(tenant: Tenant, text: str) -> bool:
    return any(text in query["sql"] for query in tenant.call("GET", "queries?open=true")["queries"])
