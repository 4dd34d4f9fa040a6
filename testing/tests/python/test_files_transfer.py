"""The commands import and export, on what pyarrow and PyIceberg write and read."""

import json
import os
import random
import signal
import subprocess
from dataclasses import dataclass
from datetime import UTC, date, datetime
from pathlib import Path
from typing import Any
from uuid import UUID

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.memory import InMemoryCatalog
from pyiceberg.table import Table
from pyiceberg.types import DoubleType, StringType, UUIDType

from cluster import LAUNCHER, Cluster
from storage import Storage
from tenants import NAMESPACE, NativeTable, Tenant, ids_in, parquet
from test_files import ROWS, SCHEMA

NAME = f"{NAMESPACE}.moved"


@dataclass(frozen=True)
class Commands:
    tenant: Tenant
    environment: dict[str, str]

    def start(self, *words: object) -> subprocess.Popen[str]:
        arguments = [str(word) for word in (LAUNCHER, *words)]
        return subprocess.Popen(
            arguments, env=self.environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )

    def run(self, *words: object) -> Any:
        process = self.start(*words)
        out, err = process.communicate()
        assert process.returncode == 0, err
        return json.loads(out)

    def table(self) -> Table:
        return self.tenant.pyiceberg().load_table(NAME)


@pytest.fixture
def commands(tenant: Tenant, storage: Storage, tmp_path: Path) -> Commands:
    """Another table's location stands in for the caller's own bucket."""
    return Commands(
        tenant,
        os.environ
        | {
            "TALLYHOUSE_JAVA_OPTS": f"-Xmx1g -XX:TieredStopAtLevel=1 -Duser.home={tmp_path}",
            "TALLYHOUSE_URL": ",".join(node.url for node in tenant.cluster.nodes),
            "TALLYHOUSE_TENANT": tenant.name,
            "TALLYHOUSE_CLIENT_ID": tenant.client_id,
            "TALLYHOUSE_CLIENT_SECRET": tenant.client_secret,
            "AWS_ENDPOINT_URL_S3": storage.endpoint,
            "AWS_REGION": storage.region,
            "AWS_ACCESS_KEY_ID": storage.key_id,
            "AWS_SECRET_ACCESS_KEY": storage.secret,
            "AWS_SESSION_TOKEN": storage.token,
        },
    )


def by_id(table: Any) -> list[dict[str, Any]]:
    return sorted(table.to_pylist(), key=lambda row: row["id"])


def test_hive_folders_go_in_from_s3_and_come_out_again(commands: Commands, storage: Storage) -> None:
    regions = ["eu", "a/b=c", "50% + más", None, "NULL", "", "007"]
    folders = pa.schema([("sales region", pa.string()), ("since", pa.date32())])
    schema = pa.unify_schemas([SCHEMA, folders, pa.schema([("1st café.€", pa.struct([("a-b", pa.int64())]))])])
    rows = [
        ROWS[one % 2]
        | {"id": one, "sales region": region, "since": date(2027, 1, one) if one else None, "1st café.€": {"a-b": one}}
        for one, region in enumerate(regions)
    ]
    files = storage.pyarrow()
    pq.write_to_dataset(
        pa.Table.from_pylist(rows, schema), storage.path("data/in"), folders.names, filesystem=files, create_dir=False
    )

    assert commands.run("import", NAME, f"s3://{storage.path('data/in')}/")["rows"] == len(rows)
    commands.run("export", NAME, "--to", f"s3://{storage.path('data/out')}")

    assert [field.name for field in commands.table().spec().fields] == folders.names
    assert by_id(commands.table().scan().to_arrow()) == rows
    assert by_id(pq.read_table(storage.path("data/out"), filesystem=files)) == rows


