"""PyIceberg's deletes must keep the other rows, and never bring back those of an equality delete, which it ignores."""

import uuid
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.exceptions import BadRequestError

from tenants import ARROW_SCHEMA, NativeTable, ids_in, rows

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


def test_nor_does_a_release_that_names_itself_only_as_the_user_agent(table: NativeTable) -> None:
    table.load().append(rows(1, 2, 3))
    delete_by_id(table, 1)
    before = table.file_paths()
    older = load(table, "false")
    older.catalog._session.headers.update({"X-Client-Version": "0.14.1", "User-Agent": "PyIceberg/0.9.1"})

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
    table.load().append(pa.table({"id": [1, 2, 3], "kind": ["keep", "drop", None]}, schema=ARROW_SCHEMA))
    table.load().delete(condition)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyIceberg drops a whole file for the sake of one null")
@pytest.mark.parametrize("condition", ["kind != 'keep'", "kind not in ('keep', 'x')"])
def test_a_delete_by_inequality_keeps_the_equal_rows(table: NativeTable, condition: str) -> None:
    delete_beside_a_null(table, condition)

    assert 1 in table.ids()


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
