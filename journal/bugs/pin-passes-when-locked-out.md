# `pin` passed an ended pin if its tenant was locked out

**Found by** an independent tester (a model), on the [fix for commands that passed without looking](commands-passed-without-looking.md).

**How it showed.** While the command ran, an operator ended its pin and then suspended or deleted the tenant. `pin` exited with 0. With only the pin ended, it exited with 1.

**Cause.** When its last renewal got 401 or 403, or no node answered, `Pin.confirmHeld` fell back on the lease that the renewal before gave.

**Fix.** Only a renewal confirms a pin.

**Cost.** `pin` exits with 1 if the tenant is suspended or the cluster is out of reach when the command ends, even if the pin did hold.

**Test.** `CommandOutcomesIT#pinDoesNotPassAnEndedPinOfASuspendedTenant` failed before the fix.
