# Quoted integer bounds were read as hex

We knew of it from the design of [a commit's JSON](../design/commit-json.md), and a review (by a model) reproduced it. A writer that quotes its 64-bit numbers sent the bound `"1799164800000000"`. Those are also eight bytes in hex,
so the file got the bounds of another number, and a filter for its row found nothing.

Any hex text for a number used to prove that the file's bounds were hex. Now text that is also a number, of 8 or 16 characters, proves nothing, just as `"4142"` does for a string. If no other bound of the file decides, they are all left out.

That alone would have cost our own client its pruning, since 17 is `"1100000000000000"` in hex. So a commit may say `"hex-bounds": true`, and the client and SQL do. Another writer of hex that does not say so loses the bounds of a file only if
none of them has a leading zero or a letter that no number has.

`FileFormsTest#soDoesANumberInQuotesThatLooksLikeHex` shows it.
