"""The dbt adapter for Tallyhouse. dbt finds it by this package's name."""

from pathlib import Path

from dbt.adapters.base import AdapterPlugin

from .adapter import TallyhouseAdapter
from .connections import TallyhouseCredentials

Plugin = AdapterPlugin(
    adapter=TallyhouseAdapter,
    credentials=TallyhouseCredentials,
    include_path=str(Path(__file__).parents[2] / "include" / "tallyhouse"),
)
