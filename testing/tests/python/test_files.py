"""Files that pyarrow writes, posted in one call and read back by stock PyIceberg."""

import struct
from datetime import UTC, date, datetime, time
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.exceptions import BadRequestError
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.table import Table

from tenants import NAMESPACE, NativeTable, Tenant, ids_in, parquet, rows, stored

SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), nullable=False),
        ("at", pa.timestamp("us", "UTC")),
        ("day", pa.date32()),
        ("clock", pa.time64("us")),
        ("flag", pa.bool_()),
        ("ratio", pa.float32()),
        ("price", pa.decimal128(20, 2)),
        ("text", pa.string()),
        ("blob", pa.binary()),
        ("place", pa.struct([("city", pa.string()), ("floor", pa.int32())])),
        ("tags", pa.list_(pa.string())),
        ("counts", pa.map_(pa.string(), pa.int64())),
    ]
)
ROWS: list[dict[str, Any]] = [
    {
        "id": 1,
        "at": datetime(2027, 1, 5, 12, tzinfo=UTC),
        "day": date(1969, 12, 31),
        "clock": time(23, 59, 59, 999_999),
        "flag": True,
        "ratio": -0.5,
        "price": Decimal("-123456789012345678.90"),
        "text": "é" * 40,
        "blob": b"\xff" * 40,
        "place": {"city": "Oslo", "floor": None},
        "tags": ["a", None],
        "counts": [("a", 1)],
    },
    dict.fromkeys(SCHEMA.names) | {"id": 2},
]
# In pages of version 2, pyarrow otherwise writes booleans in an encoding that Spark does not read.
PLAIN_FLAGS: dict[str, Any] = {"use_dictionary": ["text"], "column_encoding": {"flag": "PLAIN"}}


def post(tenant: Tenant, file: bytes) -> Any:
    return tenant.call("POST", f"namespaces/{NAMESPACE}/tables/wide/files", data=file)


@pytest.fixture
def wide(tenant: Tenant) -> Table:
    return tenant.pyiceberg().create_table(f"{NAMESPACE}.wide", SCHEMA)


@pytest.mark.parametrize(
    ("has_ids", "options", "is_kept"),
    [
        (True, {}, True),
        (True, {"row_group_size": 1, "compression": "zstd", "write_page_checksum": True}, True),
        (True, {"data_page_version": "2.0", "compression": "gzip", "write_page_index": True}, False),
        (True, {"data_page_version": "2.0", "compression": "gzip", "write_page_index": True} | PLAIN_FLAGS, True),
        (True, {"write_statistics": False, "compression": "none"}, True),
        (True, {"compression": "lz4"}, False),
        (False, {}, False),
    ],
)
def test_every_type_reads_back_and_no_filter_loses_it(
    tenant: Tenant, wide: Table, has_ids: bool, options: dict[str, Any], is_kept: bool
) -> None:
    file = parquet(pa.Table.from_pylist(ROWS, schema_to_pyarrow(wide.schema()) if has_ids else SCHEMA), **options)

    assert post(tenant, file) == {"snapshot-id": 1, "rows": 2}

    assert (stored(wide) == [file]) == is_kept
    assert wide.scan().to_arrow().to_pylist() == ROWS
    for matching in (
        "at = '2027-01-05T12:00:00+00:00'",
        "day = '1969-12-31'",
        "flag = true",
        "ratio < 0",
        "price < 0.00",
        f"text = '{ROWS[0]['text']}'",
        "place.city = 'Oslo'",
    ):
        assert ids_in(wide, row_filter=matching) == [1], matching
    assert ids_in(wide, row_filter="text is null") == [2]
    assert bool(list(wide.scan(row_filter="id > 2").plan_files())) == ("write_statistics" in options)


@pytest.mark.parametrize(
    ("name", "written", "is_kept"),
    [
        ("at", pa.timestamp("us", "+00:00"), True),
        ("text", pa.large_string(), True),
        ("at", pa.timestamp("us", "Europe/Berlin"), False),
        ("price", pa.decimal256(20, 2), False),
        ("text", pa.dictionary(pa.int32(), pa.string()), False),
        ("text", pa.string_view(), False),
    ],
    ids=str,
)
def test_a_file_is_kept_only_if_the_arrow_types_in_its_footer_are_plain(
    tenant: Tenant, wide: Table, name: str, written: Any, is_kept: bool
) -> None:
    schema = schema_to_pyarrow(wide.schema())
    schema = schema.set(schema.get_field_index(name), schema.field(name).with_type(written))
    file = parquet(pa.Table.from_pylist(ROWS, schema))

    post(tenant, file)

    assert wide.refresh().scan().to_arrow().to_pylist() == ROWS
    assert (stored(wide) == [file]) == is_kept


