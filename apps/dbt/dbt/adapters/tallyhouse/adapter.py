"""What dbt needs to know about Tallyhouse beyond the macros."""

import os
import threading
from dataclasses import dataclass, field
from decimal import Decimal
from functools import partial
from multiprocessing.context import SpawnContext
from pathlib import Path
from typing import Any, ClassVar

import agate
from dbt.adapters.base import BaseRelation, Column, available
from dbt.adapters.contracts.connection import AdapterResponse
from dbt.adapters.contracts.relation import ComponentName, Policy
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLAdapter
from dbt_common.clients.agate_helper import empty_table
from dbt_common.exceptions import DbtRuntimeError

from . import offsets
from .connections import TallyhouseConnections
from .landings import Landings

# A statement has at most 256 KiB with its parameters, and quoting can double a value.
SEED_BATCH_BYTES = 100_000
BYTES_AROUND_A_VALUE = 4


@dataclass(frozen=True, eq=False, repr=False)
class TallyhouseRelation(BaseRelation):
    """Names leave the tenant out, so that views still work when it is restored under another name."""

    include_policy: Policy = field(default_factory=lambda: Policy(database=False))
    require_alias: bool = False

    def stored(self, part: str) -> str:
        """The schema or identifier as the catalog has it, which is in lower case unless it is quoted."""
        name = self.path.get_part(ComponentName(part)) or ""
        return name if self.quote_policy.get_part(ComponentName(part)) else name.lower()


class TallyhouseColumn(Column):
    # To dbt and its packages a float has eight bytes, and to DuckDB four.
    TYPE_LABELS: ClassVar[dict[str, str]] = {**Column.TYPE_LABELS, "FLOAT": "DOUBLE"}


def _is_printed_double(number: Decimal) -> bool:
    """Programs print a double with as many digits as they are told to."""
    return Decimal(f"{float(number):.{len(number.normalize().as_tuple().digits)}g}") == number


class TallyhouseAdapter(SQLAdapter):
    ConnectionManager = TallyhouseConnections
    Relation = TallyhouseRelation
    Column = TallyhouseColumn

    def __init__(self, config: Any, mp_context: SpawnContext) -> None:
        super().__init__(config, mp_context)
        # The configuration of `dbt debug` has no project.
        self._landings = Landings(Path(getattr(config, "project_root", "")), getattr(config, "target_path", ""))
        self._hooks = threading.local()

    @available.parse(lambda *_, **__: ("", empty_table()))
    def execute(
        self, sql: str, auto_begin: bool = False, fetch: bool = False, limit: int | None = None
    ) -> tuple[AdapterResponse, agate.Table]:
        model = getattr(self._hooks, "model", None)
        if model and offsets.consumes(sql) and offsets.writes_to(sql, model):
            raise DbtRuntimeError(
                f"A hook cannot write to {model} with new_rows() or consumed(), since the model would then miss"
                " those rows. To replace rows, give the model a unique_key."
            )
        if any(getattr(self.config.args, option, None) for option in ("empty", "sample")):
            sql = offsets.consuming_nothing(sql)
        response, table = super().execute(sql, auto_begin, fetch, limit)
        return response, table

    @available.parse_none
    def note_hooks_of(self, model: str | None) -> None:
        """Says which consuming model's hooks this thread runs, if any."""
        self._hooks.model = model

    def release_connection(self) -> None:
        # A hook may have failed.
        self._hooks.model = None
        super().release_connection()

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        numbers = agate_table.columns[col_idx].values_without_nulls()
        if all(number == number.to_integral_value() for number in numbers):
            return "bigint"
        if all(_is_printed_double(number) for number in numbers if number.is_finite()):
            return "double"
        return f"decimal(38, {max(-number.as_tuple().exponent for number in numbers if number.is_finite())})"

    @classmethod
    def convert_integer_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "bigint"

    @classmethod
    def convert_datetime_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        has_offset = any(value and value.tzinfo for value in agate_table.columns[col_idx])
        return "timestamptz" if has_offset else "timestamp"

    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "merge", "delete+insert", "microbatch", "new_rows"]

    def expand_column_types(self, goal: BaseRelation, current: BaseRelation) -> None:
        """Text has no length to expand."""

    @available.parse_none
    def drop_leftovers(self, model: BaseRelation, mark: str) -> None:
        """Drops the relations whose names are the model's, followed by the mark."""
        for relation in self.list_relations(model.database, model.schema or ""):
            if f"{relation.identifier}".lower().startswith(f"{model.identifier}{mark}".lower()):
                self.drop_relation(relation)

    @available
    def replace_relation(self, old: BaseRelation, built: BaseRelation, target: BaseRelation) -> None:
        """A cancellation between the two statements would leave the model with neither a table nor a view."""
        session = self.connections.get_thread_connection().handle
        sql = f"drop {old.type} if exists {old}; alter {built.type} {built} rename to {target.include(schema=False)}"
        self.cache_dropped(old)
        # Not through dbt's connections, whose lock a waiting cancellation holds.
        with self.connections.exception_handler(sql), session.uninterrupted:
            session.cursor().execute(sql)

    @available
    def drop_unused_columns(self, table: BaseRelation, columns: list[TallyhouseColumn]) -> None:
        """The model's rows have landed, so it must not fail now: its retry would add them again."""
        for column in columns:
            try:
                self.execute(f"alter table {table.render()} drop column {column.quoted}")
            except DbtRuntimeError as refusal:
                AdapterLogger("Tallyhouse").warning(f"{table} keeps its column {column.name}: {refusal.msg}")

    @available
    def may_have_landed(self, model: str) -> bool:
        return model in self._landings

    @available
    def is_named_in(self, variable: str, model: str) -> bool:
        """Unlike env_var, this does not make dbt parse the project again when the variable changes."""
        return model in os.environ.get(variable, "").replace(",", " ").split()

    @available
    def note_landing(self, model: str, can_be_undone: bool) -> None:
        """Comes before the write, since dbt may never hear how that ended."""
        if can_be_undone and model not in self._landings:
            self.connections.get_thread_connection().handle.if_undone = partial(self._landings.remove, model)
        self._landings.add(model)

    @available
    def seed_batches(self, seed: agate.Table) -> list[list[Any]]:
        """The seed's values, row after row, in lots that each fit one statement."""
        batches: list[list[Any]] = []
        room = 0
        for row in seed.rows:
            size = sum(len(str(value).encode()) + BYTES_AROUND_A_VALUE for value in row)
            if size > room:
                batches.append([])
                room = SEED_BATCH_BYTES
            batches[-1].extend(row)
            room -= size
        return batches
