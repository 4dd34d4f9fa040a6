"""A profile's fields, and the sessions that dbt's threads use."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import ClassVar

from dbt.adapters.contracts.connection import AdapterResponse, Connection, ConnectionState, Credentials
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError

from .nodes import Nodes, TallyhouseError
from .session import Cursor, Session


@dataclass
class TallyhouseCredentials(Credentials):
    urls: list[str]
    client_id: str
    client_secret: str
    ca_file: str | None = None

    _ALIASES: ClassVar[dict[str, str]] = {"tenant": "database"}

    @property
    def type(self) -> str:
        return "tallyhouse"

    @property
    def unique_field(self) -> str:
        return self.client_id

    def _connection_keys(self) -> tuple[str, ...]:
        return ("urls", "database", "schema", "client_id", "ca_file")


class TallyhouseConnections(SQLConnectionManager):
    TYPE = "tallyhouse"

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        if connection.state != ConnectionState.OPEN:
            profile = connection.credentials
            nodes = Nodes(profile.urls, profile.database, profile.client_id, profile.client_secret, profile.ca_file)
            connection.handle = Session(nodes)
            connection.state = ConnectionState.OPEN
        return connection

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except TallyhouseError as refusal:
            # A transaction that cannot be ended expires, and commits nothing either way.
            with suppress(TallyhouseError):
                self.get_thread_connection().handle.rollback()
            raise DbtDatabaseError(str(refusal)) from refusal

    def cancel(self, connection: Connection) -> None:
        # A write that has begun to commit refuses.
        with suppress(TallyhouseError):
            connection.handle.cancel()

    def add_begin_query(self) -> None:
        """dbt would put DDL and hooks in one transaction. The macros begin their own, around changes of rows alone."""

    @classmethod
    def get_response(cls, cursor: Cursor) -> AdapterResponse:
        message = f"OK {cursor.rowcount}"
        return AdapterResponse(_message=message, rows_affected=cursor.rowcount, query_id=cursor.query_id)

    @classmethod
    def data_type_code_to_name(cls, type_code: int | str) -> str:
        return str(type_code)
