"""The less common things that stock PyIceberg does, and a race with native writers."""

import datetime
import decimal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pyarrow as pa
import pytest
from pyiceberg.exceptions import BadRequestError, CommitFailedException, NamespaceNotEmptyError
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import LongType

from tenants import NAMESPACE, NativeTable, Tenant, ids_in, parquet, rows

MOMENT = datetime.datetime(2027, 1, 5, 12, 30, 1, 5)
PARTITION_VALUES = {
    "boolean": (pa.bool_(), True),
    "int": (pa.int32(), -7),
    "long": (pa.int64(), 2**62),
    "decimal": (pa.decimal128(20, 2), decimal.Decimal("-12.30")),
    "date": (pa.date32(), MOMENT.date()),
    "time": (pa.time64("us"), MOMENT.time()),
    "timestamp": (pa.timestamp("us"), MOMENT),
    "timestamptz": (pa.timestamp("us", "UTC"), MOMENT.replace(tzinfo=datetime.UTC)),
    "string": (pa.string(), "São Paulo/../a+b?c#d=%"),
    "binary": (pa.binary(), b"\x00\xff"),
    "fixed": (pa.binary(2), b"\x7f\x00"),
}


def test_partition_values_of_every_type_survive_import_and_rendering(table: NativeTable) -> None:
    schema = pa.schema([(name, kind) for name, (kind, _) in PARTITION_VALUES.items()])
    written = [{name: value for name, (_, value) in PARTITION_VALUES.items()}, dict.fromkeys(PARTITION_VALUES)]
    created = table.tenant.pyiceberg().create_table(f"{NAMESPACE}.typed", schema)
    with created.update_spec() as update:
        for name in PARTITION_VALUES:
            update.add_identity(name)
    created.append(pa.Table.from_pylist(written, schema))
    partitions = {task.file.file_path: task.file.partition for task in created.scan().plan_files()}
    native = NativeTable(table.tenant, "typed")
    kept = native.file_paths()
    created.append(pa.Table.from_pylist(written[:1], schema))

    native.commit("delete", {"read-snapshot-id": 2, "remove-files": list(set(native.file_paths()) - set(kept))})

    loaded = native.load()
    assert {task.file.file_path: task.file.partition for task in loaded.scan().plan_files()} == partitions
    assert loaded.scan().to_arrow().sort_by("int").to_pylist() == written
    assert loaded.scan(row_filter="long > 0 and date = '2027-01-05'").to_arrow().to_pylist() == written[:1]


def test_nested_columns_are_kept(table: NativeTable) -> None:
    schema = pa.schema(
        [
            ("tags", pa.list_(pa.string())),
            ("scores", pa.map_(pa.string(), pa.float64())),
            ("user", pa.struct([("age", pa.int32())])),
        ]
    )
    written = [{"tags": ["a"], "scores": [("b", 0.5)], "user": {"age": 3}}]
    catalog = table.tenant.pyiceberg()

    catalog.create_table(f"{NAMESPACE}.nested", schema).append(pa.Table.from_pylist(written, schema))

    assert catalog.load_table(f"{NAMESPACE}.nested").scan(row_filter="user.age = 3").to_arrow().to_pylist() == written


def test_an_engines_column_bounds_still_prune_after_rendering(table: NativeTable) -> None:
    for one in (1, 10, 20):
        table.load().append(rows(one, one + 1))
    table.append(30)
    table.load().delete("id = 30 or id = 21")
    table.append(40)

    # The native file has no bounds, so it can never be ruled out.
    assert len(list(table.load().scan(row_filter="id = 10").plan_files())) == 2
    assert ids_in(table.load()) == [1, 2, 10, 11, 20, 40]


def test_merges_the_servers_manifests_into_its_own(table: NativeTable) -> None:
    merging = {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "2"}
    table.load().transaction().set_properties(merging).commit_transaction()

    for one in range(0, 6, 2):
        table.append(one)
        table.load().append(rows(one + 1))

    assert ids_in(table.load()) == table.ids() == list(range(6))


def test_overwrites_partitions_dynamically(table: NativeTable) -> None:
    table.load().update_spec().add_identity("kind").commit()
    table.load().append(rows(1, 2))

    table.load().dynamic_partition_overwrite(rows(3))

    assert ids_in(table.load()) == table.ids() == [2, 3]


def test_cannot_commit_a_file_that_is_missing_or_anothers(table: NativeTable) -> None:
    other = table.tenant.create_table()
    other.load().append(rows(1))
    file = next(iter(other.load().scan().plan_files())).file

    for path, reason in [(file.file_path, "outside"), (f"{table.storage.location}/data/absent.parquet", "absent")]:
        file[1] = path
        transaction = table.load().transaction()
        with transaction.update_snapshot().fast_append() as append:
            append.append_data_file(file)
        with pytest.raises(BadRequestError, match=reason):
            transaction.commit_transaction()

    assert table.load().current_snapshot() is None


