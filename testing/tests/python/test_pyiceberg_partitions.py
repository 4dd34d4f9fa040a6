"""Partition fields that share one of Avro's named types, which PyIceberg cannot look up by name."""

from decimal import Decimal
from typing import Any

import pyarrow as pa
import pytest

from tenants import NAMESPACE, NativeTable, Tenant, ids_in, parquet


# The manifest of a few files is rendered on request, and that of more is stored.
@pytest.mark.parametrize("files", [2, 20])
@pytest.mark.parametrize("kind", [pa.decimal128(9, 2), pa.uuid()], ids=str)
def test_reads_a_table_partitioned_by_several_fields_of_one_type(tenant: Tenant, kind: Any, files: int) -> None:
    ids = list(range(files))
    values = pa.array([one.to_bytes(16) if kind == pa.uuid() else Decimal(one) for one in ids], kind)
    posted = pa.table({"id": ids, "a": values, "b": values[::-1], "c": values})
    with tenant.pyiceberg().create_table(f"{NAMESPACE}.alike", posted.schema).update_spec() as update:
        update.add_identity("a").add_identity("b").add_identity("c")
    table = NativeTable(tenant, "alike")
    table.call("POST", "files", data=parquet(posted))

    loaded = table.load()
    assert loaded.scan().to_arrow().sort_by("id").to_pylist() == posted.to_pylist()
    for manifest in loaded.snapshots()[-1].manifests(loaded.io):
        assert manifest.manifest_length == len(loaded.io.new_input(manifest.manifest_path))
    loaded.delete("id = 0")
    assert ids_in(table.load()) == ids[1:]
