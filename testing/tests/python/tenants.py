"""A tenant and its tables, reached through the HTTP routes alone."""

import copy
import io
import uuid
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import requests
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.table import Table

from cluster import Cluster
from storage import Storage

NAMESPACE = "analytics"
SCHEMA = {
    "type": "struct",
    "schema-id": 0,
    "fields": [
        {"id": 1, "name": "id", "type": "long", "required": False},
        {"id": 2, "name": "kind", "type": "string", "required": False},
    ],
}
ARROW_SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"}),
        pa.field("kind", pa.string(), metadata={"PARQUET:field_id": "2"}),
    ]
)


def rows(*ids: int) -> Any:
    return pa.table({"id": ids, "kind": ["odd" if one % 2 else "even" for one in ids]}, schema=ARROW_SCHEMA)


def ids_in(table: Table, **scan: Any) -> list[int]:
    return sorted(table.scan(**scan).to_arrow()["id"].to_pylist())


def parquet(table: Any, **options: Any) -> bytes:
    file = io.BytesIO()
    pq.write_table(table, file, **options)
    return file.getvalue()


def stored(table: Table) -> list[bytes]:
    return [table.io.new_input(task.file.file_path).open().read() for task in table.refresh().scan().plan_files()]


def _call(method: str, url: str, token: str | None, **options: Any) -> Any:
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    headers |= options.pop("headers", {})
    reply = requests.request(method, url, headers=headers, timeout=60, **options)
    assert reply.ok, f"{method} {url}: {reply.status_code} {reply.text}"
    return reply.json() if reply.content else None


class Tenant:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.name = f"tenant-{uuid.uuid4().hex[:8]}"
        self.url = cluster.nodes[0].url
        created = _call("POST", f"{self.url}/admin/v1/tenants", cluster.admin_token, json={"name": self.name})
        self._sign_in(created)
        self.call("POST", "namespaces", json={"namespace": [NAMESPACE]})

    def call(self, method: str, route: str, **options: Any) -> Any:
        return _call(method, f"{self.url}/v1/{self.name}/{route}", self.token, **options)

    def narrowed(self, *grants: str, name: str | None = None) -> "Tenant":
        """The same tenant, through a new credential of the role write with these grants."""
        request = {"credential": name or uuid.uuid4().hex, "role": "write", "grants": grants}
        return self.through(self.call("POST", "credentials", json=request))

    def through(self, issued: dict[str, str]) -> "Tenant":
        other = copy.copy(self)
        other._sign_in(issued)
        return other

    def _sign_in(self, created: dict[str, str]) -> None:
        self.client_id, self.client_secret = created["client-id"], created["client-secret"]
        form = {"grant_type": "client_credentials", "client_id": self.client_id, "client_secret": self.client_secret}
        self.token = _call("POST", f"{self.url}/v1/oauth/tokens", None, data=form)["access_token"]

    def create_table(self) -> "NativeTable":
        name = f"events_{uuid.uuid4().hex[:8]}"
        # Compaction would add snapshots of its own to those that a test counts.
        request = {"name": name, "schema": SCHEMA, "properties": {"compaction.enabled": "false"}}
        created = self.call("POST", f"namespaces/{NAMESPACE}/tables", json=request)
        # Without these two, an engine would turn to the real AWS.
        assert created["config"]["s3.endpoint"] in [node.s3_url for node in self.cluster.nodes]
        assert created["config"]["s3.region"]
        return NativeTable(self, name)

    def pyiceberg(self, **options: str) -> Catalog:
        """Stock PyIceberg, given only a URL, a client id and a secret, and on another node than the native calls."""
        return load_catalog(
            self.name, uri=self.cluster.nodes[1].url, credential=f"{self.client_id}:{self.client_secret}", **options
        )


class NativeTable:
    def __init__(self, tenant: Tenant, name: str) -> None:
        self.tenant = tenant
        self.name = name
        self.identifier = f"{NAMESPACE}.{name}"
        head = self.call("GET", "head")
        self.uuid: str = head["table-uuid"]
        self.storage = Storage.vended(
            head["location"], self.call("GET", "credentials")["storage-credentials"][0]["config"]
        )

    def call(self, method: str, route: str, **options: Any) -> Any:
        return self.tenant.call(method, f"namespaces/{NAMESPACE}/tables/{self.name}/{route}", **options)

    def load(self) -> Table:
        return self.tenant.pyiceberg().load_table(self.identifier)

    def upload(self, *ids: int) -> dict[str, Any]:
        path = self.storage.path(f"data/{uuid.uuid4()}.parquet")
        files = self.storage.pyarrow()
        pq.write_table(rows(*ids), path, filesystem=files)
        return {
            "content": "data",
            "file-path": f"s3://{path}",
            "file-format": "parquet",
            "spec-id": 0,
            "partition": [],
            "record-count": len(ids),
            "file-size-in-bytes": files.get_file_info(path).size,
        }

    def commit(self, operation: str, fields: dict[str, Any]) -> int:
        reply = self.call("POST", "commits", json={"table-uuid": self.uuid, "operation": operation, **fields})
        return int(reply["snapshot-id"])

    def append(self, *ids: int) -> int:
        return self.commit("append", {"add-files": [self.upload(*ids)]})

    def file_paths(self) -> list[str]:
        return [file["file-path"] for file in self.call("GET", "files")["data-files"]]

    def ids(self) -> list[int]:
        """As a native reader finds them: the catalog's file list, then each file."""
        files = self.storage.pyarrow()
        return sorted(
            one
            for path in self.file_paths()
            for one in pq.ParquetFile(path.removeprefix("s3://"), filesystem=files).read(["id"])["id"].to_pylist()
        )
