# The compiler's fault, in programs that embed the client

**Found by** a review of the code (by a model): nodes refuse to run without the flag that [holds the fault off](../design/jit-fault.md), and a program that uses the
Java client has no such guard.

**Not reproduced.** The one class known to be miscompiled is the catalog's `Key`. The client depends only on `data` and `model`, so it is not there. A search of
those three modules for `Key`'s idiom, wide writes into a small array that is then copied, found no use of it on the client's paths. The nearest is the four bytes
of an upload's checksum, which the store verifies, so an error there would be loud.

That is no proof. The fault's cause is not understood, the client also runs Iceberg's and Parquet's code, and its tests have not been run without the flag.

**Nothing was changed.** A library that refused to run without a JVM flag would break every program that embeds it, for a fault that has not been seen there.
