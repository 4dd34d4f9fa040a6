"""An upload outlives the node that began it."""

import os
import random
import signal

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
