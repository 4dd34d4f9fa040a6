# In an upgrade, `status` advised a vouch that hung

**Found by** an independent tester (a model).

**How it showed.** The machines rebooted during an upgrade, and one did not return. `status` advised `nodes vouch`, which got no answer and changed nothing.

**Cause.** An upgrade needs every voter, so no vouch can end its wait. The replica reported the lack of witnesses first, and kept the vouch waiting for ever.

**Fix.** The upgrade's stoppage is reported first, unless a majority is lost. A vouch is refused with 409 once that stoppage stands, and the message names `rebuild`.

**Cost.** A node that is started with `--vouch` in such an upgrade exits with that message, where it used to wait.

**Test.** `UpgradeTest#aVouchCannotStandInForAVoterSoItIsNeitherAdvisedNorTaken` failed without the fix.
