"""PyIceberg's deletes must keep the other rows, and never bring back those of an equality delete, which it ignores."""

import uuid
from contextlib import suppress
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.exceptions import BadRequestError

from tenants import ARROW_SCHEMA, NAMESPACE, NativeTable, Tenant, ids_in, parquet, rows

WITH_A_NULL = pa.table({"id": [1, 2, 3], "kind": ["keep", "drop", None]}, schema=ARROW_SCHEMA)
PLANNING = pytest.mark.parametrize("planned", ["false", "true"])


def delete_by_id(table: NativeTable, one: int) -> None:
    path = table.storage.path(f"data/{uuid.uuid4()}.parquet")
    files = table.storage.pyarrow()
    pq.write_table(rows(one).select(["id"]), path, filesystem=files)
    deletes = {
        "content": "equality-deletes",
        "file-path": f"s3://{path}",
        "file-format": "parquet",
        "spec-id": 0,
        "partition": [],
        "record-count": 1,
        "file-size-in-bytes": files.get_file_info(path).size,
        "equality-ids": [1],
        "null-value-counts": {"keys": [1], "values": [0]},
        "lower-bounds": {"keys": [1], "values": [one]},
        "upper-bounds": {"keys": [1], "values": [one]},
    }
    table.commit("delete", {"read-snapshot-id": table.call("GET", "head")["snapshot-id"], "add-files": [deletes]})


def load(table: NativeTable, planned: str) -> Any:
    return table.tenant.pyiceberg(**{"rest-scan-planning-enabled": planned}).load_table(table.identifier)


@PLANNING
def test_a_delete_brings_back_no_row_of_the_file_that_it_rewrites(table: NativeTable, planned: str) -> None:
    table.load().append(rows(1, 2, 3))
    delete_by_id(table, 1)
    before = table.file_paths()

    with pytest.raises(BadRequestError, match="equality delete"):
        load(table, planned).delete("id = 3")

    assert table.file_paths() == before


@PLANNING
def test_nor_does_an_overwrite_or_an_upsert(table: NativeTable, planned: str) -> None:
    table.load().append(rows(1, 2, 3))
    delete_by_id(table, 1)
    before = table.file_paths()

    with pytest.raises(BadRequestError, match="equality delete"):
        load(table, planned).overwrite(rows(3), overwrite_filter="id = 3")
    with pytest.raises(BadRequestError, match="equality delete"):
        load(table, planned).upsert(rows(3).set_column(1, "kind", [["changed"]]), join_cols=["id"])

    assert table.file_paths() == before


@pytest.mark.parametrize("agent", ["PyIceberg/0.9.1", "a-proxy"])
def test_nor_does_a_release_that_names_itself_only_as_the_user_agent(table: NativeTable, agent: str) -> None:
    table.load().append(rows(1, 2, 3))
    delete_by_id(table, 1)
    before = table.file_paths()
    older = load(table, "false")
    older.catalog._session.headers.update({"X-Client-Version": "0.14.1", "User-Agent": agent})

    with pytest.raises(BadRequestError, match="equality delete"):
        older.delete("id = 3")

    assert table.file_paths() == before


def test_files_that_no_equality_delete_can_match_are_rewritten(table: NativeTable) -> None:
    table.load().append(rows(1, 2))
    table.load().append(rows(11, 12))
    delete_by_id(table, 1)
    table.load().append(rows(0, 5, 6))

    table.load().delete("id = 12 or id = 6")

    assert ids_in(table.load(), row_filter="id > 1") == [2, 5, 11]


def test_a_whole_file_goes_whatever_was_deleted_from_it(table: NativeTable) -> None:
    table.load().append(rows(1, 2))
    delete_by_id(table, 1)

    table.load().overwrite(rows(7))

    assert table.ids() == [7]


def delete_beside_a_null(table: NativeTable, condition: str) -> None:
    table.load().append(WITH_A_NULL)
    table.load().delete(condition)


@pytest.mark.parametrize("condition", ["kind != 'keep'", "kind not in ('keep', 'x')", "id < 5 and not kind = 'keep'"])
def test_a_delete_by_inequality_keeps_the_equal_rows(table: NativeTable, condition: str) -> None:
    with pytest.raises(BadRequestError, match=r"nulls or NaNs in 'kind'.*before 0\.12"):
        delete_beside_a_null(table, condition)

    assert table.ids() == [1, 2, 3]


