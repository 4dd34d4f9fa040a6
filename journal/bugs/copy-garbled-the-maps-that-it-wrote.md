# COPY garbled the maps that it wrote, and rounded integers

**Found by** an independent tester (a model). The rounding was a known issue.

**How it showed.** A map came back with the two keys `keys` and `values`, and bytes inside a struct as their hex digits. `1.5` went into an integer column as 2.

**Cause.** Output has the forms of the HTTP route, but input was DuckDB's cast from JSON, which has other forms.

**Fix.** `NestedValues` turns the first into the second, by the column's type. An object with a map's own keys is still taken. A map whose keys are nested is refused.
A number with a fraction is refused for an integer, at any depth. `1.0` is still taken, since pandas writes it for a column that has gaps.

**Cost.** The port parses each nested value. A text of hex digits for nested bytes now means those bytes.

**Tests.** `test_round_trips.py#test_copy_loads_what_it_has_sent`, over seeded nestings of every type, and `#test_copy_rounds_no_integer`.
