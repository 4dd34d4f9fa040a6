# Two rebuilds got one floor while the clock was behind their copy

**Found by** reasoning, and left open by [the earlier fixes](two-rebuilds-issue-the-same-ids.md).

**How it showed.** Both rebuilds went on with the same snapshot ids.

**Cause.** The floor followed the group's time, which never goes back, and so stands still while the clock is behind it. The earlier attempts took that for a clock that says nothing.

**Fix.** The floor follows the machine's own clock, which still moves. The rebuild's gap is now negative in that case, and older entries have none such, so they replay as before. A floor still passes the one that the copy holds.

**What is left.** If the clock is also behind the copy's own floor, that floor alone decides, and repeats. Copies of all directories that start with no rebuild still go by the group's time.

**Cost.** None.

**Tests.** `IdFloorTest#itPassesOneThatWasLostThoughTheClockIsBehindTheCopy` and `TwoStruckTest#aRebuildTellsTheMachineHowFarTheClockIsBehindTheCopy`.
