"""Posted events, as stock PyIceberg reads them and alters their table."""

import gzip
from datetime import UTC, datetime

import pytest

from tenants import NAMESPACE, Tenant


def test_a_table_made_by_events_is_an_ordinary_iceberg_table(tenant: Tenant) -> None:
    def post(text: str) -> None:
        route = f"namespaces/{NAMESPACE}/tables/views/events?create=true"
        tenant.call("POST", route, data=gzip.compress(text.encode()))

    post('{"at": "2027-01-05T12:00:00Z", "price": 10}')
    post('[{"at": "2027-01-06T13:00:00+01:00", "price": 9.99, "page url": "/", "props": {"a": 1}}]')

    table = tenant.pyiceberg().load_table(f"{NAMESPACE}.views")
    assert [snapshot.schema_id for snapshot in table.snapshots()] == [0, 1]
    second_day = table.scan(row_filter="at >= '2027-01-06T00:00:00+00:00'")
    assert len(list(second_day.plan_files())) == 1
    assert second_day.to_arrow().to_pylist() == [
        {"at": datetime(2027, 1, 6, 12, tzinfo=UTC), "price": 9.99, "page url": "/", "props": '{"a":1}'}
    ]

    table.update_schema().delete_column("props").rename_column("price", "amount").commit()
    with pytest.raises(AssertionError, match="its column was dropped"):
        post('{"props": {"a": 2}}')
    post("price;plan\r\n5;pro\r\n")

    rows = table.refresh().scan(selected_fields=("amount", "plan")).to_arrow().sort_by("amount").to_pylist()
    assert rows == [{"amount": 5, "plan": "pro"}, {"amount": 9.99, "plan": None}, {"amount": 10, "plan": None}]