def test_files_with_differing_columns_and_times_in_nanoseconds(commands: Commands, tmp_path: Path) -> None:
    folder = tmp_path / "in"
    (folder / "_temporary").mkdir(parents=True)
    for junk in ["_SUCCESS", ".a.parquet.crc", "_temporary/c.parquet"]:
        (folder / junk).write_text("not Parquet")
    first: dict[str, Any] = {"id": 1, "at": datetime(9999, 12, 31, tzinfo=UTC), "s": {"x": 1}, "note": None, "no": None}
    second = {"note": "n", "s": {"y": ["z"]}, "at": datetime(1969, 1, 1, 0, 0, 0, 1, UTC), "id": 2**32 - 1}
    schema = pa.Table.from_pylist([first]).schema.set(0, pa.field("id", pa.int8(), metadata={"PARQUET:field_id": "4"}))
    pq.write_table(pa.Table.from_pylist([first], schema), folder / "a.parquet", flavor="spark")
    schema = pa.Table.from_pylist([second]).schema
    schema = schema.set(2, pa.field("at", pa.timestamp("ns", "Europe/Oslo"))).set(3, pa.field("id", pa.uint32()))
    pq.write_table(pa.Table.from_pylist([second], schema), folder / "000000_0")
    pq.write_table(pa.table({"at": pa.array([1], pa.timestamp("ns", "UTC"))}), folder / "finer.parquet")

    with pytest.raises(AssertionError, match=r"finer\.parquet: column 'at' has a time that is finer"):
        commands.run("import", NAME, folder)
    (folder / "finer.parquet").unlink()
    commands.run("import", NAME, folder)

    assert by_id(commands.table().scan().to_arrow()) == [
        first | {"s": {"x": 1, "y": None}},
        second | {"s": {"x": None, "y": ["z"]}, "no": None},
    ]


def test_an_iceberg_table_whose_columns_and_partitioning_have_changed(commands: Commands, tmp_path: Path) -> None:
    catalog = InMemoryCatalog("lake", warehouse=tmp_path.as_uri())
    catalog.create_namespace("old")
    source = catalog.create_table("old.wide", SCHEMA)
    source.append(pa.Table.from_pylist([*ROWS, ROWS[0] | {"id": 3}], SCHEMA))
    source.delete("id = 3")
    pq.write_table(pa.Table.from_pylist([ROWS[0] | {"id": 4}], SCHEMA), tmp_path / "no-ids.parquet")
    source.add_files([str(tmp_path / "no-ids.parquet")])
    source.update_schema().rename_column("text", "title").update_column("ratio", DoubleType()).commit()
    source.update_schema().delete_column("blob").add_column("kind", StringType()).commit()
    source.update_spec().add_identity("kind").commit()
    source.append(pa.Table.from_pylist([{"id": 5, "kind": "a b"}, {"id": 6}], source.schema().as_arrow()))
    catalog.close()

    assert commands.run("import", NAME, source.metadata_location)["rows"] == 5

    assert [field.name for field in commands.table().spec().fields] == ["kind"]
    assert by_id(commands.table().scan().to_arrow()) == by_id(source.scan().to_arrow())


def test_a_dropped_column_does_not_come_back_under_its_reused_name(commands: Commands, table: NativeTable) -> None:
    table.append(1, 2)
    table.load().update_schema().delete_column("kind").commit()
    table.load().update_schema().add_column("kind", StringType()).commit()

    commands.run("import", NAME, table.load().metadata_location)

    assert by_id(commands.table().scan().to_arrow()) == [{"id": 1, "kind": None}, {"id": 2, "kind": None}]


def by_old_spark(value: date, note: str = "legacyDateTime") -> Any:
    return pa.table({"v": [value]}).replace_schema_metadata({f"org.apache.spark.{note}": ""})


