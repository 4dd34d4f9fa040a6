"""What RandomTablesIT leaves out for PyIceberg, shown on tables that PyIceberg alone has written, with no server.

A test that fails after an upgrade means that its case can leave `PyIcebergLimits.java`.
"""

import subprocess
import sys
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg import types
from pyiceberg.avro.decoder import new_decoder
from pyiceberg.avro.resolver import construct_reader
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.expressions import AlwaysFalse
from pyiceberg.expressions.literals import literal
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.table import CommitTableResponse, Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.table.update import update_table_metadata
from pyiceberg.transforms import IdentityTransform, Transform, TruncateTransform
from pyiceberg.typedef import Record
from pyiceberg.utils.datetime import days_to_years
from pyiceberg.utils.decimal import decimal_to_bytes
from pyiceberg.utils.schema_conversion import AvroSchemaConversion

from pyiceberg_child import append, expression, plan, scan

UUID = "2b" * 16
INT = types.IntegerType()
IDENTITY: Transform[Any, Any] = IdentityTransform()
MakeTable = Callable[..., Table]


class LocalCatalog(NoopCatalog):
    def commit_table(self, table: Table, requirements: Any, updates: Any) -> CommitTableResponse:
        metadata = update_table_metadata(table.metadata, updates)
        return CommitTableResponse.model_construct(metadata=metadata, metadata_location="")


@pytest.fixture
def table_of(tmp_path: Path) -> MakeTable:
    """A table whose column `c` has these values, each in a file of its own."""

    def make(kind: types.IcebergType, *values: Any, by: Transform[Any, Any] | None = None) -> Table:
        schema = Schema(types.NestedField(1, "c", kind))
        spec = PartitionSpec(*([PartitionField(1, 1000, by, "p")] if by else []))
        metadata = new_table_metadata(schema, spec, UNSORTED_SORT_ORDER, tmp_path.as_uri(), {})
        table = Table(("t",), metadata, "", PyArrowFileIO(), LocalCatalog("local"))
        for value in values:
            append(table, [{"c": value}])
        return table

    return make


def check(op: str, value: Any, term: str = "c") -> dict[str, Any]:
    return {"type": op, "term": term, "values" if op.endswith("in") else "value": value}


def found(table: Table, given: Any = True) -> list[Any]:
    return [row["c"] for row in scan(table, given)]


class KnownWrongAnswerError(Exception):
    """Unlike a failed assertion, it stands for one fault alone."""


def known_fault(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=KnownWrongAnswerError, reason=reason)


def expect(answer: list[Any], right: list[Any], known_wrong: list[Any]) -> None:
    if answer == known_wrong:
        raise KnownWrongAnswerError(f"{answer} instead of {right}")
    assert answer == right


def test_cannot_test_a_list_for_null(table_of: MakeTable) -> None:
    with pytest.raises(ValueError, match="Cannot explicitly project List or Map"):
        found(table_of(types.ListType(2, INT), [1]), {"type": "not-null", "term": "c"})


def test_cannot_compare_uuids(table_of: MakeTable) -> None:
    with pytest.raises(NotImplementedError, match=r"Function .*extension"):
        found(table_of(types.UUIDType(), UUID), check("eq", UUID))


def test_cannot_give_an_empty_result_with_a_nested_uuid(table_of: MakeTable) -> None:
    with pytest.raises(NotImplementedError, match="extension"):
        found(table_of(types.ListType(2, types.UUIDType())))


def test_orders_a_null_partition(table_of: MakeTable) -> None:
    either = {"type": "or", "left": check("lt", 1), "right": {"type": "is-null", "term": "c"}}
    with pytest.raises(TypeError, match="not supported between instances of 'NoneType'"):
        found(table_of(INT, None, by=IDENTITY), either)


def test_knows_no_year_beyond_9999() -> None:
    with pytest.raises(OverflowError):
        days_to_years(3_000_000)


def test_cannot_write_a_partition_of_nan(table_of: MakeTable) -> None:
    with pytest.raises(ZeroDivisionError):
        table_of(types.FloatType(), "NaN", by=IDENTITY)


def test_raises_a_bound_to_a_surrogate(table_of: MakeTable) -> None:
    with pytest.raises(UnicodeEncodeError):
        table_of(types.StringType(), "abcdefghijklmno\ud7ffx")


