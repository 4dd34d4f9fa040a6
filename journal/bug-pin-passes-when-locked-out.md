# `pin` passes an ended pin if its tenant is locked out (open)

**Found by** an independent tester (a model), on the [fix for commands that passed without looking](bug-commands-passed-without-looking.md).

**How it shows.** While the command ran, an operator ended its pin and then suspended or deleted the tenant. `pin` exited with 0. With only the pin ended, it exited with 1.

**Cause.** When its last renewal gets 401 or 403, `Pin.confirmHeld` falls back on the lease that the renewal before gave. By the code, it does so too when no node answers.

**Fix.** None has been tried. `pin` could report an unknown outcome when it cannot ask.

**Test.** `CommandOutcomesIT#pinDoesNotPassAnEndedPinOfASuspendedTenant` is expected to fail.