def test_manages_namespaces_properties_and_sort_order(table: NativeTable) -> None:
    catalog = table.tenant.pyiceberg()
    table.append(1)
    catalog.create_namespace("archive", {"owner": "finance"})

    renamed = catalog.rename_table(table.identifier, "archive.old")
    renamed.update_sort_order().asc("id", IdentityTransform()).commit()
    renamed.transaction().set_properties(note="kept").commit_transaction()
    renamed.append(rows(2))

    loaded = catalog.load_table("archive.old")
    assert (ids_in(loaded), loaded.properties["note"], loaded.sort_order().fields[0].source_id) == ([1, 2], "kept", 1)
    assert catalog.load_namespace_properties("archive")["owner"] == "finance"
    assert catalog.list_tables(NAMESPACE) == []
    with pytest.raises(NamespaceNotEmptyError):
        catalog.drop_namespace("archive")
    catalog.drop_namespace(NAMESPACE)
    assert catalog.list_namespaces() == [("archive",)]


@pytest.mark.parametrize(
    "option", [{"py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO"}, {"rest-scan-planning-enabled": "true"}], ids=str
)
def test_works_with_its_other_modes(table: NativeTable, option: dict[str, str]) -> None:
    table.append(1)

    table.tenant.pyiceberg(**option).load_table(table.identifier).append(rows(2, 3))

    assert ids_in(table.tenant.pyiceberg(**option).load_table(table.identifier), row_filter="id < 3") == [1, 2]


@pytest.mark.parametrize("change", ["other columns", "another table"])
def test_a_planned_scan_of_an_earlier_load_gives_that_loads_rows(table: NativeTable, change: str) -> None:
    table.append(1)
    planned = table.tenant.pyiceberg(**{"rest-scan-planning-enabled": "true"}).load_table(table.identifier)
    catalog = table.tenant.pyiceberg()

    if change == "other columns":
        with table.load().transaction() as replacing:
            replacing.delete("true")
            replacing.update_schema().delete_column("id").add_column("other", LongType()).commit()
        table.load().append(pa.table({"other": [7]}))
        assert planned.scan().to_arrow()["id"].to_pylist() == [1]
    else:
        catalog.rename_table(table.identifier, f"{NAMESPACE}.former")
        catalog.create_table(table.identifier, planned.schema())
        table.call("POST", "files", data=parquet(rows(7, 8, 9)))
        assert planned.scan(snapshot_id=1).count() == 1


def test_a_planned_scan_reads_a_null_partition(tenant: Tenant) -> None:
    schema = pa.schema([("id", pa.int64()), ("p", pa.int64())])
    created = tenant.pyiceberg().create_table(f"{NAMESPACE}.parted", schema)
    created.update_spec().add_field("p", IdentityTransform()).commit()
    created.append(pa.table([[1, 2], [7, None]], schema))
    assert ids_in(created) == [1, 2]

    assert ids_in(tenant.pyiceberg(**{"rest-scan-planning-enabled": "true"}).load_table(created.name())) == [1, 2]


def test_a_catalog_that_was_opened_on_an_earlier_release_is_refused_plans(table: NativeTable) -> None:
    table.append(1)
    loaded = table.load()
    loaded.catalog.properties["rest-scan-planning-enabled"] = "true"

    with pytest.raises(BadRequestError, match="rest-scan-planning-enabled"):
        ids_in(loaded)


def test_racing_writers_land_each_row_once(table: NativeTable) -> None:
    def write(one: int) -> None:
        if one % 2:
            table.append(one)
            return
        # Every refusal means that another writer has landed, so the attempts are bounded.
        for _ in range(20):
            with suppress(CommitFailedException):
                table.load().append(rows(one))
                return

    with ThreadPoolExecutor(4) as writers:
        list(writers.map(write, range(20)))

    assert ids_in(table.load()) == table.ids() == list(range(20))
    assert [snapshot.sequence_number for snapshot in table.load().snapshots()] == list(range(1, 21))


def test_blind_appends_land_at_once_beside_busy_native_writers(table: NativeTable) -> None:
    table.load().transaction().set_properties({"commit.blind-appends.enabled": "true"}).commit_transaction()
    stale = [table.load() for _ in range(5)]
    table.append(0)

    with ThreadPoolExecutor(16) as writers:
        native = writers.map(table.append, range(1, 60))
        for one, engine in enumerate(stale, 60):
            engine.append(rows(one))
            engine.append(rows(one + 5))
        list(native)

    assert ids_in(table.load()) == table.ids() == list(range(70))
    assert [snapshot.sequence_number for snapshot in table.load().snapshots()] == list(range(1, 71))


def test_entries_without_statistics_can_be_inspected(table: NativeTable) -> None:
    table.append(1)
    removed = table.file_paths()
    table.commit("overwrite", {"read-snapshot-id": 1, "add-files": [table.upload(2)], "remove-files": removed})

    entries = table.load().inspect.entries().to_pylist()
    assert {entry["status"]: [entry["data_file"]["file_path"]] for entry in entries} == {
        1: table.file_paths(),
        2: removed,
    }
