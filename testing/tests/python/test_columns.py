"""Files without field ids, as pyarrow writes them and PyIceberg adds and reads them."""

import uuid
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.exceptions import BadRequestError
from pyiceberg.types import StringType

from tenants import NativeTable


def _upload(table: NativeTable, **row: Any) -> str:
    path = table.storage.path(f"data/{uuid.uuid4()}.parquet")
    pq.write_table(pa.Table.from_pylist([row]), path, filesystem=table.storage.pyarrow())
    return path


def _commit_plain(table: NativeTable, **row: Any) -> None:
    path = _upload(table, **row)
    file = {
        "content": "data",
        "file-path": f"s3://{path}",
        "file-format": "parquet",
        "spec-id": 0,
        "partition": [],
        "record-count": 1,
        "file-size-in-bytes": table.storage.pyarrow().get_file_info(path).size,
    }
    table.commit("append", {"add-files": [file]})


def _rows(table: NativeTable) -> Any:
    return table.load().scan().to_arrow().sort_by("id").to_pylist()


def test_added_files_keep_their_meaning_when_their_names_are_used_again(table: NativeTable) -> None:
    table.load().update_schema().add_column("note", StringType()).commit()
    table.load().add_files([f"s3://{_upload(table, id=1, kind='odd', note='secret')}"])
    table.load().update_schema().rename_column("kind", "sort").delete_column("note").commit()
    table.load().update_schema().add_column("kind", StringType()).add_column("note", StringType()).commit()

    with pytest.raises(BadRequestError, match="no field id for 'kind'"):
        table.load().add_files([f"s3://{_upload(table, id=2, kind='new')}"])
    new = {"id": 2, "sort": "even", "kind": "new", "note": "public"}
    table.load().append(pa.Table.from_pylist([new]))

    assert _rows(table) == [{"id": 1, "sort": "odd", "kind": None, "note": None}, new]


def test_a_plain_file_reads_once_an_event_has_added_a_column(table: NativeTable) -> None:
    _commit_plain(table, kind="odd", id=1)
    table.call("POST", "events?format=auto", data='{"id": 2, "plan": "pro"}')

    assert _rows(table) == [{"id": 1, "kind": "odd", "plan": None}, {"id": 2, "kind": None, "plan": "pro"}]


def test_a_restore_across_a_replacement_brings_back_the_columns(table: NativeTable) -> None:
    table.append(1, 2)
    sql = f"CREATE OR REPLACE TABLE {table.identifier} AS SELECT 'one' AS id, 2.5::DOUBLE AS kind, 7 AS other"
    query = table.tenant.call("POST", "queries", json={"sql": sql})["query-id"]
    assert table.tenant.call("GET", f"queries/{query}?wait-ms=30000")["state"] == "finished"
    assert _rows(table) == [{"id": "one", "kind": 2.5, "other": 7}]

    table.call("POST", "restore", json={"snapshot-id": 1})
    restored = table.load()
    assert restored.scan(row_filter="id = 1 and kind = 'odd'").to_arrow().to_pylist() == [{"id": 1, "kind": "odd"}]
    restored.delete("id = 1")
    assert _rows(table) == [{"id": 2, "kind": "even"}]
