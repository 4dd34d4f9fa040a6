"""The part of Python's database API that dbt uses, on the HTTP routes for queries."""

import re
import threading
from collections.abc import Callable, Iterator, Sequence
from datetime import date
from decimal import Decimal
from itertools import islice
from typing import Any

from dateutil.parser import isoparse

from .nodes import Nodes, TallyhouseError

OUTCOME_UNKNOWN = 500
WAIT = {"wait-ms": 10_000}
TOKEN = re.compile(
    r"""--[^\n]* | /\* | [eE]'(?:\\.|''|[^'\\])*' | '[^']*' | "[^"]*" | (\$\w*\$).*?\1 | \w[\w$]* | \S""",
    re.DOTALL | re.VERBOSE,
)
COMMENT_MARK = re.compile(r"/\*|\*/")
PARSERS: dict[str, Callable[[Any], Any]] = {
    "decimal": Decimal,
    "float": float,
    "double": float,
    "date": date.fromisoformat,
    "timestamp": isoparse,
    "timestamptz": isoparse,
}


class NothingChangedError(TallyhouseError):
    pass


class Session:
    """It keeps the settings and the transaction itself, so any node can take its next statement."""

    def __init__(self, nodes: Nodes) -> None:
        self.nodes = nodes
        self._fields = {"namespace": "", "time-zone": "UTC", "transaction": ""}
        self._latest_query = ""
        self._cancelled = False
        # A cancellation waits for whoever holds this.
        self.uninterrupted = threading.RLock()
        # Called if the next statement, or the transaction that it is part of, surely changes nothing.
        self.if_undone: Callable[[], None] | None = None

    @property
    def in_transaction(self) -> bool:
        return bool(self._fields["transaction"])

    def cursor(self) -> "Cursor":
        return Cursor(self)

    def run(self, verb: str, sql: str, parameters: Sequence[Any] | None) -> dict[str, Any]:
        """Returns the finished query, or nothing for a BEGIN."""
        if_undone, self.if_undone = self.if_undone, None
        try:
            query = self._run(verb, sql, parameters)
        except NothingChangedError:
            if if_undone:
                if_undone()
            raise
        if self.in_transaction:
            self.if_undone = if_undone
        elif if_undone and verb == "ROLLBACK":
            if_undone()
        return query

    def _run(self, verb: str, sql: str, parameters: Sequence[Any] | None) -> dict[str, Any]:
        if verb in ("BEGIN", "START"):
            if any(token[0].upper() == "ONLY" for token in _tokens(sql)):
                raise TallyhouseError("this adapter cannot make a transaction READ ONLY")
            self._fields["transaction"] = self._fields["transaction"] or "new"
            return {}
        body: dict[str, Any] = {"sql": sql, **self._fields}
        if verb in ("COMMIT", "ROLLBACK"):
            # dbt sends a COMMIT before some hooks, whether or not a transaction is open.
            if not self.in_transaction:
                return {}
            self._fields["transaction"] = ""
        if parameters:
            body["parameters"] = [None if value is None else str(value) for value in parameters]
        query = self._finished(self._submit(verb, body))
        self._fields["transaction"] = query["result"].get("transaction", "")
        if verb in ("SET", "RESET", "USE"):
            [[self._fields["namespace"], self._fields["time-zone"]]] = next(self.pages(query))["rows"]
        return query

    def pages(self, query: dict[str, Any]) -> Iterator[Any]:
        token = None
        while True:
            page = self.nodes.call("GET", f"queries/{query['query-id']}/rows", {"pageToken": token})
            yield page
            if not (token := page.get("next-page-token")):
                return

    def rollback(self) -> None:
        self.run("ROLLBACK", "ROLLBACK", None)

    def cancel(self) -> None:
        with self.uninterrupted:
            self._cancelled = True
        if self._latest_query:
            self.nodes.call("DELETE", f"queries/{self._latest_query}")

    def close(self) -> None:
        self.nodes.close()

    def _submit(self, verb: str, body: dict[str, Any]) -> dict[str, Any]:
        """It does not wait for the statement, because cancelling needs the id that the reply brings."""
        with self.uninterrupted:
            if self._cancelled and verb != "ROLLBACK":
                raise NothingChangedError("the statement was cancelled")
            query: dict[str, Any] = self.nodes.call("POST", "queries", {"wait-ms": 0}, body)
            self._latest_query = query["query-id"]
            return query

    def _finished(self, query: dict[str, Any]) -> dict[str, Any]:
        while query["state"] in ("queued", "running"):
            query = self.nodes.call("GET", f"queries/{self._latest_query}", WAIT)
        if query["state"] != "finished":
            error = query.get("error", {})
            kind = TallyhouseError if error.get("code") == OUTCOME_UNKNOWN else NothingChangedError
            raise kind(error.get("message", "the statement was cancelled"))
        return query


class Cursor:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._rows: Iterator[list[Any]] = iter(())
        self.description: list[tuple[str, str]] | None = None
        self.query_id: str | None = None
        self.rowcount = 0

    def execute(self, script: str, parameters: Sequence[Any] | None = None) -> None:
        """The result is that of the script's last statement other than a COMMIT."""
        last: dict[str, Any] = {}
        for verb, sql in _statements(script):
            query = self._session.run(verb, sql, parameters)
            last = query if query and verb != "COMMIT" else last
        if not last:
            return
        self.query_id = last["query-id"]
        self.rowcount = last["result"].get("rows-changed", last["result"]["rows"])
        if "rows-changed" not in last["result"]:
            pages = list(self._session.pages(last))
            self.description = [(column["name"], column["type"]) for column in pages[0]["columns"]]
            types = [kind for _, kind in self.description]
            self._rows = (list(map(_value, types, row)) for page in pages for row in page["rows"])

    def fetchall(self) -> list[list[Any]]:
        return list(self._rows)

    def fetchmany(self, size: int) -> list[list[Any]]:
        return list(islice(self._rows, size))


def _value(kind: str, json: Any) -> Any:
    parse = PARSERS.get(kind.partition("(")[0])
    return parse(json) if parse and json is not None else json


def _statements(script: str) -> Iterator[tuple[str, str]]:
    """Each statement with its first word. A semicolon in a string, a quoted name or a comment ends none."""
    verb, start = "", 0
    for token in _tokens(script):
        if token[0] == ";":
            if verb:
                yield verb, script[start : token.start()]
            verb, start = "", token.end()
        elif not verb:
            verb = token[0].upper()
    if verb:
        yield verb, script[start:]


def _tokens(script: str) -> Iterator[re.Match[str]]:
    position = 0
    while token := TOKEN.search(script, position):
        position = token.end()
        if token[0] == "/*":
            position = _end_of_comment(script, position)
        elif not token[0].startswith("--"):
            yield token


def _end_of_comment(script: str, position: int) -> int:
    depth = 1
    for mark in COMMENT_MARK.finditer(script, position):
        depth += 1 if mark[0] == "/*" else -1
        if depth == 0:
            return mark.end()
    raise TallyhouseError("a comment is never closed")
