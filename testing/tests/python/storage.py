"""Stock S3 clients, set up from the credentials that the catalog vends."""

from dataclasses import dataclass, replace
from typing import Any

import boto3
import botocore.config
import pyarrow.fs
import s3fs

BUCKET = "tallyhouse"


@dataclass(frozen=True)
class Storage:
    location: str
    endpoint: str
    region: str
    key_id: str
    secret: str
    token: str

    @staticmethod
    def vended(location: str, config: dict[str, str]) -> "Storage":
        names = ["endpoint", "region", "access-key-id", "secret-access-key", "session-token"]
        return Storage(location, *(config[f"s3.{name}"] for name in names))

    def through(self, endpoint: str) -> "Storage":
        return replace(self, endpoint=endpoint)

    def path(self, relative: str) -> str:
        """As file systems name it, with the bucket first."""
        return f"{self.location.removeprefix('s3://')}/{relative}"

    def key(self, relative: str) -> str:
        return self.path(relative).removeprefix(f"{BUCKET}/")

    def boto3(self, attempts: int = 5) -> Any:
        return boto3.client(
            "s3",
            endpoint_url=self.endpoint,
            region_name=self.region,
            aws_access_key_id=self.key_id,
            aws_secret_access_key=self.secret,
            aws_session_token=self.token,
            config=botocore.config.Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": attempts}),
        )

    def pyarrow(self) -> Any:
        return pyarrow.fs.S3FileSystem(
            endpoint_override=self.endpoint,
            region=self.region,
            access_key=self.key_id,
            secret_key=self.secret,
            session_token=self.token,
        )

    def s3fs(self) -> Any:
        return s3fs.S3FileSystem(
            endpoint_url=self.endpoint,
            client_kwargs={"region_name": self.region},
            key=self.key_id,
            secret=self.secret,
            token=self.token,
            skip_instance_cache=True,
        )