def load(commands: Commands, way: str, rows: Any, file: Path) -> None:
    file.write_bytes(parquet(rows))
    if way != "post":
        commands.run(way, NAME, file, *(["--create", "-o", "partition-by=none"] if way == "ingest" else []))
        return
    bare = pq.read_schema(pa.BufferReader(parquet(rows, store_schema=False)))
    commands.tenant.pyiceberg().create_table_if_not_exists(NAME, bare)
    NativeTable(commands.tenant, "moved").call("POST", "files", data=file.read_bytes())


@pytest.mark.parametrize("way", ["import", "ingest", "post"])
@pytest.mark.parametrize(
    ("rows", "problem"),
    [
        (pa.table(pd.DataFrame({"v": [1, 2]}, pd.RangeIndex(101, 103, name="id"))), "index 'id' as a range"),
        (pa.table({"v": pa.array([[5]], pa.list_(pa.duration("ms")))}), "'v' holds durations"),
        (by_old_spark(date(1582, 10, 4)), "old calendar"),
    ],
)
def test_no_value_loses_the_note_that_it_depends_on(
    commands: Commands, way: str, rows: Any, problem: str, tmp_path: Path
) -> None:
    with pytest.raises(AssertionError, match=problem):
        load(commands, way, rows, tmp_path / "noted.parquet")


@pytest.mark.parametrize(
    "rows",
    [
        pa.table(pd.DataFrame({"v": [pd.Period("2027-01")]})),
        pa.table({"v": [5]}).replace_schema_metadata(
            {"org.apache.spark.sql.parquet.row.metadata": '{"fields": [{"name": "v", "type": "interval second"}]}'}
        ),
        by_old_spark(datetime(1899, 12, 31, tzinfo=UTC), "legacyINT96"),
        pa.table({"v": [date(1500, 6, 1)]}).replace_schema_metadata({"writer.date.proleptic": "false"}),
        pa.table({"v": [date(1500, 6, 1)]}).replace_schema_metadata(
            {"org.apache.spark.sql.parquet.row.metadata": "{}"}
        ),
    ],
)
def test_nor_does_one_with_a_rarer_note(commands: Commands, rows: Any, tmp_path: Path) -> None:
    with pytest.raises(AssertionError, match=r"holds durations|old calendar"):
        load(commands, "post", rows, tmp_path / "noted.parquet")


@pytest.mark.parametrize("way", ["import", "ingest", "post"])
def test_notes_that_change_no_value_do_no_harm(commands: Commands, way: str, tmp_path: Path) -> None:
    row = {"id": 7, "v": date(1582, 10, 15)}
    rows = pa.table(pd.DataFrame([row], pd.RangeIndex(7, 8, name="id")))
    notes = rows.schema.metadata | {b"org.apache.spark.version": b"2.4.8"}

    load(commands, way, rows.replace_schema_metadata(notes), tmp_path / "noted.parquet")

    assert by_id(commands.table().scan().to_arrow()) == [row]


def in_folder(folder: Path) -> Path:
    folder.mkdir(parents=True)
    pq.write_table(pa.table({"id": [1]}), folder / "a.parquet")
    return folder


@pytest.mark.parametrize("log", ["_delta_log/0.json", "metadata/v1.metadata.json"])
def test_a_partition_of_a_table_with_a_log_is_refused(commands: Commands, log: str, tmp_path: Path) -> None:
    (tmp_path / log).parent.mkdir()
    (tmp_path / log).write_text("{}")

    with pytest.raises(AssertionError, match="has a log"):
        commands.run("import", NAME, in_folder(tmp_path / "data/region=eu"))


def test_so_is_a_folder_that_links_to_one(commands: Commands, tmp_path: Path) -> None:
    (tmp_path / "delta/_delta_log").mkdir(parents=True)
    (tmp_path / "delta/_delta_log/0.json").write_text("{}")
    (tmp_path / "chosen").mkdir()
    (tmp_path / "chosen/region=eu").symlink_to(in_folder(tmp_path / "delta/region=eu"))

    with pytest.raises(AssertionError, match="has a log"):
        commands.run("import", NAME, tmp_path / "chosen")