@pytest.mark.parametrize("is_trusted", [False, True])
@pytest.mark.parametrize("zero", [0.0, -0.0], ids=str)
def test_a_bound_of_zero_has_its_true_sign_or_is_left_out(
    tenant: Tenant, wide: Table, zero: float, is_trusted: bool
) -> None:
    table = pa.Table.from_pylist([{"id": 1, "ratio": zero}], schema_to_pyarrow(wide.schema()))
    path = f"namespaces/{NAMESPACE}/tables/wide/files?trust-footer={str(is_trusted).lower()}"

    # Only Java's writers are trusted with the bounds of a float, and only Iceberg's with a map.
    table = table.replace_schema_metadata({"iceberg.schema": wide.schema().model_dump_json()})
    file = parquet(table, write_page_checksum=True).replace(b"parquet-cpp-arrow", b"parquet-mr (mock)")

    tenant.call("POST", path, data=file)

    [task] = wide.refresh().scan().plan_files()
    ratio = wide.schema().find_field("ratio").field_id
    expected = None if is_trusted else struct.pack("<f", zero)
    assert (task.file.lower_bounds.get(ratio), task.file.upper_bounds.get(ratio)) == (expected, expected)


def test_what_pyarrow_infers_by_itself_is_taken(tenant: Tenant, wide: Table) -> None:
    at = datetime(2027, 1, 5, 12, tzinfo=UTC)
    post(tenant, parquet(pa.table({"text": [None], "id": [7], "at": pa.array([at], pa.timestamp("ms", "UTC"))})))

    assert wide.refresh().scan().to_arrow().to_pylist() == [dict.fromkeys(SCHEMA.names) | {"id": 7, "at": at}]


def test_a_required_column_may_be_optional_in_a_file_that_counts_no_nulls(tenant: Tenant, wide: Table) -> None:
    file = parquet(rows(1, 2).select(["id"]))

    post(tenant, file)

    assert stored(wide) == [file]
    assert ids_in(wide) == [1, 2]


@pytest.mark.parametrize("is_trusted", [False, True])
@pytest.mark.parametrize(
    ("column", "written", "value", "row_filter"),
    [
        (pa.int64(), pa.int32(), 1, "c < 5000000000"),
        (pa.float64(), pa.float32(), 0.1, "c > 0.1"),
        (pa.decimal128(20, 2), pa.decimal128(3, 2), Decimal("1.25"), "c < 1000.00"),
    ],
    ids=str,
)
def test_a_file_with_a_narrower_type_is_rewritten_and_so_filtered_right(
    tenant: Tenant, column: Any, written: Any, value: Any, row_filter: str, is_trusted: bool
) -> None:
    table = tenant.pyiceberg().create_table(f"{NAMESPACE}.wide", pa.schema([("c", column)]))
    schema = pa.schema([pa.field("c", written, metadata={"PARQUET:field_id": "1"})])
    file = parquet(pa.table([[value, None]], schema), write_page_checksum=True)

    tenant.call("POST", f"namespaces/{NAMESPACE}/tables/wide/files?trust-footer={str(is_trusted).lower()}", data=file)

    assert len(table.refresh().scan(row_filter).to_arrow()) == 1
    assert stored(table) != [file]


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize(
    ("kind", "key", "other"),
    [
        (pa.string(), "a", "b"),
        (pa.int64(), 1, 2),
        (pa.struct([("x", pa.string()), ("y", pa.string())]), {"x": "a", "y": ""}, {"x": "", "y": "a"}),
        (pa.list_(pa.string()), ["null"], [None]),
    ],
    ids=str,
)
def test_a_map_whose_key_repeats_is_refused(tenant: Tenant, kind: Any, key: Any, other: Any, has_ids: bool) -> None:
    plain = pa.schema([("c", pa.map_(kind, pa.int64()))])
    table = tenant.pyiceberg().create_table(f"{NAMESPACE}.wide", plain)
    schema = schema_to_pyarrow(table.schema()) if has_ids else plain

    with pytest.raises(AssertionError, match=r"400.*row 2: column 'c' has a key twice"):
        post(tenant, parquet(pa.table([[[(key, 1)], [(key, 1), (other, 2), (key, 3)]]], schema)))
    assert not stored(table)
    assert post(tenant, parquet(pa.table([[[(key, 1)], [(key, 1), (other, 2)]]], schema)))["rows"] == 2


