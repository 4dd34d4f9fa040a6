# The client's pin lapsed with lease to spare

**Found by** an independent tester (a model), on the clients. The second cause came from that tester's reading of the code.

**How it showed.** A cut of 160 s in a lease of 300 s ended the pin, although the cluster was back in time, and `tallyhouse pin` exited with 0.

**Cause.** `Pin` waited a third of the lease after a failed renewal too, and the failure itself had taken 30 s. It also took any refusal but
429 as the pin's end, so one 401 or 403 during a short suspension stopped it for good.

**Fix.** After a failure it tries again within two seconds. A 401 or 403 is retried for as long as the lease may last, so a revoked credential
does not knock for ever. `Pin.isHeld()` tells a reader whether the pin is known to hold, and `tallyhouse pin` turns its command's 0 into 1 if not.

**Cost.** A request every two seconds for each pin while renewals are refused.

**Test.** `LostContactTest#aPinThatWasNotRenewedTriesAgainSoon`. The exit code of `pin` has no test, since its lease is five minutes.
