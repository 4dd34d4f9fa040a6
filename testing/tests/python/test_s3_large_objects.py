"""Nodes with a small heap carry objects that are many times its size. Needs Linux and 15 GB of disk."""

import io
import random
import re
import time
import zlib
from pathlib import Path

import pytest

from cluster import Cluster
from storage import BUCKET, Storage

pytestmark = [pytest.mark.long, pytest.mark.parametrize("cluster", ["-Xms256m -Xmx256m"], indirect=True)]

MAX_RESIDENT_BYTES = 1_000_000_000
# An odd length, so that pieces which arrive out of order differ from those expected.
PATTERN = random.Random(1).randbytes(1_000_003)


class Generated(io.RawIOBase):
    """A seekable file of any size that takes no memory."""

    def __init__(self, size: int) -> None:
        self.size = size
        self.position = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self.position = offset + (0, self.position, self.size)[whence]
        return self.position

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        start = self.position % len(PATTERN)
        piece = PATTERN[start : start + min(len(buffer), self.size - self.position)]
        buffer[: len(piece)] = piece
        self.position += len(piece)
        return len(piece)


def length_and_crc32(stream: io.IOBase) -> tuple[int, int]:
    length = crc32 = 0
    while piece := stream.read(1 << 20):
        length, crc32 = length + len(piece), zlib.crc32(piece, crc32)
    return length, crc32


def peak_resident_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


@pytest.mark.parametrize(("how", "size"), [("multipart", 1_200_000_000), ("put", 2_200_000_000)])
def test_streams_in_bounded_memory(cluster: Cluster, storage: Storage, how: str, size: int) -> None:
    client, where = storage.boto3(), {"Bucket": BUCKET, "Key": storage.key("data/large")}
    began = time.monotonic()
    if how == "put":
        client.put_object(Body=io.BufferedReader(Generated(size)), **where)
    else:
        client.upload_fileobj(io.BufferedReader(Generated(size)), **where)
    uploaded = time.monotonic()
    reader = storage.through(cluster.nodes[2].s3_url).boto3()
    received = length_and_crc32(reader.get_object(**where)["Body"])
    downloaded = time.monotonic()

    peaks = [peak_resident_bytes(node.pid) for node in cluster.nodes]
    print(f"{how}: up {uploaded - began:.1f} s, down {downloaded - uploaded:.1f} s, peak resident bytes {peaks}")
    assert received == length_and_crc32(Generated(size))
    assert max(peaks) < MAX_RESIDENT_BYTES
    tail = Generated(size)
    tail.seek(-100, io.SEEK_END)
    assert reader.get_object(Range="bytes=-100", **where)["Body"].read() == tail.readall()
