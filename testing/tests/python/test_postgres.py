"""Stock psql, psycopg, SQLAlchemy and pandas on the PostgreSQL port."""

import datetime as dt
import math
import os
import re
import select
import subprocess
import time
from contextlib import ExitStack, closing, nullcontext, suppress
from decimal import Decimal

import pandas as pd
import psycopg
import pytest
import requests
import sqlalchemy as sa

from tenants import NAMESPACE, NativeTable, Tenant, ids_in, parquet, rows


@pytest.fixture
def url(tenant: Tenant) -> str:
    return url_of(tenant)


def url_of(tenant: Tenant) -> str:
    address = sa.make_url(tenant.cluster.nodes[1].postgres_url).set(
        username=tenant.client_id,
        password=tenant.client_secret,
        database=tenant.name,
        query={"options": f"-csearch_path={NAMESPACE}"},
    )
    return address.render_as_string(hide_password=False)


def psql(url: str, script: str) -> list[str]:
    command = ["psql", "--no-psqlrc", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1", url]
    done = subprocess.run(command, input=script, capture_output=True, text=True, check=False)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout.splitlines()


def test_psql_writes_lists_and_describes(url: str, tenant: Tenant) -> None:
    script = """
        CREATE TABLE sales (id BIGINT NOT NULL, price DECIMAL(9, 2), sold TIMESTAMPTZ);
        INSERT INTO sales VALUES (1, 9.5, '2027-01-05 12:00:00Z');
        CREATE VIEW ids AS SELECT id FROM sales;
        COMMENT ON COLUMN sales.price IS 'In euros';
        SET TIME ZONE 'Asia/Kolkata';
        FROM sales;"""

    assert psql(url, script) == [
        "CREATE TABLE",
        "INSERT 0 1",
        "CREATE VIEW",
        "COMMENT",
        "SET",
        "1|9.50|2027-01-05 17:30:00+05:30",
    ]
    assert psql(url, r"\dt") == [f"{NAMESPACE}|sales|table|{tenant.name}"]
    assert psql(url, r"\dn") == [f"{NAMESPACE}|{tenant.name}", f"pg_catalog|{tenant.name}"]
    assert psql(url, r"\d sales") == [
        "id|bigint||not null|",
        "price|numeric(9,2)|||",
        "sold|timestamp with time zone|||",
    ]
    assert psql(url, rf"\d {NAMESPACE}.ids") == ["id|bigint|||"]
    assert psql(url, r"\d+ sales")[1].endswith("|In euros")
    assert [line.split("|")[0] for line in psql(url, r"\l")] == [tenant.name]


@pytest.mark.parametrize("binary", [False, True])
def test_psycopg_gets_back_the_values_that_it_sends(url: str, binary: bool) -> None:
    values = (
        None, True, -5, 2**62, 2**100, -math.inf, 0.1, Decimal("-0.000012300"), "it's \\ 🚀", b"\x00\xff",
        dt.date(1, 1, 1), dt.time(23, 59, 59, 1), dt.datetime.fromisoformat("1969-12-31 23:59:59.5"),
        dt.datetime(2027, 1, 5, 12, tzinfo=dt.UTC), dt.timedelta(days=-3, microseconds=7),
        [1, None, 3], [dt.date(2027, 1, 5)],
    )  # fmt: skip
    places = ", ".join(["%b" if binary else "%t"] * len(values))
    with psycopg.connect(url) as connection:
        connection.execute("SET TIME ZONE 'America/St_Johns'")

        assert connection.execute(f"SELECT {places}", values, binary=binary).fetchall() == [values]
        assert connection.execute("SELECT {'a': [1]}", binary=binary).fetchall() == [({"a": [1]},)]
        assert connection.execute("SELECT 'a,b' = ANY(%s)", [["a,b", '"']]).fetchall() == [(True,)]


def test_psycopg_reads_through_a_cursor_and_is_told_what_went_wrong(url: str) -> None:
    with psycopg.connect(url) as connection:
        with connection.cursor("numbers") as cursor:
            cursor.execute("FROM range(%s)", [1000])
            assert cursor.fetchmany(2) == [(0,), (1,)]
            cursor.scroll(8)
            assert [number for (number,) in cursor] == list(range(10, 1000))
        for statement, error in [
            ("SELEC 1", psycopg.errors.SyntaxError),
            ("SELECT nothing", psycopg.errors.UndefinedColumn),
            ("SELECT 'x'::INTEGER", psycopg.errors.InvalidTextRepresentation),
            ("SET work_mem = '1GB'", psycopg.errors.UndefinedObject),
        ]:
            with pytest.raises(error):
                connection.execute(statement)
            connection.rollback()

        connection.execute("CREATE TABLE t (n INTEGER)")
        connection.cursor().executemany("INSERT INTO t VALUES (%s)", [[1], [2]])
        with pytest.raises(psycopg.errors.InvalidTransactionState, match=r"1 write\(s\) stay"):
            connection.rollback()
        assert connection.execute("FROM t").fetchall() == []


def test_pandas_writes_and_reads_a_table_that_sqlalchemy_reflects(url: str) -> None:
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
    frame = pd.DataFrame(
        {"id": [1, 2], "name": ["it's", None], "score": [0.5, None], "seen": pd.to_datetime(["2027-01-05 12:00", None])}
    )

    frame.to_sql("people", engine, index=False, method="multi")
    frame.to_sql("people", engine, index=False, method="multi", if_exists="replace")

    assert sa.inspect(engine).get_table_names() == ["people"]
    pd.testing.assert_frame_equal(pd.read_sql_table("people", engine), frame, check_dtype=False)
    query = sa.text("SELECT id FROM people WHERE name = :name")
    assert pd.read_sql(query, engine, params={"name": "it's"})["id"].tolist() == [1]
    engine.dispose()


@pytest.mark.parametrize("kind", ["tables", "views"])
def test_a_resend_tells_nothing_of_what_has_left_the_grants(url: str, tenant: Tenant, kind: str) -> None:
    psql(url, "CREATE SCHEMA payroll")
    schema = {"type": "struct", "schema-id": 0, "fields": [{"id": 1, "name": "id", "type": "int", "required": False}]}
    creation: dict[str, object] = {"name": "k", "schema": schema}
    if kind == "views":
        text = {"type": "sql", "sql": "SELECT 1 AS id", "dialect": "duckdb"}
        version = {"version-id": 1, "schema-id": 0, "timestamp-ms": 1, "summary": {}, "default-namespace": []}
        creation["view-version"] = version | {"representations": [text]}
    route = f"namespaces/{NAMESPACE}/{kind}"
    made = tenant.call("POST", route, json=creation, headers={"Idempotency-Key": "create"})["metadata"]
    update = {
        "requirements": [{"type": f"assert-{kind[:-1]}-uuid", "uuid": made[f"{kind[:-1]}-uuid"]}],
        "updates": [{"action": "set-properties", "updates": {"a": "b"}}],
    }
    tenant.call("POST", f"{route}/k", json=update, headers={"Idempotency-Key": "update"})
    move = {"source": {"namespace": [NAMESPACE], "name": "k"}, "destination": {"namespace": ["payroll"], "name": "k"}}
    tenant.call("POST", f"{kind}/rename", json=move)

    writer = tenant.narrowed(f"write:{NAMESPACE}")
    for path, body, key in [(route, creation, "create"), (f"{route}/k", update, "update")]:
        assert writer.call("POST", path, json=body, headers={"Idempotency-Key": key}) is None


@pytest.mark.parametrize("nothing", [[], None])
def test_a_credential_with_nothing_granted_is_refused(tenant: Tenant, nothing: object) -> None:
    with pytest.raises(AssertionError, match="grants is empty"):
        tenant.call("POST", "credentials", json={"credential": "none", "role": "read", "grants": nothing})


def test_grants_hold_in_sql_in_iceberg_and_in_storage(url: str, tenant: Tenant, table: NativeTable) -> None:
    psql(url, "CREATE SCHEMA marts; CREATE SCHEMA payroll; CREATE TABLE secret AS SELECT 1 AS id")
    psql(url, "CREATE VIEW marts.leak AS FROM secret")
    collector = tenant.narrowed(f"append:{table.identifier}")
    collector.call("POST", f"namespaces/{NAMESPACE}/tables/{table.name}/events", json=[{"id": 1}])
    collector.call("POST", f"namespaces/{NAMESPACE}/tables/{table.name}/files", data=parquet(rows(2)))
    modeller = tenant.narrowed(f"read:{table.identifier}", f"read:{NAMESPACE}.absent", "write:marts")

    assert psql(url_of(modeller), f"CREATE TABLE marts.copy AS FROM {table.identifier.upper()}") == ["CREATE TABLE"]
    assert psql(url_of(modeller), "BEGIN; DELETE FROM marts.copy WHERE id = 1; COMMIT")[1] == "DELETE 1"
    listed = psql(url_of(modeller), "SELECT DISTINCT table_name FROM information_schema.columns ORDER BY 1")
    assert listed == ["copy", table.name, "leak"]
    assert psql(url_of(modeller), "SHOW SCHEMAS") == [NAMESPACE, "marts"]
    for sender, statement, error in [
        (modeller, "FROM secret", psycopg.errors.UndefinedTable),
        (modeller, "FROM marts.leak", psycopg.errors.UndefinedTable),
        (modeller, f"DELETE FROM {table.name}", psycopg.errors.InsufficientPrivilege),
        (modeller, f"INSERT INTO {table.name} (id) VALUES (3)", psycopg.errors.InsufficientPrivilege),
        (modeller, f"ALTER TABLE {table.name} RENAME TO marts.mine", psycopg.errors.InsufficientPrivilege),
        (modeller, "ALTER TABLE marts.copy RENAME TO payroll.copy", psycopg.errors.InsufficientPrivilege),
        (collector, f"FROM {table.name}", psycopg.errors.InsufficientPrivilege),
        (collector, f"DROP TABLE {table.name}", psycopg.errors.InsufficientPrivilege),
    ]:
        with psycopg.connect(url_of(sender), autocommit=True) as connection, pytest.raises(error):
            connection.execute(statement)

    assert ids_in(modeller.pyiceberg().load_table(table.identifier)) == [1, 2]
    modeller.pyiceberg().load_table("marts.copy").append(rows(4))
    with pytest.raises(OSError, match="ACCESS_DENIED"):
        NativeTable(modeller, table.name).upload(5)
    staged = tenant.pyiceberg().create_table_transaction("payroll.staged", rows().schema).table_metadata
    with pytest.raises(AssertionError, match="no table has this UUID"):
        modeller.call("GET", f"tables/{staged.table_uuid}/credentials")
    for grants in [[], ["read:"], ["drop:marts"], ["read:marts.*"]]:
        with pytest.raises(AssertionError, match=": 400 "):
            tenant.narrowed(*grants)


def test_unread_rows_count_against_their_tenants_memory(url: str) -> None:
    """The row takes 59 MB as text, though its page is tiny. A tenant may hold 128 MiB."""
    query = f"SELECT v, v, v, v, v, v, v, v FROM (SELECT list({{{'k' * 200}: true}}) v FROM range(35000))".encode()
    with ExitStack() as stack:
        *idle, last = (stack.enter_context(closing(psycopg.connect(url, autocommit=True))) for _ in range(3))
        for connection in idle:
            connection.pgconn.send_query(query)
            assert select.select([connection], [], [], 120)[0]

        with pytest.raises(psycopg.errors.OutOfMemory):
            last.execute(query)


def test_a_cast_does_not_narrow_its_parameter(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        found = db.execute(
            "SELECT CAST(%(at)s AS TIMESTAMP WITH TIME ZONE), CAST(%(n)s AS FLOAT(53)), %(t)s::timestamp, %(t)s::date",
            {"at": "2027-01-05 12:00:00+05", "n": "123456789.25", "t": "2027-01-05 12:00:00"},
        ).fetchall()

    assert list(map(str, found[0])) == [
        "2027-01-05 07:00:00+00:00",
        "123456789.25",
        "2027-01-05 12:00:00",
        "2027-01-05",
    ]


def test_constants_of_drivers_keep_their_values_or_are_refused(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE files (body BLOB)")
        psycopg.ClientCursor(db).execute("INSERT INTO files VALUES (%s)", [b"hello"])
        for write in (
            "INSERT INTO files VALUES (%s)",
            "UPDATE files SET body = %s",
            "DELETE FROM files WHERE body <> %s",
        ):
            with pytest.raises(psycopg.Error, match="BLOB"):
                db.execute(write, [r"\x68656c6c6f"])

        assert db.execute("FROM files WHERE body = %s::bytea", [r"\x68656c6c6f"]).fetchall() == [(b"hello",)]
        exact = Decimal("1.23456789")
        for cursor in (db.cursor(), psycopg.ClientCursor(db)):
            cursor.execute("SELECT %s::numeric, CAST((%s) AS NUMERIC)", [exact, str(exact)])
            assert cursor.fetchall() == [(exact, exact)]
        assert db.execute("SELECT %s::text[]", [["\x01a"]]).fetchall() == [(["\x01a"],)]
        with pytest.raises(psycopg.Error, match="38 digits"):
            db.execute("SELECT %s", [[Decimal("1e30"), Decimal("1e-20")]])


def test_a_cursor_gives_no_rows_after_a_failed_fetch(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT {'a': repeat('x', n)} FROM unnest([1, 9000000, 1]) t(n)")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            db.execute("FETCH 2 c")
        with pytest.raises(psycopg.errors.InvalidCursorName):
            db.execute("FETCH ALL c")


def test_a_cursor_ends_with_its_credential(tenant: Tenant) -> None:
    analyst = tenant.narrowed(f"read:{NAMESPACE}")
    with closing(psycopg.connect(url_of(analyst), autocommit=True)) as db:
        db.execute("DECLARE c CURSOR WITH HOLD FOR FROM range(650)")
        tenant.call("DELETE", f"credentials/{analyst.client_id.rpartition('-')[2]}")

        def fetch_for_over_a_minute() -> None:
            while db.execute("FETCH c").fetchone():
                time.sleep(0.1)

        with pytest.raises(psycopg.OperationalError):
            fetch_for_over_a_minute()


def test_a_transaction_stays_read_only_once_it_has_read(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("SET default_transaction_read_only = on")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            db.execute("BEGIN; SELECT 1; SET TRANSACTION READ WRITE")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            db.execute("ROLLBACK; BEGIN; SET default_transaction_read_only = off; CREATE SCHEMA s")


def test_savepoints_count_against_their_tenants_memory(url: str) -> None:
    with closing(psycopg.connect(url, prepare_threshold=None)) as db, pytest.raises(psycopg.errors.OutOfMemory):
        _ = [db.execute(b"SAVEPOINT " + b"s" * 250_000) for _ in range(300)]


def test_sqlalchemys_numbers_are_not_rounded_in_silence(url: str) -> None:
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"), poolclass=sa.NullPool)
    frame = pd.DataFrame({"float": [123456789.123456]})
    frame.to_sql("wide", engine, index=False, dtype={"float": sa.Float()})
    assert pd.read_sql("FROM wide", engine).equals(frame)
    with pytest.raises(sa.exc.NotSupportedError, match="precision and scale"):
        frame.to_sql("exact", engine, index=False, dtype={"float": sa.Numeric()})


def test_to_sql_works_with_its_defaults_and_a_rollback_tells_the_first_error(url: str) -> None:
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"), poolclass=sa.NullPool)
    pd.DataFrame({"id": [4]}).to_sql("t", engine)
    with closing(psycopg.connect(url)) as db:
        assert db.execute("FROM t").fetchall() == [(0, 4)]
        with pytest.raises(psycopg.Error):
            db.execute("CREATE TABLE u (id INT); CREATE UNIQUE INDEX i ON u (id)")
        with pytest.raises(psycopg.Error, match="UNIQUE"):
            db.rollback()


def test_a_name_never_means_another_table_to_a_narrowed_reader(url: str, tenant: Tenant) -> None:
    own = f'"{tenant.name}"'
    script = f"""
        CREATE SCHEMA {own}; CREATE SCHEMA {own}.sales; CREATE SCHEMA sales; CREATE SCHEMA "Sales";
        CREATE TABLE sales.orders AS SELECT 1 AS n; CREATE VIEW sales.v AS FROM SALES.ORDERS;
        CREATE TABLE sales."Orders" (n INT); CREATE VIEW sales."orderS" AS SELECT 2 AS n;"""
    psql(url, script)
    with psycopg.connect(url_of(tenant.narrowed("read:sales.orders", "read:sales.v")), autocommit=True) as db:
        for name in ("sales.orders", "SALES.ORDERS", "sales.V"):
            assert db.execute(f"FROM {name}".encode()).fetchall() == [(1,)]
        for name in ("Sales.orders", "sales.Orders", "sales.orderS", f"{own}.sales.orders"):
            with pytest.raises(psycopg.Error, match=r"no grant|could be a nested"):
                db.execute(f"FROM {name}".encode())


def test_a_parameter_has_its_casts_type_where_it_stands_bare(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        query = "SELECT %(n)s::float8 IS NULL OR 9 >= %(n)s, %(all)s::text[] IS NULL OR 'a' = ANY(%(all)s)"
        assert db.execute(query, {"n": "9.4", "all": ["a"]}).fetchall() == [(False, True)]


def test_other_spellings_of_constants_keep_their_values_too(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        found = db.execute(r"SELECT E'\\x6869'::bytea, $$\x6869$$::pg_catalog.bytea, '\x6869'::varchar(9)::bytea")
        assert found.fetchall() == [(b"hi",) * 3]
        assert db.execute(r"SELECT '\x'::bytea").fetchall() == [(b"",)]
        assert db.execute("SELECT numeric '1.23456', 1.23456::dec").fetchall() == [(Decimal("1.23456"),) * 2]


def test_a_cast_narrows_neither_an_earlier_place_nor_another_cast(url: str) -> None:
    evening = "2024-01-31 18:00:00"
    with psycopg.connect(url, autocommit=True, cursor_factory=psycopg.RawCursor) as db:
        db.execute("CREATE TABLE t (seen timestamp, day date)")
        db.execute("INSERT INTO t VALUES ($1, $1::date)", [evening])
        query = "SELECT $1::date = day, $1::timestamp = seen, $1 = day, hour(seen) FROM t"
        assert db.execute(query, [evening]).fetchall() == [(True, True, True, 18)]
        assert db.execute("SELECT 2 >= $1 AND $1::float8 > 0", ["2.4"]).fetchall() == [(False,)]
        query = "FROM t WHERE $1::timestamptz IS NULL OR (seen < $1 AND day = $1::date)"
        assert db.execute(query, ["2024-01-31 20:00:00+05"]).fetchall() == []


def test_a_parameter_is_described_by_any_name_of_its_type(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.pgconn.prepare(b"s", b"SELECT $1::int, $2::smallint, $3::real, $4::pg_catalog.int8, $5::float")
        described = db.pgconn.describe_prepared(b"s")
        assert [described.param_type(index) for index in range(5)] == [23, 21, 700, 20, 701]


def test_an_empty_list_fits_a_column_of_any_type(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        query = "SELECT n = ANY(%s), n::text <> ALL(%s), n = ANY(%s), n = ANY(%s) FROM range(1) r(n)"
        assert db.execute(query, [[], [], [None], None]).fetchall() == [(False, True, None, None)]


def test_a_list_of_text_is_a_list_after_in(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        query = "SELECT 'a' IN %s, 'a' NOT IN %s, 'a' NOT IN %s, 2 IN %s, position(lower('B') IN %s)"
        found = db.execute(query, [["a", "b"], ["a", "b"], [], [1, 2], "ab"]).fetchall()
        assert found == [(True, False, True, True, 2)]
        with pytest.raises(psycopg.Error, match="array"):
            db.execute("SELECT 'a' NOT IN %s", [("a", "b")])


def test_an_expression_keeps_its_digits_as_a_numeric(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t AS SELECT 1.2349::float8 AS f, 1.2349 AS d, '1.2349' AS s, 10000000000000000 AS n")
        db.execute("CREATE VIEW v AS SELECT f::numeric AS f, CAST(d AS decimal) AS d FROM t GROUP BY f::numeric, 2")
        for expression, right in {
            "(SELECT f + d FROM v)": "2.4698",
            "TRY_CAST(s AS pg_catalog.numeric)": "1.2349",
            "(ARRAY[d]::numeric[])[1]": "1.2349",
            "unnest([f])::numeric": "1.2349",
            "round(avg(f)::numeric, 2)": "1.23",
            "round((f / 7e9)::numeric * 100, 10)": "0.0000000176",
            "(0.1::float8 + 0.2)::numeric": "0.3",
            "n::numeric + f::numeric": "10000000000000001.2349",
            "n::numeric * f::numeric": "12349000000000000",
            "ln (10)::numeric": "2.30258509299405",
            "(SELECT a * a * a FROM (SELECT (d * 100)::numeric AS a))": "1883195.344549",
            "round((f / 7)::numeric, 2) * d::numeric": "0.222282",
            "(1234567890123456 / 100)::numeric": "12345678901234.56",
            "floor((150000.05::float8 * 100)::numeric)": "15000005",
            "try(('2.0000000001' || '')::numeric)": "2.0000000001",
            "rank() OVER (ORDER BY f::numeric)": "1",
        }.items():
            assert db.execute(f"SELECT {expression} FROM t".encode()).fetchall() == [(Decimal(right),)], expression
        assert db.execute("SELECT ARRAY[1.23456]::numeric[]").fetchall() == [([Decimal("1.23456")],)]


def test_a_bare_numeric_works_wherever_it_stands(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t AS SELECT 1 AS g, 1.25::float8 AS x, 179.91 AS p, 1.0825::numeric(38, 18) AS rate")
        db.execute("CREATE VIEW v AS SELECT p::numeric AS a FROM t")
        db.execute("CREATE TABLE u AS SELECT p::numeric AS a, (x / 3)::numeric AS b FROM t")
        for query, right in {
            "SELECT avg(x / 3)::numeric FROM t": "0.416666666666667",
            "SELECT try((x / 3)::numeric) FROM t": "0.416666666666667",
            "SELECT floor(x::numeric) * sum(p::numeric) FROM t GROUP BY x::numeric": "179.91",
            "PIVOT (SELECT g, x FROM t) ON g IN (1) USING round(avg(x)::numeric, 1)": "1.3",
            "SELECT sum(value) FROM (UNPIVOT t ON x::numeric, p::numeric)": "181.16",
            "SELECT (p::numeric * rate)::numeric(12, 2) FROM t": "194.75",
            f"SELECT round(p::numeric * {Decimal(1) / 3}, 2) FROM t": "59.97",
            "SELECT p::numeric * x::numeric * x::numeric * g::numeric FROM t": "281.109375",
            "SELECT a * a * a FROM v": "5823256.373271",
            "SELECT round(a * a * b, 2) FROM u": "13486.50",
            "SELECT sum(a) FROM (SELECT count(*)::numeric AS a FROM t UNION ALL SELECT x::numeric FROM t)": "2.25",
            "SELECT coalesce(p, ceil(x::numeric)) FROM t": "179.91",
            "SELECT least(x::numeric, round(p::numeric)) * p::numeric FROM t": "224.8875",
            "SELECT count(*) FROM t WHERE p IN (SELECT round(p::numeric) FROM t)": "0",
            "SELECT count(*) FROM t JOIN u ON (x / 3)::numeric = b": "1",
            "SELECT round((avg(x / 7)::numeric * 1.0825)::numeric, 2) FROM t": "0.19",
            "SELECT round(('0.00499999999999999999999' || g)::numeric, 2) FROM t": "0",
            "SELECT ceil(('1.00000000000000000000000' || g)::numeric) FROM t": "2",
            "SELECT sum(n::numeric * n::numeric) FROM range(20000) r(n)": "2666466670000",
        }.items():
            assert db.execute(query.encode()).fetchall() == [(Decimal(right),)], query


def test_a_bare_numeric_never_rounds_an_exact_value(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t AS SELECT 0.123456789012345678 AS d, '1e-19' AS s, 1e-10 AS f")
        assert db.execute("SELECT d::numeric = d, f::numeric = 0.0000000001 FROM t").fetchall() == [(True, True)]
        for statement in (
            "SELECT try(s::numeric) FROM t",
            "SELECT d::numeric * d::numeric FROM t",
            "CREATE TABLE u AS SELECT d::numeric FROM t",
            "CREATE TABLE u AS SELECT f::numeric FROM t",
        ):
            with pytest.raises(psycopg.Error, match=r"Error: as a numeric.*precision and scale"):
                db.execute(statement)


def test_a_later_cast_leaves_a_parameters_text_as_it_was_sent(url: str) -> None:
    with psycopg.connect(url, autocommit=True, cursor_factory=psycopg.RawCursor) as db:
        db.execute("CREATE TABLE t (code text, n float8)")
        db.execute("INSERT INTO t VALUES ($1, $1::numeric), ($2, $2::float8), ('7', 0), ('', 1)", ["007", "1.50"])
        db.execute("UPDATE t SET code = $1, n = $1::numeric WHERE n = 1", ["02.5"])
        assert db.execute("FROM t ORDER BY n").fetchall() == [("7", 0), ("1.50", 1.5), ("02.5", 2.5), ("007", 7)]
        assert db.execute("SELECT n FROM t WHERE code = $1 OR n > $1::numeric", ["007"]).fetchall() == [(7,)]
        query = "SELECT id = v, id >= v, id IN (SELECT $1) FROM range(2, 3) r(id), (SELECT $1 v) WHERE $1::numeric > 0"
        assert db.execute(query, ["2.4"]).fetchall() == [(False, False, False)]


def test_a_long_numeric_can_be_compared_with_a_large_number(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        assert db.execute("SELECT 123456789012 > %s::numeric", [Decimal(1) / 3]).fetchall() == [(True,)]
        query = "SELECT n > %(third)s::numeric, %(third)s >= n FROM unnest([123456789012, 0, -123456789012]) t(n)"
        found = db.execute(query, {"third": Decimal(1) / 3}).fetchall()
        assert found == [(True, False), (False, True), (False, True)]


def test_to_sql_can_put_ten_thousand_values_in_one_insert(url: str) -> None:
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"), poolclass=sa.NullPool)
    frame = pd.DataFrame({f"c{n}": range(n, n + 500) for n in range(20)})
    frame.to_sql("t", engine, index=False, method="multi")
    assert pd.read_sql_query("FROM t ORDER BY c0", engine).equals(frame)


def test_a_long_insert_lands_whole_or_not_at_all(url: str) -> None:
    with psycopg.connect(url, autocommit=True, cursor_factory=psycopg.RawCursor) as db:
        db.execute("CREATE TABLE t (n int, s text)")
        insert = "INSERT INTO t VALUES (1, $2), (2, $2), ($1, $2)"
        with pytest.raises(psycopg.Error, match="three"):
            db.execute(insert, ["three", "é" * 50_000])
        assert db.execute(insert, ["3", "é" * 50_000]).rowcount == 3
        assert db.execute("SELECT sum(n), sum(length(s)) FROM t").fetchall() == [(6, 150_000)]


def test_a_long_insert_is_one_statement_or_is_refused(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t (s text, seen timestamptz)")
        timed = "INSERT INTO t VALUES (%s, now()), (%s, now())"
        db.execute(timed, ["x" * 100_000] * 2)
        for insert in (timed, "INSERT INTO t (s) (VALUES ('a')) UNION ALL VALUES (%s), (%s)"):
            with pytest.raises(psycopg.Error, match="256 KiB"):
                db.execute(insert, ["x" * 150_000] * 2)
        assert db.execute("SELECT count(*), count(DISTINCT seen) FROM t").fetchall() == [(2, 1)]
        db.execute("CREATE TABLE b (seen timestamptz, b bytea)")
        assert db.execute(b"INSERT INTO b VALUES " + b",".join([b"(now(), 'hi'::bytea)"] * 5000)).rowcount == 5000


def test_a_parameter_keeps_its_text(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        found = db.execute("SELECT %s::text, %s::text[]", [Decimal("0.01"), "{\x01a\x02}"]).fetchall()
        assert found == [("0.01", ["\x01a\x02"])]


def test_an_insert_can_take_over_two_mebibytes(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t (s text)")
        db.execute(("INSERT INTO t VALUES (%s)" + ", (%s)" * 29).encode(), ["x" * 100_000] * 30)
        db.execute("INSERT INTO t VALUES (%s)", ["x" * 12_000_000])
        assert db.execute("SELECT count(*), sum(length(s)) FROM t").fetchall() == [(31, 15_000_000)]
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            db.execute("SELECT %s::int[]", ["{" + "1," * 2_000_000 + "1}"])


EVERY_TYPE = """(b BOOLEAN, i INTEGER, l BIGINT, f REAL, d DOUBLE PRECISION, m DECIMAL(20, 4), s TEXT, raw BYTEA,
    day DATE, t TIME, naive TIMESTAMP, aware TIMESTAMPTZ, u UUID, j JSON)"""
EVERY_VALUE = [
    (True, -5, 2**62, 0.5, 0.1, Decimal("-0.0123"), "tab\t \"it's\", \\N \\ \r\n 🚀", b"\x00\\\xff", dt.date(1, 1, 1),
     dt.time(23, 59, 59, 1), dt.datetime.fromisoformat("1969-12-31 23:59:59.5"),
     dt.datetime(2027, 1, 5, 12, tzinfo=dt.UTC), "00000000-0000-0000-0000-0000000000ff", '{"a":[1]}'),
    (False, 70000, 1, -math.inf, 1e300, Decimal(10**15), "", b"", dt.date(9999, 12, 31), *[None] * 5),
    (*[None] * 6, "\\.", *[None] * 7),
]  # fmt: skip


def snapshots(tenant: Tenant, table: str) -> int:
    return int(tenant.call("GET", f"namespaces/{NAMESPACE}/tables/{table}/head")["snapshot-id"])


def test_copy_gives_back_what_it_takes_in_every_format(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("SET TIME ZONE 'America/St_Johns'")
        db.execute(f"CREATE TABLE first {EVERY_TYPE[:-1]}, words TEXT[], blobs BYTEA[], nested STRUCT(a INTEGER[]))")
        lists = [(["a,b", None, '"\\', ""], [b"\x01"], '{"a": [1, null]}'), ([], [], None), (None, None, None)]
        with db.cursor().copy("COPY first FROM STDIN") as copy:
            for row, more in zip(EVERY_VALUE, lists, strict=True):
                copy.write_row(row + more)
        loaded = db.execute("FROM first ORDER BY i").fetchall()
        assert [row[:-3] for row in loaded] == EVERY_VALUE
        assert loaded[0][-3:] == (*lists[0][:2], {"a": [1, None]})

        db.execute("CREATE TABLE second AS FROM first LIMIT 0")
        for options in [
            "",
            "(FORMAT binary)",
            "(FORMAT csv, HEADER)",
            r"WITH CSV DELIMITER AS E'\t' QUOTE '''' ESCAPE E'\\' NULL 'none'",
        ]:
            cursor = db.cursor()
            with cursor.copy(f"COPY (FROM first) TO STDOUT {options}") as copy:
                data = b"".join(copy)
            with cursor.copy(f"COPY second FROM STDIN {options}") as copy:
                for start in range(0, len(data), 7):
                    copy.write(data[start : start + 7])
            assert cursor.rowcount == 3
            assert db.execute("FROM second ORDER BY i").fetchall() == loaded, options
            db.execute("TRUNCATE second")

    script = 'COPY Second (s, i) FROM STDIN CSV;\n"a,\n""b",1\n,2\n"",\n\\.\n'
    assert psql(url, script + r"\copy (SELECT i, s FROM second ORDER BY i) TO STDOUT") == [
        "COPY 3",
        '1\ta,\\n"b',
        "2\t\\N",
        "\\N\t",
    ]


def test_a_copy_lands_whole_or_not_at_all(url: str, tenant: Tenant) -> None:
    def load(connection: psycopg.Connection, data: bytes, options: str = "") -> None:
        with connection.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
            copy.write(data)

    several_files = b"".join(b"%d\t%s\n" % (n, os.urandom(500).hex().encode()) for n in range(20_000))
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t (n INTEGER NOT NULL, s TEXT) WITH ('compaction.enabled' = 'false')")
        for data, options, message in [
            (several_files + b"x\ty\n", "", "Could not convert"),
            (b"1\ta\n2\n" + several_files, "", "1 of its 2 values, at row 2"),
            (b"1\ta\tb\n", "", "more than 2 values"),
            (b"1,a\r2,b\n", "CSV", "lines end in two ways"),
            (b"\\N\ta\n", "", "(?i)null|required"),
            (b"1\t\xff\n", "", "UTF-8"),
            (b"1\ta\n\\.\n2\tb\n", "", "after its end"),
            (b"1\t" + b"x" * (9 << 20), "", "8 MiB"),
            (b'1,"a\n', "CSV", "never closed"),
            (b"1\ta\n", "BINARY", "malformed"),
            (b"", "(FORCE_NULL (s))", "no option"),
            (b"", "WHERE n > 1", "no option"),
        ]:
            with pytest.raises(psycopg.Error, match=message):
                load(db, data, options)
        with suppress(InterruptedError), db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(b"1\ta\n")
            raise InterruptedError
        for statement in ("COPY t FROM 'file'", "COPY t TO PROGRAM 'true'", "COPY (DELETE FROM t) TO STDOUT"):
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                db.execute(statement)
        with db.transaction(force_rollback=True):
            load(db, b"1\ta\n")
            assert db.execute("FROM t").fetchall() == [(1, "a")]
        load(db, b"")
        readers_url = url_of(tenant.narrowed(f"read:{NAMESPACE}"))
        with psycopg.connect(readers_url) as reader, pytest.raises(psycopg.errors.InsufficientPrivilege):
            load(reader, b"1\ta\n")
        assert snapshots(tenant, "t") == 0

        load(db, several_files)
        assert snapshots(tenant, "t") == 1
        with db.cursor().copy("COPY (FROM t ORDER BY n) TO STDOUT") as copy:
            assert b"".join(copy) == several_files


def test_a_batch_is_one_commit_with_the_values_that_single_inserts_give(url: str, tenant: Tenant) -> None:
    mixed = [
        ("yes", 2.5, Decimal("9007199254740993.4"), 1, "1e3", "1.23e1", 1.5, "a", "2027-01-05 +02", *[None] * 5),
        (1, "7", 9007199254740993, Decimal("0.1"), 3, 0.5, "é".encode(), None, dt.datetime(2027, 1, 5, 23), "10:11",
         dt.date(2027, 1, 5), "2027-01-05 01:02:03", None, "[1]"),
        (*[None] * 6, Decimal("1.50"), *[None] * 7),
    ]  # fmt: skip
    rows = EVERY_VALUE + mixed
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("SET TIME ZONE 'America/St_Johns'")
        for table in ("single", "batch", "constants"):
            db.execute(f"CREATE TABLE {table} {EVERY_TYPE} WITH ('compaction.enabled' = 'false')")
        places = ", ".join(["%s"] * len(rows[0]))
        for row in rows:
            db.execute(f"INSERT INTO single VALUES ({places})", row)
        cursor = db.cursor()
        cursor.executemany(f"INSERT INTO batch VALUES ({places})", rows)

        assert (cursor.rowcount, snapshots(tenant, "batch")) == (len(rows), 1)
        assert db.execute("FROM batch ORDER BY ALL").fetchall() == db.execute("FROM single ORDER BY ALL").fetchall()

        values = """(1.5, 9007199254740993, 1.50, '2027-01-05'::date), (-2, 0.5, 'it''s', NULL),
            (DEFAULT, '7', true, '2027-01-06')"""
        db.execute(f"INSERT INTO constants (i, l, s, day) VALUES {values}")
        db.execute(f"INSERT INTO constants (i, l, s, day) VALUES {', '.join([values] * 2000)}")
        assert db.execute("SELECT count(*) FROM constants GROUP BY i, l, s, day").fetchall() == [(2001,)] * 3


def test_a_batch_fails_at_its_first_bad_row(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t (n INTEGER)")
        batch = [["1"], ["2"], ["3"], ["x"], [5], ["y"]]
        with pytest.raises(psycopg.errors.InvalidTextRepresentation, match=r"(?s)'x'.*3 write\(s\)"):
            db.cursor().executemany("INSERT INTO t VALUES (%s)", batch)
        with pytest.raises(psycopg.errors.InvalidTextRepresentation), db.transaction():
            db.cursor().executemany("INSERT INTO t VALUES (%s)", batch)
        db.cursor().executemany("INSERT INTO t VALUES (%s)", [[4], [5]])
    assert psql(url, r"INSERT INTO t VALUES (6) \; INSERT INTO t VALUES (7) \; SELECT sum(n) FROM t")[-1] == "28"


def test_pyiceberg_reads_a_table_that_sql_has_edited_with_delete_files(url: str, tenant: Tenant) -> None:
    psql(
        url,
        """CREATE TABLE t PARTITIONED BY (odd) AS SELECT range AS id, range % 2 AS odd FROM range(6);
        ALTER TABLE t SET ('compaction.enabled' = 'false', 'write.delete.mode' = 'merge-on-read');
        DELETE FROM t WHERE id IN (0, 3); BEGIN; DELETE FROM t WHERE id = 4; COMMIT""",
    )
    table = tenant.pyiceberg().load_table(f"{NAMESPACE}.t")
    assert sorted(len(task.delete_files) for task in table.scan().plan_files()) == [1, 2]
    assert ids_in(table) == [1, 2, 5]


def test_a_driver_that_asks_is_told_the_types_of_parameters(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t (id BIGINT, day DATE, s TEXT); INSERT INTO t VALUES (7, '2027-01-05', 'a')")
        for statement, oids in [
            ("INSERT INTO t VALUES ($1, $2, $3)", [20, 1082, 25]),
            ("INSERT INTO t (day, id) VALUES ($1, $2), ($3, length($4))", [1082, 20, 1082, 25]),
            ("UPDATE t SET day = $1, s = $2 WHERE id = ANY($3)", [1082, 25, 1016]),
            ("FROM (SELECT s AS id FROM t) WHERE id = $1", [25]),
            ("FROM t WHERE length(s) - id = $1 AND id = $2 + 1", [20, 25]),
            ("FROM t AS x WHERE x.id IN ($1, $2) AND day BETWEEN $3 AND $4 LIMIT $5", [20, 20, 1082, 1082, 20]),
        ]:
            db.pgconn.prepare(b"", statement.encode())
            described = db.pgconn.describe_prepared(b"")
            assert [described.param_type(index) for index in range(described.nparams)] == oids, statement
        seven = (7).to_bytes(8)
        found = db.pgconn.exec_prepared(b"", [seven, b"8", b"2027-01-01", b"2027-02-01", seven], [1, 0, 0, 0, 1])
        assert found.get_value(0, 2) == b"a"
        assert db.execute("SELECT s FROM t WHERE day = ANY(%s)", [["2027-01-05"]]).fetchall() == [("a",)]
        db.execute("SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;")


def test_a_tool_finds_tables_by_the_search_path(url: str) -> None:
    path = "string_to_array(current_setting('search_path'),',')"
    places = f"generate_series(array_lower({path}, 1), array_upper({path}, 1)) AS i"
    script = f"""
        CREATE TABLE t (id BIGINT); CREATE SCHEMA other; CREATE TABLE other.u (id BIGINT);
        SELECT table_name FROM information_schema.tables WHERE table_schema IN (SELECT s[i] FROM {places}, {path} s);
        SELECT parse_ident('A."b"".C"'), current_setting('server_version_num')::int / 100, pg_backend_pid();
        SELECT quote_literal('it''s')"""
    assert psql(url, script)[3:] == ["t", r'{a,"b\".C"}|1500|0', "'it''s'"]


def table_reads(tenant: Tenant) -> float:
    operator = {"Authorization": f"Bearer {tenant.cluster.admin_token}"}
    pages = (requests.get(f"{node.url}/metrics", headers=operator, timeout=60).text for node in tenant.cluster.nodes)
    counts = re.findall(r'_count\{route="GET [^"]*/(?:head|properties)".* (\S+)', "".join(pages))
    return sum(map(float, counts))


def test_describing_one_table_reads_no_other(url: str, tenant: Tenant) -> None:
    psql(
        url, "CREATE TABLE one_t (id BIGINT); COMMENT ON TABLE one_t IS 'the one'; COMMENT ON COLUMN one_t.id IS 'key'"
    )
    for _ in range(100):
        tenant.create_table()
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))

    before = table_reads(tenant)
    reflected = sa.Table("one_t", sa.MetaData(), autoload_with=engine)
    assert psql(url, r"\d+ one_t") == ["id|bigint||||plain|||key"]
    assert 0 < table_reads(tenant) - before < 100
    assert (reflected.comment, [(each.name, each.comment) for each in reflected.c]) == ("the one", [("id", "key")])
    engine.dispose()

    both = "pg_class c {} JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = 1"
    for count, query in [
        (1, f"{both.format('')} WHERE c.relname LIKE 'one_t'"),
        (100, f"{both.format('')} WHERE c.relname LIKE 'ev_nts%'"),
        (1, "pg_attribute WHERE attrelid = 'one_t'::regclass"),
        (101, f"{both.format('LEFT')} AND c.relname = 'one_t'"),
        (101, f"{both.format('RIGHT')} AND c.relname = 'one_t' WHERE a.attnum = 1"),
        (101, f"{both.format('')} WHERE c.relname = 'one_t' OR true"),
        (101, "pg_class c, pg_class d WHERE c.relname = 'one_t'"),
        (100, "pg_class c WHERE NOT EXISTS (FROM pg_class d WHERE d.oid = c.oid AND c.relname = 'one_t')"),
        (1, "(SELECT relname, count(*) OVER () AS n FROM pg_class) WHERE relname = 'one_t' AND n = 101"),
    ]:
        assert psql(url, f"SELECT count(*) FROM {query}") == [str(count)], query


def told_types(db: psycopg.Connection, statement: str) -> str:
    db.pgconn.prepare(b"", statement.encode())
    described = db.pgconn.describe_prepared(b"")
    assert not described.error_message, statement
    return " ".join(db.adapters.types[described.param_type(index)].name for index in range(described.nparams))


def test_a_parameter_has_the_type_of_what_it_meets_in_the_bound_statement(url: str) -> None:
    cases = """
        timestamp date | FROM u, o WHERE o.made >= $1 AND u.made = $2
        float8         | FROM (SELECT avg(n) n FROM u) WHERE n > $1
        float8         | WITH s(n) AS (SELECT n FROM o) SELECT 1 FROM s, (SELECT id FROM u) WHERE n > $1
        float8         | FROM (SELECT n FROM u UNION SELECT n FROM o) WHERE n > $1
        float8 text    | FROM u WHERE detail.n > $1 AND j.n > $2
        int8 numeric   | SELECT id FROM u GROUP BY 1 HAVING count(*) > $1 AND sum(n) > $2
        text text      | FROM u WHERE n * $1 > 3 AND coalesce(n, $2) > 3
        text           | FROM u, o WHERE u.n = $1 OR o.n = $1
        text text      | WITH p AS (SELECT $1 AS name) FROM p WHERE name = $2
        timestamp      | FROM u WHERE EXISTS (FROM o WHERE made > $1)
        float8 float8  | FROM u WHERE $1 IN (SELECT n FROM o) OR n IN ($2, 0.5::FLOAT8)
        text timestamp | FROM o WHERE date_trunc($1, made) > $2
        text text int4 | SELECT date_trunc($1, made), round(n, $2) FROM o WHERE id = $3
        date           | FROM u WHERE made >= $1 AND made < $1 + INTERVAL '7 days'
        timestamp      | DELETE FROM u WHERE id IN (SELECT o.id FROM u, o WHERE o.made > $1)
        float8         | DELETE FROM u AS o USING o AS u WHERE u.n > $1
        int4 float8    | UPDATE u SET n = $1 FROM o WHERE o.n > $2
        timestamp int4 | WITH s AS (FROM o WHERE made > $1) UPDATE u SET n = $2 WHERE id IN (SELECT id FROM s)
        text float8    | INSERT INTO u (id, n) SELECT id, $1 FROM o WHERE n > $2
        float8         | CREATE TABLE c AS FROM o WHERE n > $1
        numeric int4   | FROM o WHERE extract(hour FROM made) >= $1 AND id = $2
        numeric        | FROM (SELECT round(id) AS r FROM o) WHERE r >= $1
        text int4      | SELECT j ->> $1 FROM u WHERE id = $2 GROUP BY j ->> $1
        float8         | SELECT n > $1 FROM o GROUP BY n > $1
        date           | SELECT count(*) FILTER (made >= $1), max(made) - $1 FROM u
        float8         | INSERT INTO u (id) SELECT id FROM o \
            WHERE _last_updated_sequence_number > consumed('o') AND n > $1
        int4 date float8 int4 | MERGE INTO u USING o USING (id) WHEN MATCHED AND u.n > $1 THEN UPDATE SET made = $2 \
            WHEN NOT MATCHED AND n > $3 THEN INSERT (n) VALUES ($4)"""
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE u (id INT, made DATE, n INT, detail STRUCT(n FLOAT8), j JSON)")
        db.execute("CREATE TABLE o (id INT, made TIMESTAMP, n FLOAT8)")
        right = {sql: types.strip() for types, sql in (line.split("|") for line in cases.strip().splitlines())}
        assert {sql: told_types(db, sql) for sql in right} == right


@pytest.mark.parametrize("binary", [False, True])
def test_a_parameter_keeps_its_told_type_in_its_other_places(url: str, binary: bool) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute(r"CREATE TABLE t AS SELECT 9 AS n, DATE '2000-01-03' AS day, '\x6869'::bytea AS raw")
        query = (
            "SELECT CASE WHEN n > $1 THEN $1 END FROM t WHERE day >= $2 AND day < $2 + INTERVAL '7 days' AND raw = $3"
        )
        assert told_types(db, query) == "int4 date bytea"
        values = [(4).to_bytes(4), (1).to_bytes(4), b"hi"] if binary else [b"4", b"2000-01-02", rb"\x6869"]
        found = db.pgconn.exec_prepared(b"", values, [int(binary)] * 3)
        assert (found.error_message, found.get_value(0, 0)) == (b"", b"4")


@pytest.mark.parametrize(
    ("columns", "change", "right"),
    [
        ("", "ALTER TABLE t ADD c TEXT", [("a", "b")]),
        ("", "CREATE OR REPLACE TABLE t (b TEXT, a TEXT)", [("a", "b")]),
        (
            "(a, b)",
            "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b",
            [("b", "a")],
        ),
        ("", "ALTER TABLE t DROP a; ALTER TABLE t ADD a TEXT", []),
        ("(a, b)", "ALTER TABLE t RENAME TO u; CREATE TABLE t (b TEXT, a TEXT)", []),
    ],
)
def test_a_copy_fills_the_columns_that_it_began_with(url: str, columns: str, change: str, right: list[object]) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("CREATE TABLE t (a TEXT, b TEXT)")
        outcome = (
            nullcontext() if right else pytest.raises(psycopg.Error, match=r"while the rows were loading|not exist")
        )
        with outcome, db.cursor().copy(f"COPY t {columns} FROM STDIN") as copy:
            copy.write_row(("a", "b"))
            psql(url, change)
        assert db.execute("SELECT a, b FROM t").fetchall() == right


def test_a_transactions_batch_fills_the_columns_of_its_snapshot(url: str, tenant: Tenant) -> None:
    psql(url, "CREATE TABLE t (a TEXT, b TEXT)")
    with psycopg.connect(url) as db:
        db.execute("FROM t")
        psql(url, "ALTER TABLE t ADD c TEXT")
        db.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [("a", "b")] * 3)
    assert psql(url, "FROM t") == ["a|b|"] * 3
    assert snapshots(tenant, "t") == 1


def test_to_sql_takes_columns_whose_names_only_duckdb_reserves(url: str) -> None:
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"), poolclass=sa.NullPool)
    pd.DataFrame({"at": [1], "by": [2]}).to_sql("t", engine, index=False)
    with psycopg.connect(url, autocommit=True) as db:
        with db.cursor().copy("COPY t (at, by) FROM STDIN") as copy:
            copy.write_row((3, 4))
        assert db.execute("FROM t ORDER BY 1").fetchall() == [(1, 2), (3, 4)]


def test_a_table_gets_its_rows_back_if_its_replacement_fails(url: str) -> None:
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"), poolclass=sa.NullPool)
    psql(url, "CREATE TABLE t AS SELECT 7 AS former")
    with pytest.raises(sa.exc.DBAPIError, match="put back the former rows"):
        pd.DataFrame({"n": [1, 2**40]}).to_sql("t", engine, if_exists="replace", dtype={"n": sa.Integer})
    assert psql(url, "SELECT former FROM t") == ["7"]

    with closing(psycopg.connect(url)) as db:
        db.execute("DROP TABLE t; CREATE TABLE t (n INT)")
        psql(url, "INSERT INTO t VALUES (8)")
        with pytest.raises(psycopg.errors.InvalidTransactionState, match=r"stay$"):
            db.rollback()
    assert psql(url, "SELECT n FROM t") == ["8"]


def test_a_rollback_to_a_savepoint_closes_the_cursors_that_came_after_it(url: str) -> None:
    psql(url, "CREATE TABLE t (n INT)")
    with psycopg.connect(url, autocommit=True) as db:
        db.execute("""BEGIN; DECLARE early CURSOR WITH HOLD FOR SELECT 7; SAVEPOINT s; INSERT INTO t VALUES (1);
            DECLARE late CURSOR WITH HOLD FOR FROM t; ROLLBACK TO s; COMMIT""")
        assert db.execute("FETCH early").fetchall() == [(7,)]
        with pytest.raises(psycopg.errors.InvalidCursorName):
            db.execute("FETCH late")


def test_a_described_query_can_have_two_columns_of_one_name(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as db:
        for query in ("SELECT n, n FROM range(2) r(n) LIMIT 1", "UNPIVOT (SELECT 0 AS n) ON n", "DESCRIBE SELECT 1"):
            told_types(db, query)
            assert db.pgconn.exec_prepared(b"", []).ntuples == 1, query