def test_so_does_one_in_the_transaction_that_wrote_them(table: NativeTable) -> None:
    transaction = table.load().transaction()
    transaction.append(WITH_A_NULL)
    transaction.delete("kind != 'keep'")

    with pytest.raises(BadRequestError, match="nulls or NaNs"):
        transaction.commit_transaction()


def test_so_does_one_beside_a_nan(tenant: Tenant) -> None:
    scores = pa.table({"score": [1.0, 2.0, float("nan")]})
    table = tenant.pyiceberg().create_table(f"{NAMESPACE}.scores", scores.schema)
    NativeTable(tenant, "scores").call("POST", "files", data=parquet(scores))

    with pytest.raises(BadRequestError, match="nulls or NaNs in 'score'"):
        table.refresh().delete("score != 1.0")


@pytest.mark.parametrize(
    "spares_a_file",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks unfiltered")),
    ],
)
def test_so_does_an_overwrite(table: NativeTable, spares_a_file: bool) -> None:
    table.load().append(WITH_A_NULL)
    if spares_a_file:
        table.load().append(pa.table({"id": [4], "kind": ["keep"]}, schema=ARROW_SCHEMA))

    with suppress(BadRequestError):
        table.load().overwrite(rows(7), overwrite_filter="kind != 'keep'")

    assert 1 in table.ids()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an unfiltered overwrite")
def test_and_a_delete_that_an_append_follows(table: NativeTable) -> None:
    table.load().append(WITH_A_NULL)

    with suppress(BadRequestError), table.load().transaction() as transaction:
        transaction.delete("kind != 'keep'")
        transaction.append(rows(7))

    assert 1 in table.ids()


def test_an_overwrite_of_everything_drops_a_file_with_a_null(table: NativeTable) -> None:
    table.load().append(WITH_A_NULL)

    table.load().overwrite(rows(7))

    assert table.ids() == [7]


@pytest.mark.xfail(strict=True, raises=BadRequestError, reason="its commit is that of a delete which loses rows")
def test_so_does_a_delete_of_everything(table: NativeTable) -> None:
    delete_beside_a_null(table, "true")

    assert table.ids() == []


def test_so_does_a_delete_whose_filter_is_vouched_for(table: NativeTable) -> None:
    table.load().append(WITH_A_NULL)

    table.load().delete("id < 5", snapshot_properties={"tallyhouse.null-safe-filter": "true"})

    assert table.ids() == []


@pytest.mark.parametrize("release", ["0.12.0", "1.0.0"])
def test_so_does_a_release_without_the_fault(table: NativeTable, release: str) -> None:
    table.load().append(WITH_A_NULL)
    newer = load(table, "false")
    newer.catalog._session.headers["X-Client-Version"] = f"PyIceberg {release}"

    newer.delete("id < 5")

    assert table.ids() == []


def test_files_whose_columns_have_no_nulls_or_nothing_else_are_dropped(table: NativeTable) -> None:
    table.load().append(rows(1, 2))
    table.load().append(pa.table({"id": [3, 4], "kind": [None, None]}, schema=ARROW_SCHEMA))

    table.load().delete("id < 5")

    assert table.ids() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyIceberg takes a null to differ from any value")
def test_a_delete_by_inequality_keeps_a_file_of_nulls(table: NativeTable) -> None:
    table.load().append(pa.table({"id": [1], "kind": [None]}, schema=ARROW_SCHEMA))

    table.load().delete("kind != 'keep'")

    assert table.ids() == [1]


@pytest.mark.parametrize("condition", ["kind != 'keep'", "kind not in ('keep', 'x')"])
def test_it_keeps_them_if_it_also_tests_for_null(table: NativeTable, condition: str) -> None:
    delete_beside_a_null(table, f"{condition} and kind is not null")

    assert table.ids() == [1, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyIceberg deletes a row whose condition is unknown")
def test_a_condition_that_also_tests_for_null_keeps_a_null_that_it_does_not_match(table: NativeTable) -> None:
    delete_beside_a_null(table, "kind = 'drop' or (kind is null and id = 7)")

    assert table.ids() == [1, 3]


def test_bounds_spare_a_file_that_such_a_condition_cannot_match(table: NativeTable) -> None:
    with pytest.warns(UserWarning, match="did not match any records"):
        delete_beside_a_null(table, "kind < 'a' or (kind is null and id > 7)")

    assert table.ids() == [1, 2, 3]
