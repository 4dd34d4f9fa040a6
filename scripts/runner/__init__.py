"""The test runner behind scripts/test."""

from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PYTHON_TESTS = ROOT / "testing/tests/python"
