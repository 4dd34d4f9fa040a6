"""Keeps dbt from moving a table's offsets with a statement that does not load the new rows."""

import re

_CONSUMED = re.compile(r"(?<![\w.])consumed\s*\(\s*'(?:[^']|'')*'[^()]*\)", re.IGNORECASE)


def consumes(sql: str) -> bool:
    return _CONSUMED.search(sql) is not None


def consuming_nothing(sql: str) -> str:
    """No row's number is above NULL."""
    return _CONSUMED.sub("cast(null as bigint)", sql)


def writes_to(sql: str, table: str) -> bool:
    """It goes by the table's own name, whatever its schema."""
    verb = r"\b(?:insert\s+into|merge\s+into|delete\s+from|update|table)\s+"
    schemas = r'(?:(?:"[^"]*"|\w+)\s*\.\s*)*'
    return re.search(f'{verb}{schemas}"?{re.escape(table)}(?!\\w)', sql, re.IGNORECASE) is not None
