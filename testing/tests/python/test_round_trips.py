"""A value of any type survives each way in and out of the PostgreSQL port."""

import datetime as dt
import random
from decimal import Decimal

import psycopg
import pytest
from psycopg.types.json import Json
from psycopg.types.numeric import Float4
from test_postgres import url_of

from tenants import Tenant

SCALARS = {
    "BOOLEAN": ["true", "false"],
    "BIGINT": ["0", "-9223372036854775807"],
    "REAL": ["19.99", "'-inf'"],
    "DOUBLE": ["0.1", "'-0.0'", "'nan'", "1e300"],
    "DECIMAL(30, 10)": ["12345678901234567890.0123456789", "-0.5"],
    "DECIMAL(38, 0)": ["9" * 38],
    "TEXT": ["''", "'null'", "'keys'", "'cafe'", """'a"b\\c, {é}'""", "chr(10)"],
    "BLOB": ["''", "unhex('00ff5c')", "'ab'"],
    "DATE": ["'2027-03-04'", "'0044-03-15 (BC)'", "'12027-01-01'", "'infinity'"],
    "TIME": ["'00:00:00'", "'23:59:59.000001'"],
    "TIMESTAMP": ["'1969-12-31 23:59:59.5'", "'0044-03-15 (BC) 12:00:00'"],
    "TIMESTAMPTZ": ["'2027-03-04 12:00:00+05:30'", "'-infinity'"],
    "UUID": ["'00000000-0000-0000-0000-0000000000ff'"],
    "JSON": ["""'{"keys":[1],"values":[2]}'""", """'"a"'""", "'1'"],
}


def values_of(draw: random.Random, scalar: str, depth: int) -> list[str]:
    """Some values of one type, which has the scalar so many levels down."""
    if depth == 0:
        return [f"({value})::{scalar}" for value in SCALARS[scalar]]
    parts = values_of(draw, scalar, depth - 1)
    match draw.choice(["list", "struct", "map"] + ["key"] * (depth == 1 and scalar != "JSON")):
        case "list":
            return [f"[{', '.join(parts)}, NULL]", f"[{parts[0]}][:0]"]
        case "struct":
            return [f"{{keys: {part}, other: 1}}" for part in parts]
        case "key":
            return [f"MAP {{{part}: 1}}" for part in parts]
        case _:
            return [f"MAP {{'keys': {part}, 'values': {parts[0]}, 'none': NULL}}" for part in parts]


def test_copy_loads_what_it_has_sent(tenant: Tenant) -> None:
    draw = random.Random(7)
    columns = [values_of(draw, scalar, depth) for scalar in SCALARS for depth in (0, 1, 1, 1, 2, 3)]
    items = ", ".join(f"[{', '.join(values)}][n] AS c{at}" for at, values in enumerate(columns))
    shown = "SELECT COLUMNS(*)::TEXT FROM (FROM {} ORDER BY n)"
    with psycopg.connect(url_of(tenant), autocommit=True) as db:
        db.execute("SET TIME ZONE 'America/St_Johns'")
        db.execute(f"CREATE TABLE sent AS SELECT n, {items} FROM range(1, 8) r(n)".encode())
        right = db.execute(shown.format("sent")).fetchall()
        for form in ("text", "csv", "binary"):
            db.execute("CREATE OR REPLACE TABLE loaded AS FROM sent LIMIT 0")
            with db.cursor().copy(f"COPY sent TO STDOUT (FORMAT {form})") as copy:
                data = b"".join(copy)
            with db.cursor().copy(f"COPY loaded FROM STDIN (FORMAT {form})") as copy:
                copy.write(data)
            found = db.execute(shown.format("loaded")).fetchall()
            pairs = [pair for rows in zip(found, right, strict=True) for pair in zip(*rows, strict=True)]
            assert [pair for pair in pairs if pair[0] != pair[1]] == [], form


def test_copy_rounds_no_integer(tenant: Tenant) -> None:
    def load(row: str) -> None:
        with db.cursor().copy("COPY t FROM STDIN (DELIMITER '|')") as copy:
            copy.write(row)

    with psycopg.connect(url_of(tenant), autocommit=True) as db:
        db.execute("CREATE TABLE t (n INT, ns BIGINT[], m MAP(TEXT, INT))")
        for row in ("1.5|{}|{}", "15e-1|{}|{}", "1|{1.5}|{}", '1|{}|{"a": 1.5}'):
            with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="no integer"):
                load(row)
        load('-1.0|{1e2}|{"a": 2}')
        assert db.execute("SELECT n, ns, m['a'] FROM t").fetchall() == [(-1, [100], 2)]


def test_a_batch_stores_what_single_inserts_do(tenant: Tenant) -> None:
    numbers = [Float4(19.99), 0.1, Decimal("2.25"), 7, "1e1"]
    times = [dt.date(2027, 1, 5), dt.datetime(2027, 1, 5, 23, tzinfo=dt.UTC), "2027-01-05 10:00:00+02"]
    documents = [Json("42"), Json(42), Json(None), Json({"a": 1})]
    choices: dict[str, list[object]] = {
        "TEXT": [*numbers, *times, *documents, True, "3/4/27 10:00 PM"],
        "JSON": [*documents, *numbers],
        **{name: [*numbers] for name in ("DOUBLE PRECISION", "REAL", "DECIMAL(20, 8)", "BIGINT")},
        **{name: [*times] for name in ("DATE", "TIMESTAMP", "TIMESTAMPTZ")},
    }
    rows = [[n, *(values[n % len(values)] for values in choices.values())] for n in range(len(choices["TEXT"]))]
    columns = ", ".join(f"c{at} {name}" for at, name in enumerate(choices))
    with psycopg.connect(url_of(tenant), autocommit=True) as db:
        db.execute(f"SET TIME ZONE 'Asia/Tokyo'; CREATE TABLE t (n INT, {columns})")
        insert = f"INSERT INTO t VALUES (%s{', %s' * len(choices)})"
        for row in rows:
            db.execute(insert, row)
        singly = db.execute("FROM t ORDER BY n").fetchall()
        db.execute("TRUNCATE t")
        db.cursor().executemany(insert, rows)
        assert db.execute("FROM t ORDER BY n").fetchall() == singly


def test_copy_keeps_the_strings_of_an_object_for_a_map_of_json(tenant: Tenant) -> None:
    with psycopg.connect(url_of(tenant), autocommit=True) as db:
        db.execute("CREATE TABLE t (m MAP(TEXT, JSON))")
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write('{"zip": "12345"}')
        assert db.execute("SELECT json_type(m['zip']) FROM t").fetchall() == [("VARCHAR",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB casts a nested JSON null to NULL")
def test_copy_keeps_a_nested_json_null(tenant: Tenant) -> None:
    with psycopg.connect(url_of(tenant), autocommit=True) as db:
        db.execute("CREATE TABLE t (s STRUCT(j JSON))")
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write('{"j": "null"}')
        assert db.execute("SELECT s.j IS NULL FROM t").fetchall() == [(False,)]
