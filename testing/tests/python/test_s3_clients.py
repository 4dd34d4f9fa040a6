"""Each stock S3 client works against the store, with its own habits."""

import io
import random

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from botocore.exceptions import ClientError

from cluster import Cluster
from storage import BUCKET, Storage
from tenants import rows

ODD_PATH = "data/city=São Paulo/a+b&c%20d.bin"
SEVERAL_PARTS = random.Random(1).randbytes(21 << 20)


def test_boto3_reads_through_every_node_what_it_put(cluster: Cluster, storage: Storage) -> None:
    where = {"Bucket": BUCKET, "Key": storage.key(ODD_PATH)}
    tag = storage.boto3().put_object(Body=b"0123456789", **where)["ETag"]

    for node in cluster.nodes:
        client = storage.through(node.s3_url).boto3()
        assert client.get_object(IfMatch=tag, **where)["Body"].read() == b"0123456789"
        assert client.get_object(Range="bytes=-3", **where)["Body"].read() == b"789"
        assert client.head_object(**where)["ContentLength"] == 10


def test_boto3_transfers_parts_in_parallel(storage: Storage) -> None:
    client, received = storage.boto3(), io.BytesIO()

    client.upload_fileobj(io.BytesIO(SEVERAL_PARTS), BUCKET, storage.key("large"))
    client.download_fileobj(BUCKET, storage.key("large"), received)

    assert received.getvalue() == SEVERAL_PARTS


def test_boto3_lists_in_pages(storage: Storage) -> None:
    client = storage.boto3()
    keys = [storage.key(path) for path in ["a", "b", ODD_PATH, "data/e", "f"]]
    for key in keys:
        client.put_object(Bucket=BUCKET, Key=key, Body=b"")

    pages = client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=storage.key(""), MaxKeys=2)

    assert list(pages.search("Contents[].Key")) == keys


def test_boto3_can_neither_overwrite_nor_delete(storage: Storage) -> None:
    client, where = storage.boto3(), {"Bucket": BUCKET, "Key": storage.key("a")}
    client.put_object(Body=b"first", **where)

    client.delete_object(**where)
    client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": where["Key"]}]})
    with pytest.raises(ClientError, match="ObjectAlreadyExists") as refusal:
        client.put_object(Body=b"other", **where)

    assert refusal.value.response["ResponseMetadata"]["RetryAttempts"] == 0
    assert client.get_object(**where)["Body"].read() == b"first"


def test_s3fs_writes_lists_seeks_and_removes(storage: Storage) -> None:
    files = storage.s3fs()
    files.makedirs(storage.path("data"), exist_ok=True)
    files.pipe(storage.path(ODD_PATH), b"small")
    with files.open(storage.path("data/large"), "wb", block_size=5 << 20) as large:
        large.write(SEVERAL_PARTS)

    assert files.cat(storage.path(ODD_PATH)) == b"small"
    assert files.find(storage.path("")) == [storage.path(ODD_PATH), storage.path("data/large")]
    assert files.isdir(storage.path("data"))
    assert not files.exists(storage.path("absent"))
    files.rm(storage.path("data"), recursive=True)
    with files.open(storage.path("data/large")) as large:
        large.seek(20 << 20)
        assert large.read() == SEVERAL_PARTS[20 << 20 :]


@pytest.mark.parametrize("size", [0, 100, len(SEVERAL_PARTS)])
def test_pyarrow_streams_a_file(storage: Storage, size: int) -> None:
    files = storage.pyarrow()
    with files.open_output_stream(storage.path(ODD_PATH)) as output:
        output.write(SEVERAL_PARTS[:size])

    files.delete_file(storage.path(ODD_PATH))

    assert files.open_input_file(storage.path(ODD_PATH)).read() == SEVERAL_PARTS[:size]


def test_pyarrow_writes_and_discovers_a_partitioned_dataset(storage: Storage) -> None:
    files = storage.pyarrow()
    written = rows(*range(1000))

    pq.write_to_dataset(written, storage.path("data"), partition_cols=["kind"], filesystem=files)

    found = ds.dataset(storage.path("data"), filesystem=files, partitioning="hive").to_table()
    assert found.sort_by("id").to_pylist() == written.to_pylist()
    assert files.get_file_info(storage.path("")).type == pyarrow.fs.FileType.Directory
    assert files.get_file_info(storage.path("absent")).type == pyarrow.fs.FileType.NotFound


def test_pyarrow_is_told_why_it_cannot_overwrite(storage: Storage) -> None:
    files = storage.pyarrow()
    pq.write_table(rows(1), storage.path("a"), filesystem=files)

    with pytest.raises(OSError, match="written once"):
        pq.write_table(rows(2), storage.path("a"), filesystem=files)

    assert pq.read_table(storage.path("a"), filesystem=files)["id"] == pa.chunked_array([[1]])
