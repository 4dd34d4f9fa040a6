"""Credentials reach one table, and a refusal tells nothing of what lies elsewhere."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import pytest
from botocore.exceptions import ClientError

from cluster import Cluster
from storage import BUCKET, Storage
from tenants import NativeTable, Tenant


def refusal(call: Callable[..., Any], **arguments: Any) -> tuple[int, dict[str, str]]:
    with pytest.raises(ClientError) as refused:
        call(Bucket=BUCKET, **arguments)
    return refused.value.response["ResponseMetadata"]["HTTPStatusCode"], refused.value.response["Error"]


def every_refusal(client: Any, key: str, upload_id: str) -> list[tuple[int, dict[str, str]]]:
    upload = {"Key": key, "UploadId": upload_id}
    return [
        refusal(client.get_object, Key=key),
        refusal(client.head_object, Key=key),
        refusal(client.put_object, Key=key, Body=b"planted"),
        refusal(client.delete_object, Key=key),
        refusal(client.list_objects_v2, Prefix=key),
        refusal(client.create_multipart_upload, Key=key),
        refusal(client.upload_part, PartNumber=1, Body=b"planted", **upload),
        refusal(client.complete_multipart_upload, **upload),
        refusal(client.abort_multipart_upload, **upload),
    ]


def test_a_tenant_reaches_nothing_of_anothers(cluster: Cluster, storage: Storage) -> None:
    owner, present = storage.boto3(), storage.key("data/secret")
    owner.put_object(Bucket=BUCKET, Key=present, Body=b"secret")
    upload_id = owner.create_multipart_upload(Bucket=BUCKET, Key=present)["UploadId"]
    outsider = Tenant(cluster).create_table().storage
    client = outsider.boto3()

    refusals = every_refusal(client, present, upload_id)

    assert {status for status, _ in refusals} == {403}
    assert every_refusal(client, storage.key("data/absent"), upload_id) == refusals
    assert refusal(client.list_objects_v2)[0] == 403
    assert refusal(client.get_object, Key=outsider.key(f"../{present}"))[0] == 400
    assert refusal(client.copy_object, Key=outsider.key("copy"), CopySource=f"{BUCKET}/{present}")[0] == 501
    assert refusal(replace(outsider, token=storage.token).boto3().get_object, Key=present)[0] == 403
    assert client.list_objects_v2(Bucket=BUCKET, Prefix=outsider.key(""), StartAfter=storage.key(""))["KeyCount"] == 0
    assert [one["Key"] for one in owner.list_objects_v2(Bucket=BUCKET, Prefix=storage.key(""))["Contents"]] == [present]


def test_a_pins_credentials_only_read(table: NativeTable) -> None:
    table.append(1)
    pin = table.call("POST", "pins", json={"lease-seconds": 60})
    client = Storage.vended(table.storage.location, pin["storage-credentials"][0]["config"]).boto3()
    committed = table.file_paths()[0].removeprefix(f"s3://{BUCKET}/")

    assert client.get_object(Bucket=BUCKET, Key=committed)["Body"].read(4) == b"PAR1"
    assert refusal(client.put_object, Key=table.storage.key("data/new"), Body=b"")[0] == 403
