# `bench incident` could not tell a cut link from none

**Found by** the developers, when a run of `cut-link` showed no effect at all.

**Cause.** Nothing checked that the two nodes used the relay that makes the cut.

**Fix.** The run fails unless the relay has held bytes back.

**Test.** None in the build.
