"""PyIceberg would store each row twice whose partition is 0.0 or -0.0, if one write has both."""

import pyarrow as pa
import pytest
from pyiceberg.exceptions import BadRequestError
from pyiceberg.table import Table

from tenants import NAMESPACE, Tenant, ids_in


@pytest.fixture(params=[pa.float32(), pa.float64()], ids=str)
def table(tenant: Tenant, request: pytest.FixtureRequest) -> Table:
    schema = pa.schema([("id", pa.int64()), ("kind", pa.int32()), ("score", request.param)])
    created = tenant.pyiceberg().create_table(f"{NAMESPACE}.scores", schema)
    created.update_spec().add_identity("kind").add_identity("score").commit()
    return created


def rows(table: Table, *values: tuple[int, int, float]) -> pa.Table:
    return pa.table(list(zip(*values, strict=True)), table.schema().as_arrow())


def test_a_write_with_both_zeros_is_refused(table: Table) -> None:
    table.append(rows(table, (9, 0, 1.0)))
    both = rows(table, (1, 0, 0.0), (2, 0, -0.0), (3, 0, 1.0))

    with pytest.raises(BadRequestError, match="writes rows twice"):
        table.append(both)
    with pytest.raises(BadRequestError, match="writes rows twice"):
        table.overwrite(both)

    assert ids_in(table.refresh()) == [9]


def test_zeros_that_are_not_doubled_are_taken(table: Table) -> None:
    table.append(rows(table, (1, 0, 0.0), (2, 0, 0.0), (3, -1, -0.0), (4, -1, 1.0), (5, 0, 1.0)))
    table.append(rows(table, (6, 0, -0.0), (7, 0, -0.0)))

    table.delete("id = 2 or id = 7")

    assert ids_in(table.refresh()) == [1, 3, 4, 5, 6]