def test_misses_an_infinite_float(table_of: MakeTable) -> None:
    assert plan(table_of(types.FloatType(), "Infinity"), check("eq", "Infinity")) == []


def test_rounds_a_partition_of_a_double_to_a_float(table_of: MakeTable) -> None:
    assert plan(table_of(types.DoubleType(), 0.1, by=IDENTITY), check("eq", 0.1)) == []


def test_reads_a_partition_of_a_uuid_as_another_class_than_a_constant() -> None:
    partition = construct_reader(types.UUIDType()).read(new_decoder(bytes.fromhex(UUID)))
    assert literal(partition).value != partition


def test_looks_for_a_partition_that_is_outside_its_type(table_of: MakeTable) -> None:
    schema = table_of(INT).schema()
    least: Any = expression(schema, check("eq", -(2**31)))
    projected = TruncateTransform(100).project("c", least.bind(schema))
    assert projected is not None
    assert projected.bind(schema) == AlwaysFalse()


def test_truncates_a_negated_prefix(table_of: MakeTable) -> None:
    """So it skips the partition `a`, though the value `a` does not start with `ab`."""
    schema = table_of(types.StringType()).schema()
    negated: Any = expression(schema, check("not-starts-with", "ab"))
    projected = TruncateTransform(1).project("c", negated.bind(schema))
    assert projected == expression(schema, check("not-starts-with", "a"))


def test_takes_a_required_field_of_a_null_struct_for_present(table_of: MakeTable) -> None:
    table = table_of(types.StructType(types.NestedField(2, "k", INT, required=True)), None)
    assert found(table, {"type": "not-null", "term": "c.k"}) == [None]
    with table.update_spec() as update:
        update.add_identity("c.k")
    with pytest.raises(TypeError, match="NoneType"):
        append(table, [{"c": None}])


def test_takes_a_field_of_a_null_struct_for_present_in_files_from_when_it_was_required(table_of: MakeTable) -> None:
    inner = types.StructType(types.NestedField(3, "v", INT))
    table = table_of(types.StructType(types.NestedField(2, "k", inner, required=True)), None)
    table.update_schema().make_column_optional(("c", "k")).commit()
    is_null = {"type": "is-null", "term": "c.k"}
    assert len(plan(table, is_null)) == 1
    assert found(table) == [None]
    assert found(table, is_null) == []


def test_reads_a_null_list_of_structs_as_empty(table_of: MakeTable) -> None:
    assert found(table_of(types.ListType(2, types.StructType(types.NestedField(3, "k", INT))), None)) == [[]]


def test_a_null_may_satisfy_a_negated_check(table_of: MakeTable) -> None:
    table = table_of(INT, None)
    assert found(table, check("not-eq", 1)) == []
    assert found(table, check("not-in", [1, 2])) == [None]


def test_drops_a_file_with_a_null_for_an_inequality_by_the_same_commit_as_for_every_row(table_of: MakeTable) -> None:
    """The commit is all that a catalog sees."""

    def delete(condition: str) -> Any:
        table = table_of(INT)
        append(table, [{"c": 1}, {"c": 2}, {"c": None}])
        table.delete(condition)
        assert found(table) == []
        snapshot = table.snapshots()[-1]
        manifests = snapshot.manifests(table.io)
        entries = [entry for one in manifests for entry in one.fetch_manifest_entry(table.io, discard_deleted=False)]
        return snapshot.model_dump()["summary"], [(entry.status, entry.data_file.record_count) for entry in entries]

    assert delete("c != 1") == delete("c not in (1, 7)") == delete("true")


def test_tells_the_zeros_apart_in_a_set(table_of: MakeTable) -> None:
    table = table_of(types.DoubleType(), -0.0)
    assert found(table, check("eq", 0.0)) == ["-0.0"]
    assert found(table, check("in", [0.0, 1.0])) == []


