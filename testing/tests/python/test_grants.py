"""What a credential with grants can reach, as names and credentials change around it."""

from typing import Any

import pytest

from tenants import NAMESPACE, SCHEMA, NativeTable, Tenant, parquet, rows

TABLES = f"namespaces/{NAMESPACE}/tables"


def hide(table: NativeTable) -> str:
    """Moves the table to a namespace that no test grants, and returns its route."""
    table.tenant.call("POST", "namespaces", json={"namespace": ["payroll"]})
    source, destination = {"namespace": [NAMESPACE], "name": table.name}, {"namespace": ["payroll"], "name": "pay"}
    table.tenant.call("POST", "tables/rename", json={"source": source, "destination": destination})
    return "namespaces/payroll/tables/pay"


def refused(status: int, sender: Tenant, method: str, route: str, **options: Any) -> None:
    with pytest.raises(AssertionError, match=f": {status} "):
        sender.call(method, route, **options)


@pytest.mark.parametrize(("lease", "status"), [(0, 400), (60, 404)])
def test_a_refused_pin_pauses_no_writer(tenant: Tenant, table: NativeTable, lease: int, status: int) -> None:
    hidden = hide(table)
    pin = {"reserve": True, "pause-writers-ms": 30_000, "lease-seconds": lease}

    refused(status, tenant.narrowed(f"write:{NAMESPACE}"), "POST", f"{TABLES}/{table.name}/pins", json=pin)

    assert tenant.call("POST", f"{hidden}/files", data=parquet(rows(1)))["snapshot-id"] == 1


@pytest.mark.parametrize("route", ["commits", "files", "events"])
def test_a_refusal_does_not_describe_a_hidden_table(tenant: Tenant, table: NativeTable, route: str) -> None:
    misfiled = table.upload(1) | {"partition": [7]}
    body: dict[str, Any] = {
        "commits": {"json": {"table-uuid": table.uuid, "operation": "append", "add-files": [misfiled]}},
        "files": {"data": parquet(rows(1).rename_columns(["kind", "id"])), "params": {"table-uuid": table.uuid}},
        "events": {"json": [{"id": "text"}], "params": {"table-uuid": table.uuid}},
    }
    writer = tenant.narrowed(f"write:{NAMESPACE}")
    refused(400, writer, "POST", f"{TABLES}/{table.name}/{route}", **body[route])
    hide(table)

    refused(404, writer, "POST", f"{TABLES}/{table.name}/{route}", **body[route])


def test_a_dropped_tables_rows_are_only_for_writers_of_its_last_name(tenant: Tenant, table: NativeTable) -> None:
    table.append(1)
    hidden = hide(table)
    tenant.call("DELETE", hidden)
    pin = {"dropped": True, "table-uuid": table.uuid}

    refused(404, tenant.narrowed(f"write:{NAMESPACE}"), "POST", f"{TABLES}/{table.name}/pins", json=pin)
    refused(403, tenant.narrowed("read:payroll"), "POST", f"{hidden}/pins", json=pin)
    assert tenant.narrowed("write:payroll").call("POST", f"{hidden}/pins", json=pin)["snapshot-id"] == 1


def test_a_dropped_table_keeps_the_grants_of_its_last_name(tenant: Tenant) -> None:
    writer = tenant.narrowed(f"write:{NAMESPACE}")
    creation: dict[str, Any] = {"json": {"name": "t", "schema": SCHEMA}, "headers": {"Idempotency-Key": "k"}}
    made = writer.call("POST", TABLES, **creation)["metadata"]["table-uuid"]
    tenant.call("DELETE", f"{TABLES}/t")

    assert writer.call("POST", TABLES, **creation)["metadata"]["table-uuid"] == made
    assert writer.call("GET", f"tables/{made}/credentials")["storage-credentials"]
    refused(404, tenant.narrowed("write:other"), "GET", f"tables/{made}/credentials")


