# A table that was loaded before the upgrade lost its unstored manifests

**Found by** an independent tester (a model), on the clients, with the same script as [the stream that skipped files](bug-stream-skips-files-after-a-widening.md).

**How it showed.** A manifest that 0.2.0 had listed was 404 after the upgrade. A PyIceberg append that had begun before it got 400, and changed nothing.

**Cause.** The manifests of small appends are not stored, but rendered when they are read. This release renders them differently, and looks only at its own notes of what was listed.

**State.** Open, with no fix tried and no test. Serving those names would need 0.2.0's renderer, byte for byte. The changelog tells users to run such a job again.
