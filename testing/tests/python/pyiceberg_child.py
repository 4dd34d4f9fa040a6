"""Stock PyIceberg, driven by RandomTablesIT.

Each line of input is `[function, table, argument]`, and is answered by a line with a `result` or an `error`. Dates and
times are their numbers, bytes are hex, and a map has `keys` and `values`. Reads use the table as the last
`load` found it.
"""

import json
import sys
import traceback
import uuid
import warnings
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import expressions, types
from pyiceberg.catalog import load_catalog
from pyiceberg.expressions import BooleanExpression, literals
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema
from pyiceberg.table import Table

CHECKS: dict[str, Any] = {
    "eq": expressions.EqualTo,
    "not-eq": expressions.NotEqualTo,
    "lt": expressions.LessThan,
    "lt-eq": expressions.LessThanOrEqual,
    "gt": expressions.GreaterThan,
    "gt-eq": expressions.GreaterThanOrEqual,
    "in": expressions.In,
    "not-in": expressions.NotIn,
    "starts-with": expressions.StartsWith,
    "not-starts-with": expressions.NotStartsWith,
    "is-null": expressions.IsNull,
    "not-null": expressions.NotNull,
    "is-nan": expressions.IsNaN,
    "not-nan": expressions.NotNaN,
}


def decode(kind: types.IcebergType, value: Any) -> Any:
    if value is None:
        return None
    match kind:
        case types.StructType():
            return {field.name: decode(field.field_type, value[field.name]) for field in kind.fields}
        case types.ListType():
            return [decode(kind.element_type, each) for each in value]
        case types.MapType():
            entries = zip(value["keys"], value["values"], strict=True)
            return [(decode(kind.key_type, key), decode(kind.value_type, each)) for key, each in entries]
        case types.FloatType() | types.DoubleType():
            return float(value)
        case types.DecimalType():
            return Decimal(value)
        case types.BinaryType() | types.FixedType() | types.UUIDType():
            return bytes.fromhex(value)
    return value


def encode(scalar: Any) -> Any:
    if not scalar.is_valid:
        return None
    if isinstance(scalar, pa.ExtensionScalar):
        return encode(scalar.value)
    if isinstance(scalar, pa.StructScalar):
        return {name: encode(field) for name, field in scalar.items()}
    if isinstance(scalar, pa.MapScalar):
        return {
            "keys": [encode(pair[0]) for pair in scalar.values],
            "values": [encode(pair[1]) for pair in scalar.values],
        }
    if isinstance(scalar, pa.ListScalar):
        return [encode(each) for each in scalar.values]
    value = scalar.value if pa.types.is_temporal(scalar.type) else scalar.as_py()
    match value:
        case float():
            return json.dumps(value)
        case Decimal():
            return str(value)
        case bytes():
            return value.hex()
    return value


def constant(kind: types.IcebergType, value: Any) -> Any:
    match kind:
        case types.DateType():
            return literals.DateLiteral(value)
        case types.TimeType():
            return literals.TimeLiteral(value)
        case types.TimestampType() | types.TimestamptzType():
            return literals.TimestampLiteral(value)
        case types.UUIDType():
            return uuid.UUID(value)
    return decode(kind, value)


def expression(schema: Schema, given: Any) -> BooleanExpression:
    if given is True:
        return expressions.AlwaysTrue()
    match given["type"]:
        case "and":
            return expression(schema, given["left"]) & expression(schema, given["right"])
        case "or":
            return expression(schema, given["left"]) | expression(schema, given["right"])
        case "not":
            return expressions.Not(expression(schema, given["child"]))
    kind = schema.find_type(given["term"])
    constants = [constant(kind, given["value"])] if "value" in given else []
    if "values" in given:
        constants = [[constant(kind, each) for each in given["values"]]]
    check: BooleanExpression = CHECKS[given["type"]](given["term"], *constants)
    return check


def storage_type(kind: Any) -> Any:
    """Arrow builds no UUID inside another value, but casts its bytes to one."""
    if pa.types.is_struct(kind):
        return pa.struct([field.with_type(storage_type(field.type)) for field in kind])
    if pa.types.is_map(kind):
        return pa.map_(storage_type(kind.key_type), kind.item_field.with_type(storage_type(kind.item_type)))
    if pa.types.is_large_list(kind):
        return pa.large_list(kind.value_field.with_type(storage_type(kind.value_type)))
    return getattr(kind, "storage_type", kind)


def arrow(schema: Schema, rows: list[Any]) -> Any:
    wanted = schema_to_pyarrow(schema, include_field_ids=False)
    stored = pa.schema(storage_type(pa.struct(wanted)))
    return pa.Table.from_pylist([decode(schema.as_struct(), row) for row in rows], stored).cast(wanted)


def scan(table: Table, given: Any) -> list[Any]:
    found = table.scan(expression(table.schema(), given)).to_arrow()
    found.validate(full=True)
    return [{name: encode(found[name][row]) for name in found.column_names} for row in range(len(found))]


def plan(table: Table, given: Any) -> list[Any]:
    """Each task's data file, and then its delete files."""
    return [
        [
            {"content": file.content.name, "file-path": file.file_path, "file-size-in-bytes": file.file_size_in_bytes}
            for file in [task.file, *task.delete_files]
        ]
        for task in table.scan(expression(table.schema(), given)).plan_files()
    ]


def append(table: Table, rows: list[Any]) -> None:
    table.append(arrow(table.schema(), rows))


def add_file(table: Table, rows: list[Any]) -> None:
    location = f"{table.location()}/data/{uuid.uuid4()}.parquet"
    with table.io.new_output(location).create() as file:
        pq.write_table(arrow(table.schema(), rows), file, store_decimal_as_integer=True)
    table.add_files([location], check_duplicate_files=False)


def main() -> None:
    warnings.simplefilter("ignore")
    functions = {function.__name__: function for function in (scan, plan, append, add_file)}
    catalog = load_catalog("tallyhouse")
    table = None
    reply: dict[str, Any]
    for line in sys.stdin.buffer:
        function, name, argument = json.loads(line)
        try:
            if table is None or function not in ("scan", "plan"):
                table = catalog.load_table(name)
            reply = {"result": None if function == "load" else functions[function](table, argument)}
        except Exception as error:
            calls = " in ".join(frame.name for frame in reversed(traceback.extract_tb(error.__traceback__, -8)))
            reply = {"error": f"{type(error).__name__}: {error}, in {calls}"}
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    main()
