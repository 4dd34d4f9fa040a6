"""Partitions that PyIceberg cannot read."""

from decimal import Decimal

import pyarrow as pa
import pytest

from tenants import NAMESPACE, NativeTable, Tenant, parquet


@pytest.mark.xfail(strict=True, raises=TypeError, reason="PyIceberg reads no Avro schema that uses a type twice")
def test_reads_a_table_partitioned_by_two_decimals_of_one_type(tenant: Tenant) -> None:
    prices = pa.table({name: pa.array([Decimal("1.50")], pa.decimal128(9, 2)) for name in ("net", "gross")})
    with tenant.pyiceberg().create_table(f"{NAMESPACE}.prices", prices.schema).update_spec() as update:
        update.add_identity("net").add_identity("gross")
    table = NativeTable(tenant, "prices")
    table.call("POST", "files", data=parquet(prices))

    assert table.load().scan().to_arrow().to_pylist() == prices.to_pylist()
