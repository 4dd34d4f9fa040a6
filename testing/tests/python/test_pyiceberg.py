"""Stock PyIceberg and native writers share tables."""

import pyarrow as pa
import pytest
import requests
from pyiceberg.exceptions import BadRequestError, CommitFailedException, NoSuchTableError
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import DoubleType

from tenants import ARROW_SCHEMA, NAMESPACE, NativeTable, ids_in, rows


def test_reads_native_commits(table: NativeTable) -> None:
    assert ids_in(table.load()) == []

    table.append(1, 2)
    table.append(3)

    assert table.load().scan().to_arrow().sort_by("id").to_pylist() == rows(1, 2, 3).to_pylist()
    assert ids_in(table.load(), row_filter="kind = 'odd'") == [1, 3]


def test_native_and_engine_commits_mix(table: NativeTable) -> None:
    table.load().append(rows(1))
    table.append(2)
    table.load().append(rows(3))

    assert table.append(4) == 4
    assert ids_in(table.load()) == table.ids() == [1, 2, 3, 4]
    assert [snapshot.sequence_number for snapshot in table.load().snapshots()] == [1, 2, 3, 4]


def test_a_long_history_is_compressed_only_for_clients_that_allow_it(table: NativeTable) -> None:
    for one in range(40):
        table.append(one)
    engine = table.load()
    engine.append(rows(40))
    assert [snapshot.sequence_number for snapshot in engine.snapshots()] == list(range(1, 42))

    tenant = table.tenant
    url = f"{tenant.url}/v1/{tenant.name}/namespaces/{NAMESPACE}/tables/{table.name}"
    codings = {"gzip": "gzip", "br, GZIP ; q=0.05": "gzip", "identity": None, "gzip;q=0": None, "gzip;q=0.000": None}
    documents = []
    for accepted, coding in codings.items():
        headers = {"Authorization": f"Bearer {tenant.token}", "Accept-Encoding": accepted}
        reply = requests.get(url, headers=headers, timeout=60)
        assert reply.headers.get("Content-Encoding") == coding
        documents.append(reply.json()["metadata"])
    assert documents == documents[:1] * len(codings)


def test_overwrites(table: NativeTable) -> None:
    table.append(1, 2)
    table.load().append(rows(3, 4))

    table.load().overwrite(rows(5), overwrite_filter="kind = 'odd'")
    assert ids_in(table.load()) == table.ids() == [2, 4, 5]

    table.load().overwrite(rows(6))
    assert ids_in(table.load()) == table.ids() == [6]


def test_deletes_and_upserts(table: NativeTable) -> None:
    table.append(1, 2, 3)
    table.load().append(rows(4))

    table.load().delete("id = 2 or id = 4")
    table.load().upsert(pa.table({"id": [3, 7], "kind": ["changed", "new"]}), join_cols=["id"])

    assert ids_in(table.load()) == table.ids() == [1, 3, 7]
    assert ids_in(table.load(), row_filter="kind = 'changed'") == [3]


def test_sees_a_native_writer_replace_its_file(table: NativeTable) -> None:
    table.load().append(rows(1, 2))

    table.commit(
        "overwrite", {"read-snapshot-id": 1, "remove-files": table.file_paths(), "add-files": [table.upload(3)]}
    )

    assert ids_in(table.load()) == [3]


def test_a_commit_on_a_stale_base_is_refused(table: NativeTable) -> None:
    table.append(1)
    stale = table.load()
    table.append(2)

    with pytest.raises(CommitFailedException):
        stale.overwrite(rows(3))

    assert ids_in(table.load()) == [1, 2]


def test_travels_in_time(table: NativeTable) -> None:
    table.append(1)
    table.append(2)
    table.load().append(rows(3))
    table.load().delete("id = 1")
    table.append(4)

    loaded = table.load()

    history = [ids_in(loaded, snapshot_id=entry.snapshot_id) for entry in loaded.history()]
    assert history == [[1], [1, 2], [1, 2, 3], [2, 3], [2, 3, 4]]
    assert loaded.snapshot_as_of_timestamp(loaded.history()[-1].timestamp_ms) == loaded.current_snapshot()