@pytest.mark.parametrize("is_nested", [False, True])
def test_so_it_is_in_a_file_whose_footer_is_trusted(tenant: Tenant, is_nested: bool) -> None:
    kind = pa.map_(pa.string(), pa.int64())
    table = tenant.pyiceberg().create_table(
        f"{NAMESPACE}.wide", pa.schema([("c", pa.list_(kind) if is_nested else kind)])
    )

    def file_with(*keys: str) -> bytes:
        entries = [(key, 1) for key in keys]
        row = pa.table([[[entries] if is_nested else entries]], schema_to_pyarrow(table.schema()))
        return parquet(row, write_page_checksum=True)

    native = NativeTable(tenant, "wide")
    with pytest.raises(AssertionError, match=r"400.*has a key twice"):
        native.call("POST", "files?trust-footer=true", data=file_with("a", "a"))
    sound = file_with("a", "b")
    native.call("POST", "files?trust-footer=true", data=sound)
    assert stored(native.load()) == [sound]


@pytest.mark.parametrize("is_nested", [False, True])
def test_so_it_is_in_a_file_that_an_engine_commits(tenant: Tenant, is_nested: bool) -> None:
    kind = pa.map_(pa.string(), pa.int64())
    schema = pa.schema([("id", pa.int64()), ("c", pa.list_(pa.struct({"m": kind})) if is_nested else kind)])

    def rows_with(*keys: str) -> Any:
        entries = [(key, 1) for key in keys]
        return pa.table([[1, 2], [None, [{"m": entries}] if is_nested else entries]], schema)

    creation = tenant.pyiceberg().create_table_transaction(f"{NAMESPACE}.wide", schema)
    creation.append(rows_with("a", "a"))
    with pytest.raises(BadRequestError, match="row 2: column 'c' has a key twice"):
        creation.commit_transaction()
    table = tenant.pyiceberg().create_table(f"{NAMESPACE}.wide", schema)
    with pytest.raises(BadRequestError, match="row 2: column 'c' has a key twice"):
        table.append(rows_with("a", "b", "a"))
    table.append(rows_with("a", "b"))
    assert table.scan().count() == 2


@pytest.mark.parametrize("has_ids", [False, True])
def test_so_it_is_in_a_native_commit_with_a_receipt(tenant: Tenant, has_ids: bool) -> None:
    plain = pa.schema([("c", pa.map_(pa.string(), pa.int64()))])
    created = tenant.pyiceberg().create_table(f"{NAMESPACE}.wide", plain)
    content = parquet(pa.table([[[("a", 1), ("a", 2)]]], schema_to_pyarrow(created.schema()) if has_ids else plain))
    table = NativeTable(tenant, "wide")
    bucket, key = table.storage.path("data/maps.parquet").split("/", 1)
    reply = table.storage.boto3().put_object(Bucket=bucket, Key=key, Body=content)
    file = {
        "content": "data",
        "file-path": f"s3://{bucket}/{key}",
        "file-format": "parquet",
        "spec-id": 0,
        "partition": [],
        "record-count": 1,
        "file-size-in-bytes": len(content),
        "upload-receipt": reply["ResponseMetadata"]["HTTPHeaders"]["tallyhouse-upload-receipt"],
    }

    with pytest.raises(AssertionError, match=r"400.*has a key twice"):
        table.commit("append", {"add-files": [file]})


@pytest.mark.parametrize("kind", [pa.float32(), pa.float64()], ids=str)
def test_both_zeros_are_one_key(tenant: Tenant, kind: Any) -> None:
    schema = pa.schema([("c", pa.map_(kind, pa.int64()))])
    tenant.pyiceberg().create_table(f"{NAMESPACE}.wide", schema)

    with pytest.raises(AssertionError, match=r"400.*has a key twice"):
        post(tenant, parquet(pa.table([[[(0.0, 1), (-0.0, 2)]]], schema)))


def test_nanoseconds_are_refused_rather_than_rounded(tenant: Tenant, wide: Table) -> None:
    with pytest.raises(AssertionError, match=r"400.*write timestamps in microseconds"):
        post(tenant, parquet(pa.table({"id": [1], "at": pa.array([1], pa.timestamp("ns", "UTC"))})))
    assert not stored(wide)


def test_a_page_that_fails_its_checksum_is_refused(table: NativeTable) -> None:
    file = parquet(rows(1), compression="none", write_page_checksum=True, use_dictionary=False)

    with pytest.raises(AssertionError, match=r"400.*checksum"):
        table.call("POST", "files", data=file.replace(b"\x03\0\0\0odd", b"\x03\0\0\0old"))
    assert table.call("POST", "files", data=file) == {"snapshot-id": 1, "rows": 1}
