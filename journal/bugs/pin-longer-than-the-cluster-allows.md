# `pin` and `read` failed on a cluster with short pins

**Found by** an independent tester (a model), on the clients. With `pin.max-seconds=20`, `tallyhouse pin` failed with "a lease must be above zero and at most 20 seconds".

**Cause.** The Java client always asked for its default lease of five minutes, and the cluster refuses a lease that is longer than a pin may live.

**Fix.** A pin with the default lease takes the lesser of that and the reply's `max-lease-seconds`. If even its first lease of 45 seconds is refused, it asks again without one.
Having the cluster shorten any lease was simpler, but a program that names its lease would then not learn that it got less.

**Cost.** One more request for each pin where `pin.max-seconds` is under 45.

**Test.** `LostContactTest#aDefaultPinKeepsToTheLeaseThatTheClusterAllows`.