def test_no_grant_names_both_a_table_and_a_namespace(tenant: Tenant, table: NativeTable) -> None:
    tenant.call("POST", "namespaces", json={"namespace": [NAMESPACE, "billing"]})
    tenant.narrowed(f"read:{table.identifier}", f"read:{NAMESPACE}.billing")
    source, destination = ({"namespace": [NAMESPACE], "name": name} for name in (table.name, "billing"))

    refused(400, tenant, "POST", "namespaces", json={"namespace": [NAMESPACE, table.name]})
    refused(400, tenant, "POST", TABLES, json={"name": "billing", "schema": SCHEMA})
    refused(400, tenant, "POST", "tables/rename", json={"source": source, "destination": destination})

    tenant.call("POST", "namespaces", json={"namespace": [NAMESPACE, "both"]})
    tenant.call("POST", TABLES, json={"name": "both", "schema": SCHEMA})
    with pytest.raises(AssertionError, match="both a namespace and a table"):
        tenant.narrowed(f"read:{NAMESPACE}.both")


def test_a_grant_in_a_namespace_lists_no_table_of_that_name(tenant: Tenant, table: NativeTable) -> None:
    tenant.call("POST", "namespaces", json={"namespace": [NAMESPACE, "pay"]})
    tenant.call("POST", TABLES, json={"name": "pay", "schema": SCHEMA})
    below = f"read:{NAMESPACE}.pay.rates"
    analyst = tenant.narrowed(below)

    assert analyst.call("GET", TABLES)["identifiers"] == []
    assert analyst.call("GET", "namespaces", params={"parent": NAMESPACE})["namespaces"] == [[NAMESPACE, "pay"]]
    listed = tenant.narrowed(below, f"read:{table.identifier}").call("GET", TABLES)["identifiers"]
    assert [each["name"] for each in listed] == [table.name]


def test_a_credential_that_only_appends_runs_no_sql(tenant: Tenant) -> None:
    refused(403, tenant.narrowed(f"append:{NAMESPACE}"), "POST", "queries", json={"sql": "SELECT 1"})


def test_a_narrowed_credential_sees_only_its_own_queries(tenant: Tenant) -> None:
    analyst = tenant.narrowed(f"read:{NAMESPACE}")
    sent = [
        sender.call("POST", "queries", json={"sql": "SELECT 1"}, headers={"Idempotency-Key": str(key)})["query-id"]
        for key, sender in enumerate([tenant, analyst, tenant, analyst, tenant])
    ]

    listed = analyst.call("GET", "queries", params={"pageSize": 2})["queries"]
    assert {query["query-id"] for query in listed} == {sent[1], sent[3]}
    refused(404, analyst, "GET", f"queries/{sent[0]}")
    refused(404, analyst, "DELETE", f"queries/{sent[0]}")
    refused(403, analyst, "POST", "queries", json={"sql": "SELECT 1"}, headers={"Idempotency-Key": "0"})
    refused(403, tenant, "POST", "queries", json={"sql": "SELECT 1"}, headers={"Idempotency-Key": "1"})


@pytest.mark.parametrize("grant", ["read:other", f"read:{NAMESPACE}"])
def test_a_pin_does_not_pass_to_a_namesake(tenant: Tenant, table: NativeTable, grant: str) -> None:
    reader = tenant.narrowed(f"read:{NAMESPACE}", name="reader")
    pin = reader.call("POST", f"{TABLES}/{table.name}/pins", json={})["pin-id"]
    hide(table)
    assert reader.call("POST", f"pins/{pin}/renew", json={})["storage-credentials"]
    tenant.call("DELETE", "credentials/reader")
    namesake = tenant.narrowed(grant, name="reader")

    refused(403, namesake, "POST", f"pins/{pin}/renew", json={})
    refused(403, namesake, "GET", f"pins/{pin}/files")


def test_nor_does_a_writers_reservation(tenant: Tenant, table: NativeTable) -> None:
    writer = tenant.through(tenant.call("POST", "credentials", json={"credential": "job", "role": "write"}))
    pin = writer.call("POST", f"{TABLES}/{table.name}/pins", json={"reserve": True})["pin-id"]
    tenant.call("DELETE", "credentials/job")
    namesake = tenant.through(tenant.call("POST", "credentials", json={"credential": "job", "role": "read"}))

    refused(403, namesake, "POST", f"pins/{pin}/renew", json={})
    refused(403, namesake, "DELETE", f"pins/{pin}")