def test_a_folders_number_is_kept_exactly_or_refused(commands: Commands, tmp_path: Path) -> None:
    table = commands.tenant.pyiceberg().create_table(NAME, pa.schema([("id", pa.int64()), ("k", pa.float64())]))
    table.update_spec().add_identity("k").commit()
    for text in ["02134", "7d", "9007199254740993"]:
        with pytest.raises(AssertionError, match="cannot be read as double"):
            commands.run("import", NAME, in_folder(tmp_path / f"k={text}"))
    for text in ["09", "NaN", "-inf"]:
        in_folder(tmp_path / f"in/k={text}")

    commands.run("import", NAME, tmp_path / "in")

    assert sorted(map(str, commands.table().scan().to_arrow()["k"].to_pylist())) == ["-inf", "9.0", "nan"]


def test_a_folder_can_hold_a_uuid(commands: Commands, tmp_path: Path) -> None:
    table = commands.tenant.pyiceberg().create_table(NAME, pa.schema([("id", pa.int64())]))
    table.update_schema().add_column("k", UUIDType()).commit()
    key = UUID("f47ac10b-58cc-4372-a567-0e02b2c3d479")

    commands.run("import", NAME, in_folder(tmp_path / f"k={key}"))

    assert commands.table().scan().to_arrow()["k"].to_pylist() == [key]


def test_again_does_not_repeat_a_commit_whose_key_is_forgotten(commands: Commands, tmp_path: Path) -> None:
    words = ["import", NAME, in_folder(tmp_path / "in"), "--again", "--progress-dir", tmp_path / "progress"]
    commands.run(*words)
    [log] = (tmp_path / "progress").iterdir()
    unanswered = json.loads(log.read_text().splitlines()[-2])
    unanswered["attempt"]["key"] = "01700000-0000-7000-8000-000000000000"
    log.write_text(json.dumps(unanswered) + "\n")

    assert commands.run(*words)["snapshot-id"] == 1
    assert ids_in(commands.table()) == [1]


def test_nulls_survive_raw_csv(commands: Commands, tmp_path: Path) -> None:
    text, _ = commands.start("sql", "--format=raw-csv", r"FROM (VALUES ('a'), ('\N'), (NULL)) t(v)").communicate()
    (tmp_path / "rows.csv").write_text(text)

    commands.run("ingest", NAME, tmp_path / "rows.csv", "--create", "-o", "partition-by=none")

    assert commands.table().scan().to_arrow()["v"].to_pylist() == ["a", r"\N", None]


def test_no_row_comes_twice_when_the_command_and_a_node_are_killed(
    commands: Commands, cluster: Cluster, tmp_path: Path
) -> None:
    files, rows = 16, 2500
    folder = tmp_path / "in"
    folder.mkdir()
    noise = [random.Random(row).randbytes(1000) for row in range(rows)]
    for file in range(files):
        ids = range(file * rows, (file + 1) * rows)
        pq.write_table(pa.table({"id": ids, "noise": noise}), folder / f"{file}.parquet")

    with commands.start("import", NAME, folder, "--threads", 1) as killed:
        assert killed.stderr
        assert killed.stderr.readline().startswith("uploaded 1 of")
        killed.kill()
    assert commands.table().snapshots() == []
    try:
        with commands.start("import", NAME, folder, "--threads", 2) as resumed:
            assert resumed.stderr
            assert resumed.stderr.readline().startswith("uploaded")
            os.kill(cluster.nodes[0].pid, signal.SIGKILL)
            out, err = resumed.communicate()
        assert resumed.returncode == 0, err
        totals = json.loads(out)

        assert 0 < totals["resumed-files"] == files - totals["copied-files"] < files
        assert totals["snapshot-id"] == 1
        assert ids_in(commands.table(), selected_fields=("id",)) == list(range(files * rows))
    finally:
        cluster.up()
