"""One flipped bit in a posted footer, which makes an optional column required."""

import pyarrow as pa
import pytest

from tenants import NAMESPACE, Tenant, ids_in, parquet

IDS = [10, 11, 12, 13, 14, 15]
# In Thrift's compact form, the column's repetition and then its name.
OPTIONAL_ID = b"\x25\x02\x18\x02id"
REQUIRED_ID = b"\x25\x00\x18\x02id"
# A list of the counts of nulls and of values, and an empty one.
HISTOGRAM = b"\x19\x26\x00\x0c"
NO_HISTOGRAM = b"\x19\x06"


class OtherValuesError(Exception):
    pass


def without_histogram(file: bytes) -> bytes:
    """Many writers store none, but pyarrow always does."""
    assert file.count(HISTOGRAM) == 1
    footer_bytes = int.from_bytes(file[-8:-4], "little") - len(HISTOGRAM) + len(NO_HISTOGRAM)
    return file[:-8].replace(HISTOGRAM, NO_HISTOGRAM) + footer_bytes.to_bytes(4, "little") + file[-4:]


@pytest.mark.parametrize(
    "has_histograms",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=OtherValuesError, reason="the levels are decoded as values"),
        ),
    ],
)
def test_a_column_that_became_required_is_refused(tenant: Tenant, has_histograms: bool) -> None:
    table = tenant.pyiceberg().create_table(f"{NAMESPACE}.ids", pa.schema([("id", pa.int64())]))
    sound = parquet(pa.table({"id": IDS}), write_page_checksum=True)
    if not has_histograms:
        sound = without_histogram(sound)
    assert sound.count(OPTIONAL_ID) == 1

    def post(file: bytes) -> None:
        tenant.call("POST", f"namespaces/{NAMESPACE}/tables/ids/files", data=file)
        if (ids := ids_in(table.refresh())) != IDS:
            raise OtherValuesError(ids)

    with pytest.raises(AssertionError, match=r"400.*damaged"):
        post(sound.replace(OPTIONAL_ID, REQUIRED_ID))
    post(sound)
