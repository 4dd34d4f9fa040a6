"""PyIceberg prunes by the bounds and partition ranges that are rendered for it."""

import uuid
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.schema import Schema
from pyiceberg.table import Table
from pyiceberg.transforms import IdentityTransform
from pyiceberg.types import DecimalType, DoubleType, FloatType, IntegerType, LongType, NestedField, PrimitiveType

from tenants import NAMESPACE, Tenant, ids_in


def create(tenant: Tenant, kind: PrimitiveType) -> Table:
    schema = Schema(NestedField(1, "id", LongType()), NestedField(2, "v", kind))
    name = f"{NAMESPACE}.bounds_{uuid.uuid4().hex[:8]}"
    return tenant.pyiceberg().create_table(name, schema, properties={"compaction.enabled": "false"})


def append(table: Table, row_id: int, value: Any) -> None:
    table.append(pa.Table.from_pylist([{"id": row_id, "v": value}], schema=table.schema().as_arrow()))


@pytest.mark.parametrize("partitioned", [False, True])
@pytest.mark.parametrize(
    ("narrow", "wide", "values"),
    [
        (IntegerType(), LongType(), [-7, 7, 1 << 40]),
        (FloatType(), DoubleType(), [-0.5, 0.5, 2.0**100]),
        (DecimalType(2, 1), DecimalType(20, 1), [Decimal("-1.5"), Decimal("1.5"), Decimal("123456789012.5")]),
    ],
)
def test_filters_a_widened_column(
    tenant: Tenant, narrow: PrimitiveType, wide: PrimitiveType, values: list[Any], *, partitioned: bool
) -> None:
    table = create(tenant, narrow)
    if partitioned:
        table.update_spec().add_field("v", IdentityTransform(), "v").commit()
    append(table, 0, values[0])
    append(table, 1, values[1])
    before = table.snapshots()[-1].snapshot_id
    stale = tenant.pyiceberg().load_table(table.name())

    table.update_schema().update_column("v", wide).commit()
    assert ids_in(table, row_filter=f"v = {values[0]}") == [0]

    append(table, 2, values[2])
    assert ids_in(table, row_filter=f"v > {values[0]}") == [1, 2]
    # PyIceberg counts no NaNs, so it is shown no bounds for its own files' floats.
    planned = len(values) if wide == DoubleType() and not partitioned else 1
    assert len(list(table.scan(row_filter=f"v = {values[1]}").plan_files())) == planned
    assert ids_in(table, row_filter=f"v = {values[1]}", snapshot_id=before) == [1]
    assert ids_in(stale, row_filter=f"v = {values[1]}") == [1]

    table.delete(f"v = {values[0]}")
    assert ids_in(table) == [1, 2]
