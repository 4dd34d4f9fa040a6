# The simulation hardly ever committed beside a large commit

**Found by** `PlantedBugsTest`, which needed 272 of its 300 seeds to catch a commit that ignores a large one's landing.

**Cause.** The landing lasts milliseconds, and writers rest for hundreds. The harm is also in snapshots that expire before a reader comes.

**Fix.** A quarter of the runs with clients now end with a large commit beside two writers that never rest, and that read the head after each commit. All that a seed did before is unchanged, since this follows its last check.
The bug is now caught in 8 of the first 48 seeds, and the test accepts only the reports that it did in release 0.4.0. Our first form had writers that did not read, and it still took 119 seeds.

**Cost.** Those runs are longer.

**Test.** `PlantedBugsTest`.