@pytest.mark.parametrize(
    "others",
    [
        *(
            pytest.param(equal, marks=known_fault("Arrow skips a row group whose bounds are equal"))
            for equal in ([1.5], [1.5, 1.5], [0.0, -0.0])
        ),
        *([], [1.5, 2.5], [1.5, None]),
    ],
    ids=str,
)
def test_misses_a_nan_in_its_own_file_whose_other_values_are_equal(
    table_of: MakeTable, others: list[float | None]
) -> None:
    """Arrow writes bounds that leave the NaN out, and takes the column for a constant if they are equal."""
    table = table_of(types.DoubleType())
    append(table, [{"c": value} for value in ["NaN", *others]])
    is_nan = {"type": "is-nan", "term": "c"}
    assert len(plan(table, is_nan)) == 1
    expect(found(table, is_nan), ["NaN"], known_wrong=[])


def test_hashes_a_byte_too_many_of_some_negative_decimals() -> None:
    assert decimal_to_bytes(Decimal(-128)) == b"\xff\x80"


def test_finds_no_deletes_in_a_partition_of_nan() -> None:
    """Delete files are indexed by their partitions."""
    assert Record(float("nan")) not in {Record(float("nan")): "deletes"}


def test_arrow_spoils_a_map_from_which_it_takes_rows() -> None:
    """These are the calls that apply position deletes and then the table's schema. They end the process."""
    script = """
import pyarrow as pa
maps = pa.array([[(b"k", 1)]] * 2, pa.map_(pa.binary(), pa.int64()))
maps.take([0]).cast(pa.map_(pa.large_binary(), pa.int64()))
"""
    run = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=False)
    assert "Map array keys array should have no nulls" in run.stderr


def test_writes_rows_twice_if_both_zeros_are_partitions(table_of: MakeTable) -> None:
    table = table_of(types.FloatType(), by=IDENTITY)
    append(table, [{"c": 0.0}, {"c": -0.0}])
    assert len(found(table)) == 4


def test_reads_no_avro_schema_that_uses_a_type_twice() -> None:
    uuid = {"type": "fixed", "size": 16, "logicalType": "uuid", "name": "uuid_fixed"}
    fields = [{"name": "a", "field-id": 1, "type": uuid}, {"name": "b", "field-id": 2, "type": "uuid_fixed"}]
    with pytest.raises(TypeError, match="Type not recognized: uuid_fixed"):
        AvroSchemaConversion().avro_to_iceberg({"type": "record", "name": "partition", "fields": fields})


@known_fault("PyIceberg narrows a constant to the type of an older file")
def test_narrows_a_constant_to_the_type_of_an_older_file(table_of: MakeTable) -> None:
    table = table_of(INT)
    table.transaction().set_properties({"write.metadata.metrics.default": "none"}).commit_transaction()
    append(table, [{"c": 1}, {"c": None}])
    table.update_schema().update_column("c", types.LongType()).commit()
    expect(found(table, check("lt", 2**40)), [1], known_wrong=[1, None])


def test_rounds_a_constant_to_the_float_of_an_older_file(table_of: MakeTable) -> None:
    table = table_of(types.FloatType())
    table.transaction().set_properties({"write.metadata.metrics.default": "none"}).commit_transaction()
    append(table, [{"c": 0.1}, {"c": 0.5}])
    table.update_schema().update_column("c", types.DoubleType()).commit()
    assert all(float(value) > 0.1 for value in found(table))
    assert found(table, check("gt", 0.1)) == ["0.5"]


def test_cannot_compare_the_decimal_of_an_older_file_with_a_longer_constant(table_of: MakeTable) -> None:
    table = table_of(types.DecimalType(3, 2), "1.25")
    table.update_schema().update_column("c", types.DecimalType(20, 2)).commit()
    with pytest.raises(pa.ArrowInvalid, match="precision"):
        found(table, check("lt", "1000.00"))


def test_arrow_cannot_widen_a_required_field_of_a_null_element(table_of: MakeTable) -> None:
    """It takes a file that stores the field as optional, as all of DuckDB's do. The only null is the element's."""
    table = table_of(types.ListType(2, types.StructType(types.NestedField(3, "k", INT)), False), [None])
    with table.update_schema(allow_incompatible_changes=True) as update:
        update.update_column(("c", "element", "k"), types.LongType(), required=True)
    with pytest.raises(pa.ArrowInvalid, match="cannot be viewed as non-nullable"):
        found(table)