def test_pins_and_queries_outlast_a_rotation_but_no_query_passes_to_a_namesake(
    tenant: Tenant, table: NativeTable
) -> None:
    reader = tenant.narrowed(f"read:{NAMESPACE}", name="reader")
    pin = reader.call("POST", f"{TABLES}/{table.name}/pins", json={})["pin-id"]
    query = reader.call("POST", "queries", json={"sql": "SELECT 1"})["query-id"]
    rotated = tenant.through(tenant.call("POST", "credentials/reader/rotate", json={"overlap-seconds": 0}))
    assert rotated.call("POST", f"pins/{pin}/renew", json={})["pin-id"] == pin
    assert rotated.call("GET", f"queries/{query}")["query-id"] == query

    tenant.call("DELETE", "credentials/reader")

    refused(404, tenant.narrowed(f"read:{NAMESPACE}", name="reader"), "GET", f"queries/{query}")


@pytest.mark.parametrize("grant", ["read:app,read:hr", "read:app, write:hr", "read: app", "read:app ", 'read:"a.b"'])
def test_a_misspelled_grant_is_not_taken_for_a_name(tenant: Tenant, grant: str) -> None:
    refused(400, tenant, "POST", "credentials", json={"credential": "c", "role": "write", "grants": [grant]})
    tenant.narrowed("read:app.sales, by region", 'read:disks 5"')


def test_a_listing_by_grants_on_tables_shows_a_renamed_one_once(tenant: Tenant) -> None:
    for name in ["b", "c", "hidden", "y"]:
        tenant.call("POST", TABLES, json={"name": name, "schema": SCHEMA})
    reader = tenant.narrowed(*(f"read:{NAMESPACE}.{name}" for name in "abcyz"))
    first = reader.call("GET", TABLES, params={"pageSize": 1})
    for names in [("b", "z"), ("y", "a"), ("hidden", "secret")]:
        source, destination = ({"namespace": [NAMESPACE], "name": name} for name in names)
        tenant.call("POST", "tables/rename", json={"source": source, "destination": destination})

    rest = reader.call("GET", TABLES, params={"pageToken": first["next-page-token"]})

    assert [each["name"] for each in first["identifiers"] + rest["identifiers"]] == ["b", "c", "y"]


def test_and_is_in_the_order_of_any_other(tenant: Tenant) -> None:
    names = ["\uff21", "\U0001f600"]
    for name in names:
        tenant.call("POST", TABLES, json={"name": name, "schema": SCHEMA})
    reader = tenant.narrowed(*(f"read:{NAMESPACE}.{name}" for name in names))

    for params in [{}, {"name-prefix": names[0]}, {"name-prefix": names[1]}]:
        assert reader.call("GET", TABLES, params=params) == tenant.call("GET", TABLES, params=params)


@pytest.mark.parametrize(
    ("sql", "name"),
    [
        ("INSERT INTO {} VALUES (1, 'odd')", "seen"),
        ("UPDATE {} SET id = 2", "seen"),
        ("DELETE FROM {}", "seen"),
        ("DROP TABLE IF EXISTS {}", "hidden"),
        ("DROP TABLE IF EXISTS {}", "absent"),
        ("DROP TABLE IF EXISTS {}", "namesake"),
        ("ALTER TABLE IF EXISTS {} RENAME TO renamed", "hidden"),
        ("ALTER TABLE IF EXISTS {} ADD COLUMN more INT", "absent"),
        ("ALTER VIEW IF EXISTS {} RENAME TO renamed", "absent"),
        ("DROP SCHEMA IF EXISTS {}", "absent"),
    ],
)
def test_a_refused_statement_names_the_grant_that_it_needs(tenant: Tenant, sql: str, name: str) -> None:
    for each in ["seen", "hidden", "namesake"]:
        tenant.call("POST", TABLES, json={"name": each, "schema": SCHEMA})
    reader = tenant.narrowed(f"read:{NAMESPACE}.seen", f"read:{NAMESPACE}.namesake.rates", "write:other")

    query = reader.call("POST", "queries", json={"sql": sql.format(f"{NAMESPACE}.{name}")})
    while query["state"] in ("queued", "running"):
        query = reader.call("GET", f"queries/{query['query-id']}", params={"wait-ms": 5000})

    assert f"needs the grant write:{NAMESPACE}.{name}" in str(query)


def test_a_grant_on_a_table_shows_no_properties_of_its_namespace(tenant: Tenant) -> None:
    tenant.call("POST", "namespaces", json={"namespace": ["hr"], "properties": {"comment": "layoffs"}})

    assert tenant.narrowed("read:hr").call("GET", "namespaces/hr")["properties"] == {"comment": "layoffs"}
    assert tenant.narrowed("read:hr.rooms").call("GET", "namespaces/hr")["properties"] == {}
