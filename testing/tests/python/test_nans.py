"""Stock readers skip a row group by its bounds, so no file that a node stores has bounds that leave a NaN out."""

import json
import math
from collections.abc import Callable
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.io.pyarrow import schema_to_pyarrow

from tenants import NAMESPACE, NativeTable, Tenant, ids_in, parquet, stored

SCHEMA = pa.schema([("id", pa.int64()), ("ratio", pa.float32()), ("score", pa.float64())])
Write = Callable[[NativeTable, list[float]], None]


def ingest(table: NativeTable, values: list[float]) -> None:
    events = [{"id": one, "ratio": value, "score": value} for one, value in enumerate(values)]
    table.call("POST", "events", data=json.dumps(events).replace("NaN", '"NaN"'))


def insert(table: NativeTable, values: list[float]) -> None:
    listed = ", ".join(f"({one}, '{value}', '{value}')" for one, value in enumerate(values))
    query = table.tenant.call("POST", "queries", json={"sql": f"INSERT INTO {table.identifier} VALUES {listed}"})
    assert table.tenant.call("GET", f"queries/{query['query-id']}?wait-ms=30000")["state"] == "finished"


def file_of(table: NativeTable, values: list[float], **options: Any) -> bytes:
    rows = pa.table([range(len(values)), values, values], schema_to_pyarrow(table.load().schema()))
    return parquet(rows, write_page_checksum=True, **options)


def post(table: NativeTable, values: list[float]) -> None:
    table.call("POST", "files", data=file_of(table, values))


def post_vouched(table: NativeTable, values: list[float]) -> None:
    table.call("POST", "files?trust-footer=true", data=file_of(table, values))


@pytest.fixture
def table(tenant: Tenant) -> NativeTable:
    tenant.pyiceberg().create_table(f"{NAMESPACE}.scores", SCHEMA)
    return NativeTable(tenant, "scores")


@pytest.mark.parametrize("values", [[1.5, math.nan], [math.nan, 1.5], [0.0, math.nan, 0.0]], ids=str)
@pytest.mark.parametrize("write", [ingest, insert, post, post_vouched])
def test_pyiceberg_finds_a_nan_beside_one_other_value(table: NativeTable, write: Write, values: list[float]) -> None:
    write(table, values)

    nans = [one for one, value in enumerate(values) if math.isnan(value)]
    others = [one for one in range(len(values)) if one not in nans]
    for column in ("ratio", "score"):
        assert ids_in(table.load(), row_filter=f"{column} is nan") == nans
        assert ids_in(table.load(), row_filter=f"{column} is not nan") == others
        assert ids_in(table.load(), row_filter=f"{column} != {values[others[0]]}") == nans


@pytest.mark.parametrize("route", ["files", "files?trust-footer=true"])
@pytest.mark.parametrize(
    ("values", "options", "is_kept"),
    [
        ([1.5, 2.5], {}, True),
        ([math.nan, math.nan], {}, True),
        ([1.5, math.nan], {"write_statistics": ["id"]}, True),
        ([1.5, math.nan], {"row_group_size": 1}, True),
        ([1.5, math.nan, 2.5], {}, False),
        ([1.5, math.nan], {"write_page_index": True}, False),
    ],
    ids=str,
)
def test_a_file_is_rewritten_only_if_a_bound_leaves_a_nan_out(
    table: NativeTable, route: str, values: list[float], options: dict[str, Any], is_kept: bool
) -> None:
    file = file_of(table, values, **options)

    table.call("POST", route, data=file)

    assert (stored(table.load()) == [file]) == is_kept
