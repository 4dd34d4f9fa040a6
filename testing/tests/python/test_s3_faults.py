"""Uploads while a node dies."""

import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from botocore.exceptions import BotoCoreError, ClientError

from cluster import Cluster
from storage import BUCKET, Storage


def test_a_multipart_upload_outlives_the_node_that_began_it(cluster: Cluster, storage: Storage) -> None:
    first, second, third = (storage.through(node.s3_url).boto3() for node in cluster.nodes)
    contents = [random.Random(number).randbytes(6 << 20) for number in (1, 2)]
    where = {"Bucket": BUCKET, "Key": storage.key("data/large")}
    upload = {"UploadId": first.create_multipart_upload(**where)["UploadId"], **where}
    parts = [{"PartNumber": 1, "ETag": first.upload_part(PartNumber=1, Body=contents[0], **upload)["ETag"]}]

    os.kill(cluster.nodes[0].pid, signal.SIGKILL)
    try:
        parts.append({"PartNumber": 2, "ETag": second.upload_part(PartNumber=2, Body=contents[1], **upload)["ETag"]})
        tag = third.complete_multipart_upload(MultipartUpload={"Parts": parts}, **upload)["ETag"]
        assert second.get_object(**where)["Body"].read() == b"".join(contents)
    finally:
        cluster.up()

    assert first.complete_multipart_upload(MultipartUpload={"Parts": parts}, **upload)["ETag"] == tag
    assert first.get_object(**where)["Body"].read() == b"".join(contents)


def upload_in_one_part(clients: list[Any], where: dict[str, str], content: bytes) -> str:
    upload = {"UploadId": clients[0].create_multipart_upload(**where)["UploadId"], **where}
    parts = [{"PartNumber": 1, "ETag": clients[1].upload_part(PartNumber=1, Body=content, **upload)["ETag"]}]
    return str(clients[2].complete_multipart_upload(MultipartUpload={"Parts": parts}, **upload)["ETag"])


def test_racing_uploads_have_one_winner_that_survives_a_crash(cluster: Cluster, storage: Storage) -> None:
    """Two writers race for each key with different bytes, one by PUT and one by multipart, through random nodes."""
    key_count = 150
    clients = [storage.through(node.s3_url).boto3(attempts=1) for node in cluster.nodes]
    third_done = threading.Event()

    def where(key: int) -> dict[str, str]:
        return {"Bucket": BUCKET, "Key": storage.key(f"data/{key}")}

    def content(attempt: int) -> bytes:
        return random.Random(attempt).randbytes(2_000_000 if attempt // 2 % 10 == 0 else 5_000)

    def write(attempt: int) -> str | None:
        """The ETag, or None if refused. A call to a dead node is sent to others, as a client would."""
        if attempt >= 2 * key_count // 3:
            third_done.set()
        route = random.Random(attempt)
        for _ in range(100):
            try:
                if attempt % 2:
                    return upload_in_one_part(route.choices(clients, k=3), where(attempt // 2), content(attempt))
                return str(route.choice(clients).put_object(Body=content(attempt), **where(attempt // 2))["ETag"])
            except BotoCoreError:
                continue
            except ClientError as refusal:
                if refusal.response["Error"]["Code"] == "ObjectAlreadyExists":
                    return None
                if refusal.response["Error"]["Code"] != "SlowDown":
                    raise
        raise AssertionError("the upload never got an answer")

    try:
        with ThreadPoolExecutor(8) as writers:
            results = writers.map(write, range(2 * key_count))
            third_done.wait()
            os.kill(cluster.nodes[1].pid, signal.SIGKILL)
            tags = list(results)
    finally:
        cluster.up()

    readers = [storage.through(node.s3_url).boto3() for node in cluster.nodes]
    for key in range(key_count):
        [winner] = [attempt for attempt in (2 * key, 2 * key + 1) if tags[attempt]]
        for reader in readers:
            reply = reader.get_object(**where(key))
            assert (reply["ETag"], reply["Body"].read()) == (tags[winner], content(winner))
