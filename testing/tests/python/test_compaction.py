"""Compaction of what pyarrow and PyIceberg write, as stock PyIceberg reads it afterwards."""

import io
import time
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.exceptions import BadRequestError

from tenants import NativeTable, ids_in, rows

FILES = 70


def _compact(table: NativeTable, most_files: int) -> None:
    table.load().transaction().remove_properties("compaction.enabled").commit_transaction()
    deadline = time.monotonic() + 120
    while len(table.file_paths()) > most_files:
        assert time.monotonic() < deadline, f"{len(table.file_paths())} files are left"
        time.sleep(0.2)


def _upload(table: NativeTable, one: int, **options: Any) -> dict[str, Any]:
    path = table.storage.path(f"data/{one}.parquet")
    files = table.storage.pyarrow()
    pq.write_table(rows(one), path, filesystem=files, **options)
    return {
        "content": "data",
        "file-path": f"s3://{path}",
        "file-format": "parquet",
        "spec-id": 0,
        "partition": [],
        "record-count": 1,
        "file-size-in-bytes": files.get_file_info(path).size,
    }


def test_merges_what_pyarrow_writes_and_leaves_a_codec_that_it_lacks(table: NativeTable) -> None:
    kinds: list[dict[str, Any]] = [
        *({"compression": codec} for codec in ["none", "snappy", "gzip", "zstd", "lz4"]),
        {"data_page_version": "2.0", "compression": "zstd", "write_page_checksum": True},
        {"use_dictionary": False, "column_encoding": {"id": "DELTA_BINARY_PACKED", "kind": "DELTA_BYTE_ARRAY"}},
    ]
    brotli = _upload(table, 0, compression="brotli")
    others = [_upload(table, one, **kinds[one % len(kinds)]) for one in range(1, FILES)]
    table.commit("append", {"add-files": [brotli, *others]})
    _compact(table, 2)

    assert brotli["file-path"] in table.file_paths()
    assert table.load().scan().to_arrow().sort_by("id").to_pylist() == rows(*range(FILES)).to_pylist()


def test_pyiceberg_prunes_and_overwrites_a_compacted_file(table: NativeTable) -> None:
    table.commit("append", {"add-files": [_upload(table, one) for one in range(FILES)]})
    before = table.load()
    _compact(table, 1)

    compacted = table.load()
    assert list(compacted.scan(row_filter=f"id >= {FILES}").plan_files()) == []
    compacted.delete("kind = 'odd'")
    assert ids_in(table.load()) == list(range(0, FILES, 2))
    assert ids_in(before) == list(range(FILES))


def test_columns_whose_names_are_escaped_alike_are_written_merged_and_read(table: NativeTable) -> None:
    def twins(one: int) -> dict[str, Any]:
        return {"a-b": one, "a_x2Db": f"text {one}", "c-d": -one, "c_x2dd": f"more {one}"}

    def sql(text: str) -> Any:
        query = table.tenant.call("POST", "queries", json={"sql": text})["query-id"]
        while (status := table.tenant.call("GET", f"queries/{query}?wait-ms=5000"))["state"] in ("queued", "running"):
            pass
        assert status["state"] == "finished", status
        return table.tenant.call("GET", f"queries/{query}/rows")["rows"]

    def check() -> None:
        scan = table.load().scan(selected_fields=tuple(events[0]))
        assert scan.to_arrow().sort_by("id").to_pylist() == events
        columns = 'a_x2Db, "c-d", c_x2dd, items[1]."a-b", items[1].a_x2Db, items[1].c_x2dd'
        found = sql(f'SELECT {columns} FROM {table.identifier} WHERE "a-b" = 7')
        assert found == [["text 7", -7, "more 7", 8, "text 8", "more 8"]]

    events = [{"id": one, **twins(one), "items": [twins(one + 1)]} for one in range(FILES)]
    first = pa.Table.from_pylist(events[:1])
    table.load().update_schema().union_by_name(first.schema).commit()
    file = io.BytesIO()
    pq.write_table(first, file)
    table.call("POST", "files", data=file.getvalue())
    for event in events[1:]:
        table.call("POST", "events", json=event)
    check()
    assert len(list(table.load().scan(row_filter='"a-b" = 7').plan_files())) == 1

    _compact(table, 1)

    check()
    with pytest.raises(BadRequestError, match="cannot tell the partition fields"):
        table.load().update_spec().add_identity("a-b").add_identity("a_x2Db").commit()
