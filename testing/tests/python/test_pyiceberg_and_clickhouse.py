"""Stock ClickHouse, in its embedded form chDB. It is a download of 500 MB."""

import subprocess
from pathlib import Path

import pyarrow as pa
import pytest

from tenants import NAMESPACE, Tenant, ids_in

RUN_STATEMENTS = """
const session = new (require('chdb').Session)();
process.argv.slice(1).forEach(sql => process.stdout.write(session.query(sql, 'CSV')));
session.cleanup();"""


@pytest.mark.long
def test_clickhouse_reads_and_appends(tenant: Tenant, tmp_path: Path) -> None:
    subprocess.run(["npm", "install", "--silent", "--prefix", tmp_path, "chdb@3.4.0"], check=True)
    first = pa.table({"id": pa.array([1], pa.int32())})
    table = tenant.pyiceberg().create_table(f"{NAMESPACE}.t", first.schema)
    table.append(first)
    statements = [
        "SET allow_experimental_database_iceberg = 1, allow_experimental_insert_into_iceberg = 1",
        f"""CREATE DATABASE lake ENGINE = DataLakeCatalog('{tenant.url}/v1') SETTINGS catalog_type = 'rest',
            warehouse = '{tenant.name}', catalog_credential = '{tenant.client_id}:{tenant.client_secret}'""",
        f"INSERT INTO lake.`{NAMESPACE}.t` VALUES (-2), (7)",
        f"INSERT INTO lake.`{NAMESPACE}.t` VALUES (NULL), (-5)",
        f"SELECT count(), sum(id) FROM lake.`{NAMESPACE}.t`",
    ]

    assert subprocess.check_output(["node", "-e", RUN_STATEMENTS, *statements], cwd=tmp_path, text=True) == "5,1\n"
    assert ids_in(table.refresh(), row_filter="id < 0") == [-5, -2]
    assert ids_in(table, row_filter="id > 1") == [7]
    assert table.scan("id is null").count() == 1
