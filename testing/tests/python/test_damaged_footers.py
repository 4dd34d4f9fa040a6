"""Damage to a posted file's levels, or to the bit of its footer that says whether a column is required."""

import re
from typing import Any

import pyarrow as pa
import pytest

from tenants import NAMESPACE, NativeTable, Tenant, parquet, rows

COLUMNS = {
    "longs": [10, 11, 12, 13, 14, 15],
    "zeros": [0] * 100,
    "holes": [10, None, 12, None, 14, 15] * 5,
    "text": ["a", "bb", "", "a"],
    "flags": [True, False, True],
    "lists": [[1, 2], [3]],
    "structs": [{"x": 1}, {"x": 2}],
}
# In Thrift's compact form, a column's repetition and then the start of its name.
REPETITION = re.compile(rb"[\x15\x25\x35]([\x00\x02])\x18(?:\x01[cx]|\x07element)")
# The histograms of both kinds of level, which end a column's metadata.
HISTOGRAMS = re.compile(
    rb"([\x19\x29])(?:\x06|\x26..)\x19(?:\x06|\x26N{2}|\x36N{3}|\x46N{4})(?=\0\0)".replace(
        b"N", rb"(?:[\x80-\xff]?[\0-\x7f])"
    ),
    re.DOTALL,
)


def without_histograms(file: bytes) -> bytes:
    """They would give the damage away. Many writers store none, but pyarrow always does."""
    start = len(file) - 8 - int.from_bytes(file[-8:-4], "little")
    footer = HISTOGRAMS.sub(b"\\1\x06\x19\x06", file[start:-8])
    return file[:start] + footer + len(footer).to_bytes(4, "little") + file[-4:]


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("has_dictionary", [False, True])
@pytest.mark.parametrize("values", COLUMNS.values(), ids=COLUMNS)
def test_a_column_that_became_required_or_optional_is_refused(
    tenant: Tenant, values: list[Any], has_dictionary: bool, version: str
) -> None:
    optional = pa.table({"c": values})
    loaded = tenant.pyiceberg().create_table(f"{NAMESPACE}.flipped", optional.schema)
    table = NativeTable(tenant, "flipped")
    required = pa.schema([optional.field("c").with_nullable(False)])
    sources = [optional] if None in values else [optional, optional.cast(required)]

    for source in sources:
        sound = without_histograms(
            parquet(source, use_dictionary=has_dictionary, data_page_version=version, store_schema=False)
        )
        places = [found.start(1) for found in REPETITION.finditer(sound)]
        assert places
        for place in places:
            damaged = bytearray(sound)
            damaged[place] ^= 2
            with pytest.raises(AssertionError, match=r"400.*damaged.*is required"):
                table.call("POST", "files", data=bytes(damaged))
        table.call("POST", "files", data=sound)

    assert loaded.refresh().scan().to_arrow()["c"].to_pylist() == values * len(sources)


def test_histograms_show_it_even_in_a_trusted_footer(table: NativeTable) -> None:
    damaged = parquet(rows(1, 2), write_page_checksum=True).replace(b"\x25\x02\x18\x02id", b"\x25\x00\x18\x02id")

    with pytest.raises(AssertionError, match=r"400.*damaged.*other levels"):
        table.call("POST", "files?trust-footer=true", data=damaged)


@pytest.mark.parametrize(
    ("values", "sound", "damaged"),
    [
        pytest.param(list(range(30)), "020000003c01", "020000003c03", id="too high"),
        pytest.param(list(range(30)), "020000003c01", "020000003d01", id="cut short"),
        pytest.param([[n % 3] * (n % 3) for n in range(30)], "888888", "888a88", id="too few rows"),
        pytest.param(["ab"] * 30, "020000006162", "040000006162", id="long dictionary entry"),
    ],
)
def test_damaged_levels_are_refused(tenant: Tenant, values: list[Any], sound: str, damaged: str) -> None:
    source = pa.table({"c": values})
    tenant.pyiceberg().create_table(f"{NAMESPACE}.levels", source.schema)
    file = parquet(source, compression="none", write_statistics=False)

    with pytest.raises(AssertionError, match=r"400.*damaged"):
        NativeTable(tenant, "levels").call(
            "POST", "files", data=file.replace(bytes.fromhex(sound), bytes.fromhex(damaged), 1)
        )


def test_so_is_a_page_with_a_negative_count_of_rows(tenant: Tenant) -> None:
    source = pa.table({"c": [1, None, 3]})
    tenant.pyiceberg().create_table(f"{NAMESPACE}.counts", source.schema)
    file = parquet(source, compression="none", data_page_version="2.0")
    values_and_nulls = bytes.fromhex("1506150215")

    with pytest.raises(AssertionError, match=r"400.*negative"):
        NativeTable(tenant, "counts").call(
            "POST", "files", data=file.replace(values_and_nulls + b"\x06", values_and_nulls + b"\x07", 1)
        )