def test_evolves_the_schema(table: NativeTable) -> None:
    table.append(1)
    with table.load().update_schema() as update:
        update.rename_column("kind", "parity").add_column("weight", DoubleType())

    table.load().append(pa.table({"id": [2], "parity": ["even"], "weight": [0.5]}))

    assert table.load().scan().to_arrow().sort_by("id").to_pylist() == [
        {"id": 1, "parity": "odd", "weight": None},
        {"id": 2, "parity": "even", "weight": 0.5},
    ]
    assert table.load().scan(snapshot_id=1).to_arrow().column_names == ["id", "kind"]


def test_evolves_the_partitioning(table: NativeTable) -> None:
    table.append(1, 2)
    with table.load().update_spec() as update:
        update.add_field("kind", IdentityTransform(), "by_kind")

    table.load().append(rows(3, 4))

    loaded = table.load()
    assert ids_in(loaded) == table.ids() == [1, 2, 3, 4]
    assert ids_in(loaded, row_filter="kind = 'odd'") == [1, 3]
    assert len(list(loaded.scan(row_filter="kind = 'odd'").plan_files())) == 2


def test_a_tag_keeps_its_snapshot_through_expiry(table: NativeTable) -> None:
    for one in (1, 2, 3):
        table.append(one)
    table.load().manage_snapshots().create_tag(1, "audit").commit()

    table.load().maintenance.expire_snapshots().by_id(2).commit()

    loaded = table.load()
    assert [snapshot.snapshot_id for snapshot in loaded.snapshots()] == [1, 3]
    assert ids_in(loaded, snapshot_id=loaded.refs()["audit"].snapshot_id) == [1]
    loaded.manage_snapshots().remove_tag("audit").commit()
    assert list(table.load().refs()) == ["main"]


def test_branches_and_rollback_are_refused(table: NativeTable) -> None:
    table.append(1)
    table.append(2)

    with pytest.raises(BadRequestError, match=r"(?i)branch"):
        table.load().manage_snapshots().create_branch(1, "experiment").commit()
    with pytest.raises(BadRequestError):
        table.load().manage_snapshots().rollback_to_snapshot(1).commit()

    assert ids_in(table.load()) == [1, 2]


def test_a_staged_table_appears_whole(table: NativeTable) -> None:
    catalog = table.tenant.pyiceberg()

    with catalog.create_table_transaction(f"{NAMESPACE}.staged", ARROW_SCHEMA) as transaction:
        transaction.append(rows(1, 2))
        assert not catalog.table_exists(f"{NAMESPACE}.staged")

    assert ids_in(catalog.load_table(f"{NAMESPACE}.staged")) == NativeTable(table.tenant, "staged").ids() == [1, 2]


def test_metadata_tables_count_native_files(table: NativeTable) -> None:
    table.append(1, 2)
    table.load().append(rows(3))

    inspect = table.load().inspect

    assert sorted(inspect.files()["file_path"].to_pylist()) == sorted(table.file_paths())
    assert inspect.manifests()["added_data_files_count"].to_pylist() == [1]
    assert inspect.manifests()["existing_data_files_count"].to_pylist() == [1]
    assert inspect.partitions()["record_count"].to_pylist() == [3]


def test_deleting_committed_files_harms_nothing(table: NativeTable) -> None:
    table.append(1)
    loaded = table.load()
    loaded.append(rows(2))
    snapshot = loaded.current_snapshot()
    assert snapshot is not None

    manifests = [manifest.manifest_path for manifest in snapshot.manifests(loaded.io)]
    for path in [*table.file_paths(), *manifests, snapshot.manifest_list, loaded.metadata_location]:
        loaded.io.delete(path)

    assert ids_in(table.load()) == table.ids() == [1, 2]


def test_a_reader_finishes_after_a_purge_and_the_name_starts_afresh(table: NativeTable) -> None:
    table.append(1, 2)
    catalog, reader = table.tenant.pyiceberg(), table.load()

    catalog.purge_table(table.identifier)

    with pytest.raises(NoSuchTableError):
        catalog.load_table(table.identifier)
    assert ids_in(catalog.create_table(table.identifier, ARROW_SCHEMA)) == []
    assert ids_in(reader) == [1, 2]
