# Four answers that looked right and were not

**Found by** a reading of the code (by a model): three as leads, and `pin` while its missing test was written.
An independent tester (a model), on the clients, found `pin` too, on a real cluster whose operator ended the pin. With the fix, its script sees `pin` exit with 1.

| how it showed | cause | fix | test |
|---|---|---|---|
| `--where 'a<>x'` gave the rows below `>x`, and `a==x` those equal to `=x` | a value has no quotes, so it took the operator's second half | both are operators | `CommandLineIT#otherLanguagesSpellingsOfAComparisonAreNotTakenForPartOfItsValue` |
| `check` passed a file whose footer it could not read | every failed read was taken for a collected or damaged file | the store is asked whether it is; otherwise the check fails to finish | `AuditTest#doesNotPassAFileWhoseFooterItCouldNotRead` |
| `pin` exited with 0 though its pin had been ended | it knew only what the last renewal had said | it renews once more after the command | `CommandLineIT#aCommandWhosePinWasEndedUnderItHasNotSucceeded` |
| the console wrote no query for a dotted namespace, and one of too many parts for a deep one | it had not followed SQL's names | it writes `"a.b".t` | `test_console.py#test_query_names_a_dotted_or_deep_namespace` |

**Cost.** A value that starts with `>` after `<`, or with `=` after `=`, needs a space before it. `pin` makes one more request.
