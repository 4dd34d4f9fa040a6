# Copies that were damaged in different blocks were never mended

Found by an independent tester (a model), on the store.

One bit was flipped in each copy of an object, 300 KB apart. Every block still had two good copies, yet every read failed for good, even of undamaged ranges.

Checksums are by blocks of 64 KiB, but a holder served or refused a whole chunk of 16. Our own test had put its three faults over a megabyte apart. Undamaged ranges
failed for [another reason](reads-needed-two-copies.md).

A holder now says that its refusal is for damage. If no holder has a chunk whole and one says so, the reader asks for each block alone. Reads and refills share that code. Intact
objects cost the same as before.

`RepairTest#copiesThatAreDamagedInNeighbouringBlocksAreReadAndMended` shows it.
