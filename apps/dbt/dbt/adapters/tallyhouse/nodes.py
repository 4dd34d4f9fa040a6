"""Requests to a cluster, which go on to the next node when one does not answer."""

import math
import secrets
import time
import uuid
from http import HTTPStatus
from typing import Any

import requests

PATIENCE_SECONDS = 120
PAUSE_SECONDS = 0.5
REPLY_SECONDS = 30

# dbt connects anew for each model, which must not wait for a silent node again.
_last_failures: dict[str, float] = {}


class TallyhouseError(Exception):
    pass


class Nodes:
    def __init__(self, urls: list[str], tenant: str, client_id: str, client_secret: str, ca_file: str | None) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        self._tenant = tenant
        self._sign_in = {"grant_type": "client_credentials", "client_id": client_id, "client_secret": client_secret}
        self._verify: str | bool = ca_file or True
        self._http = requests.Session()
        self._token = ""

    def call(self, method: str, route: str, params: dict[str, Any] | None = None, body: Any = None) -> Any:
        """Every attempt has the same request key, so the cluster acts on it once."""
        key = _request_key()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            node = min(self._urls, key=lambda url: _last_failures.get(url, -math.inf))
            try:
                reply = self._attempt(node, method, f"/v1/{self._tenant}/{route}", key, params=params, json=body)
                if reply.ok:
                    return reply.json()
                problem = f"{reply.status_code} {reply.text}"
                if reply.status_code < 500 and reply.status_code != HTTPStatus.TOO_MANY_REQUESTS:
                    raise TallyhouseError(problem)
            except requests.RequestException as unanswered:
                problem = str(unanswered)
            if time.monotonic() > deadline:
                raise TallyhouseError(f"no node has answered, and a statement that was sent may still run: {problem}")
            _last_failures[node] = time.monotonic()
            time.sleep(PAUSE_SECONDS)

    def close(self) -> None:
        self._http.close()

    def _attempt(self, node: str, method: str, path: str, key: str, **options: Any) -> requests.Response:
        def send() -> requests.Response:
            headers = {"Authorization": f"Bearer {self._token}", "Idempotency-Key": key}
            return self._send(method, node + path, headers=headers, **options)

        if self._token and (reply := send()).status_code != HTTPStatus.UNAUTHORIZED:
            return reply
        granted = self._send("POST", node + "/v1/oauth/tokens", data=self._sign_in)
        if not granted.ok:
            return granted
        self._token = granted.json()["access_token"]
        return send()

    def _send(self, method: str, url: str, **options: Any) -> requests.Response:
        return self._http.request(method, url, timeout=REPLY_SECONDS, verify=self._verify, **options)


def _request_key() -> str:
    """A UUIDv7. Its date lets a cluster that was just restored tell a new statement from a resend."""
    milliseconds = time.time_ns() // 1_000_000
    return str(uuid.UUID(int=milliseconds << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62)))
