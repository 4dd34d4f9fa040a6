# Long filters kept other tenants' reads waiting

## Who found it
An independent tester (a model), on what one tenant can do to others.

## How it showed
Eight clients planned scans of 40,000 files with an OR of 800 equalities. Another tenant's reads took 2 s, and a fifth were refused.

## The cause
All shards' reads share a few threads, in order of arrival. A page could test 50,000 files whatever the filter's length, and one such page took 6 s.

## The fix
A page's budget is divided by a quarter of the filter's comparisons, so no page does much more work than one with a short filter. The check for overlapping edits is bounded in the same way, and
then assumes an overlap. A time limit would cover more, but the shape of a page would depend on the machine's load.

## The cost
A listing with a long filter takes more pages, and each parses the filter. The threads still have no fair queue. Speed was not measured.

## The test
`FileListingTest#aPageOfALongFilterLooksAtFewerFiles`.
