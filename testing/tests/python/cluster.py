"""A cluster of real node processes, started as a user would start it."""

import json
import os
import random
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

LAUNCHER = Path(__file__).parents[3] / "tallyhouse"
PORTS_PER_CLUSTER = 100

_reservations: list[socket.socket] = []


@dataclass(frozen=True)
class Node:
    url: str
    s3_url: str
    pid: int
    postgres_url: str


class Cluster:
    def __init__(self, directory: Path, java_options: str | None) -> None:
        self.directory = directory
        self.environment = os.environ | ({"TALLYHOUSE_JAVA_OPTS": java_options} if java_options else {})
        self.first_port = free_ports()
        self.admin_token = ""
        self.nodes: list[Node] = []

    def up(self) -> None:
        """Starts the nodes that are down."""
        self._launch("up", "--port", str(self.first_port))
        described = json.loads((self.directory / "cluster.json").read_text())
        self.admin_token = described["admin-token"]
        self.nodes = [
            Node(node["url"], node["s3-url"], node["pid"], node["postgres-url"]) for node in described["nodes"]
        ]

    def down(self) -> None:
        self._launch("down")

    def back_up(self, place: Path) -> None:
        self._launch("backup", "--to", str(place))

    def _launch(self, command: str, *options: str) -> None:
        subprocess.run([LAUNCHER, command, "--dir", self.directory, *options], env=self.environment, check=True)


def free_ports() -> int:
    """The first of a run of unused ports, below those that the kernel gives to outgoing connections.

    This process listens on the last of them until it ends, which tells the tests beside it that the run is taken.
    """
    candidates = range(20_000, 32_000, PORTS_PER_CLUSTER)
    for first in random.sample(candidates, len(candidates)):
        *usable, last = range(first, first + PORTS_PER_CLUSTER)
        try:
            _reservations.append(socket.create_server(("127.0.0.1", last)))
            for port in usable:
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return first
    raise RuntimeError("no run of free ports")
