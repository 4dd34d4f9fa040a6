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

    def dbt(self, *arguments: str, succeeds: bool = True, **variables: str) -> str:
        process = self.start(*arguments, **variables)
        output = process.communicate()[0]
        assert (process.returncode == 0) == succeeds, output
        return output

    def start(self, *arguments: str, **variables: str) -> subprocess.Popen[str]:
        environment = os.environ | {
            **variables,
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
        while not (building.done() or is_running(project.tenant, "merge into")):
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
    one = "select 1 as id"
    clearing = "{% if is_incremental() %} delete from {{ this }} {% endif %}"
    project.write("macros/clear.sql", "{% macro clear() %}" + clearing + "{% endmacro %}")
    doubtful = {
        "blind": (failing + ", pre_hook='select 1 -- {{ this }}'", one + " /* {{ this }} */"),
        "careful": (failing, one + " {% if is_incremental() %} except from {{ this }} {% endif %}"),
        "cleared": (failing + ", pre_hook='{{ clear() }}'", one),
        "running": (failing + ", unique_key='id'", one + "{% if is_incremental() %} from {{ this }} {% endif %}"),
        "null_key": (failing + ", unique_key='key'", one + ", null::int as key"),
        "hidden": (failing + ", unique_key='id', incremental_predicates=['DBT_INTERNAL_DEST.id > 1']", one),
    }
    safe = {"keyed": (failing + ", unique_key='id'", one), "unlanded": ("materialized='incremental'", "from app.gate")}
    watermark = "{% if is_incremental() %} where 1 >= (select max(id) from {{ this }}) {% endif %}"
    safe["watermarked"] = (failing + ", unique_key='id'", one + watermark)
    for name, (config, query) in (doubtful | safe).items():
        project.model(name, config, query)
    names = [*doubtful, *safe]
    project.dbt("run", "--select", *names, "--target-path", "out", succeeds=False)
    project.sql("CREATE TABLE app.gate AS SELECT 1 AS id")

    for options in (["--state", "out"], []):
        output = project.dbt("retry", *options, succeeds=False)
        assert "a retry would append them again" in output
        assert f"ERROR={len(doubtful)} " in output
        assert [project.sql(f"SELECT id FROM marts.{name}") for name in names] == [[[1]]] * len(names)

    project.sql("DELETE FROM marts.blind")
    blind, *others = (f"model.product_analytics.{name}" for name in doubtful)
    project.dbt("retry", TALLYHOUSE_ROWS_MISSING=blind, TALLYHOUSE_ROWS_PRESENT=",".join(others))
    assert [project.sql(f"SELECT id FROM marts.{name}") for name in names] == [[[1]]] * len(names)
    project.dbt("run", "--select", "blind")
    assert project.sql("FROM marts.blind") == [[1], [1]]


def test_a_retry_repeats_only_the_writes_that_it_knows_to_have_failed(project: Project) -> None:
    strategies = {"rolled_back": "begin; %s; from app.gate; commit", "committed": "%s; from app.gate"}
    names = ["refused", *strategies]
    for name, script in strategies.items():
        body = script % "{{ get_incremental_append_sql(args) }}"
        project.write(f"macros/{name}.sql", f"{{% macro get_incremental_{name}_sql(args) %}}{body}{{% endmacro %}}")
        project.model(name, f"materialized='incremental', incremental_strategy='{name}'", "select 1 as id")
    project.model("refused", "materialized='incremental'", "select max(user_id) as id from app.events")
    project.sql("CREATE SCHEMA marts")
    for name in names:
        project.sql(f"CREATE TABLE marts.{name} (id INTEGER NOT NULL)")
    project.dbt("run", "--select", *names, succeeds=False)
    (project.directory / "results").mkdir()
    shutil.copy(project.directory / "target/run_results.json", project.directory / "results")
    project.post(1, visit=0)
    project.sql("CREATE TABLE app.gate (id INTEGER)")

    assert "ERROR=1 " in project.dbt("retry", succeeds=False)
    assert "ERROR=3 " in project.dbt("retry", "--state", "results", succeeds=False)
    shutil.rmtree(project.directory / "target")
    assert "ERROR=3 " in project.dbt("retry", "--state", "results", succeeds=False)

    assert [project.sql(f"FROM marts.{name}") for name in names] == [[[1]]] * len(names)


def test_a_retry_knows_what_a_killed_run_landed_after_the_failed_one(project: Project) -> None:
    project.model("added", "materialized='incremental'", "select max(user_id) as id from app.events")
    slow = "select max(md5(i::varchar)) as digest from range({{ env_var('ROWS', '1') }}) t(i), {{ ref('added') }}"
    project.model("after", "materialized='table'", slow)
    project.sql("CREATE SCHEMA marts")
    project.sql("CREATE TABLE marts.added (id INTEGER NOT NULL)")
    project.dbt("run", "--select", "added+", succeeds=False)
    project.post(1, visit=0)

    with project.start("run", "--select", "added+", ROWS="1000000000000") as run:
        assert run.stdout
        assert any("START" in line and "marts.after" in line for line in run.stdout)
        run.kill()
    for query in project.tenant.call("GET", "queries")["queries"]:
        if query["state"] in ("queued", "running"):
            project.tenant.call("DELETE", f"queries/{query['query-id']}")

    assert "a retry would append them again" in project.dbt("retry", succeeds=False)
    assert project.sql("FROM marts.added") == [[1]]


def test_a_snapshot_takes_a_deleted_row_back_and_follows_its_later_changes(project: Project) -> None:
    strategies = [
        {"strategy": "timestamp", "updated_at": "changed", "unique_key": "id"},
        {"strategy": "timestamp", "updated_at": "day", "unique_key": ["id"], "dbt_valid_to_current": "date '9999-1-1'"},
        {"strategy": "check", "check_cols": ["plan"], "updated_at": "changed", "unique_key": "id"},
        {"strategy": "check", "check_cols": "all", "unique_key": "id"},
    ]
    configs = [each | {"hard_deletes": mode} for each in strategies for mode in ("ignore", "invalidate", "new_record")]
    snapshots = [{"name": f"s{at}", "relation": "ref('plans')", "config": each} for at, each in enumerate(configs)]
    project.write("snapshots/all.yml", json.dumps({"snapshots": snapshots}))
    project.model("plans", "materialized='ephemeral'", "select *, changed::date as day from app.plans")
    project.sql("CREATE TABLE app.plans AS SELECT 1 AS id, 'free' AS plan, TIMESTAMP '2020-01-01' AS changed")
    for change in (
        "INSERT INTO app.plans VALUES (2, 'free', '2020-01-01'), (3, 'free', '2020-01-01')",
        "DELETE FROM app.plans WHERE id > 1",
        "INSERT INTO app.plans VALUES (2, 'free', '2020-01-01'), (3, 'free', '2020-01-01')",
        "UPDATE app.plans SET plan = 'pro', changed = '2020-02-01' WHERE id = 3",
    ):
        project.sql(change)
        project.dbt("snapshot")

    for at, config in enumerate(configs):
        versions = f"""(SELECT *, nullif(dbt_valid_to, DATE '9999-1-1') AS ends,
            lag(dbt_valid_to) OVER (PARTITION BY id ORDER BY dbt_valid_from, dbt_valid_to) AS before
            FROM marts.s{at})"""
        current = project.sql(f"SELECT id, plan FROM {versions} WHERE ends IS NULL ORDER BY id")
        assert current == [[1, "free"], [2, "free"], [3, "pro"]], config
        overlaps = "count(*) FILTER (ends < dbt_valid_from OR before > dbt_valid_from)"
        count = {"ignore": 4, "invalidate": 6, "new_record": 8}[str(config["hard_deletes"])]
        counted = project.sql(f"SELECT count(*), count(DISTINCT dbt_scd_id), {overlaps} FROM {versions}")
        assert counted == [[count, count, 0]], config


def test_a_float_has_eight_bytes_in_models_contracts_and_seeds(project: Project) -> None:
    query = "select cast(amount as {{ dbt.type_float() }}) as amount from {{ ref('sums') }}"
    project.model("revenue", "materialized='table', contract={'enforced': true}", query)
    project.write("models/revenue.yml", "models: [{name: revenue, columns: [{name: amount, data_type: float}]}]")
    project.write("seeds/sums.csv", "amount\n1234567.89\n")
    project.write("seeds/sums.yml", "seeds: [{name: sums, config: {column_types: {amount: float}}}]")

    project.dbt("build", "--select", "sums+")

    assert project.sql("SELECT amount::DOUBLE FROM marts.revenue") == [[1234567.89]]


def test_a_bare_numeric_in_a_contract_is_any_decimal(project: Project) -> None:
    values = {"constant": "1.23456::numeric", "scaled": "1.5::decimal(18, 3)", "inexact": "1.5::double"}
    for name, value in values.items():
        project.model(name, "materialized='table', contract={'enforced': true}", f"select {value} as amount")
        project.write(
            f"models/{name}.yml", f"models: [{{name: {name}, columns: [{{name: amount, data_type: numeric}}]}}]"
        )

    assert "ERROR=1 " in project.dbt("run", "--select", *values, succeeds=False)

    assert project.sql("FROM marts.constant, marts.scaled") == [["1.234560000", "1.500"]]


def test_later_rows_are_not_rounded_to_the_types_of_the_first_run(project: Project) -> None:
    rounded = [("null", "1.5"), ("0", "'1.5'"), ("1.5", "1.25"), ("[1]", "[0.5]"), ("1e0", "9007199254740993")]
    kept = [("0", "2.0"), ("1.5", "null"), ("1e0", "0.1"), ("1.25", "0.1::double"), ("0", "'007'")]
    rounded += [("{a: 0}", "{a: 1.5}"), ("map {1: [0.5]}", "map {1: [0.25]}"), ("today()", "today() + interval 1 hour")]
    kept += [("{a: 0, b: 1e0}", "{b: 0.1, a: 2.0}"), ("today()", "today()::timestamptz"), ("today()", "'2027-1-5'")]
    names = [f"m{at}" for at in range(len(rounded + kept))]
    for name, (first, later) in zip(names, rounded + kept, strict=True):
        value = f"{{% if is_incremental() %}} {later} {{% else %}} {first} {{% endif %}}"
        project.model(name, "materialized='incremental'", f"select {value} as amount")
    project.dbt("run", "--select", *names)

    assert "which would round 1.25" in project.dbt("run", "--select", *names, succeeds=False)

    counts = [project.sql(f"SELECT count(*) FROM marts.{name}") for name in names]
    assert counts == [[[1]]] * len(rounded) + [[[2]]] * len(kept)


def test_a_model_of_new_rows_takes_each_once_and_rounds_none(project: Project) -> None:
    config = "materialized='incremental', incremental_strategy='new_rows', on_schema_change='append_new_columns'"
    source = "from {{ source('app', 'events') }} where {{ new_rows(source('app', 'events')) }} -- the end"
    for name, later in {"whole": "2.0 as amount, 1 as more", "fraction": "1.5 as amount"}.items():
        amount = f"{{% if is_incremental() %}} {later} {{% else %}} 0 as amount {{% endif %}}"
        project.model(name, config, f"select user_id, {amount} {source}")
    project.model("appended", "materialized='incremental'", f"select user_id {source}")
    project.post(1, visit=10)
    project.dbt("run", "--select", "whole", "fraction")
    project.post(2, visit=0)
    project.dbt("run", "--select", "whole", "--empty")

    output = project.dbt("run", "--select", "whole", "fraction", "appended", succeeds=False)

    assert "which would round 1.5" in output
    assert "needs incremental_strategy='new_rows'" in output
    assert project.sql("FROM marts.whole ORDER BY ALL") == [[1, 0, None], [2, 2, 1]]
    assert project.sql("FROM marts.fraction") == [[1, 0]]


def test_only_a_real_run_of_the_model_itself_moves_its_offset(project: Project) -> None:
    config = "materialized='incremental', incremental_strategy='new_rows'"
    fresh = "from app.events where _last_updated_sequence_number > consumed('app.events')"
    earlier = "{% if is_incremental() %} union all from {{ this }} {% endif %}"
    total = f"select null::int as key, count(*) as n {fresh} {earlier}"
    project.model("total", config + ", unique_key='key'", f"select key, sum(n)::bigint as n from ({total}) group by 1")
    project.model(
        "tried",
        config,
        f"select user_id {fresh} and user_id in (select user_id from {{{{ source('app', 'events') }}}})",
    )
    delete = "delete from {{ this }} where user_id in (select user_id " + fresh + ")"
    hook = "{% if is_incremental() %} " + delete + " {% endif %}"
    project.model("hooked", f'{config}, pre_hook="{hook}"', f"select user_id {fresh}")
    project.post(1, visit=0)
    project.dbt("run", "--select", "tried", "--empty")
    project.dbt("run", "--select", "total", "tried", "hooked")
    project.post(2, visit=0)

    output = project.dbt("run", "--select", "total", "tried", "hooked", succeeds=False)

    assert "A hook cannot write to hooked" in output
    assert project.sql("FROM marts.total") == [[None, 2]]
    assert project.sql("FROM marts.tried ORDER BY ALL") == [[1], [2]]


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
