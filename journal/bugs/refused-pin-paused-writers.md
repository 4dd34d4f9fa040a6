# A refused pin paused a hidden table's writers

**Found by** an independent tester (a model).

**How it showed.** After a table was renamed out of a credential's grants, that credential's pin with `pause-writers-ms` was refused, and yet posts to the table got 429 for 30 s.

**Cause.** The pause was a command of its own, sent first, to the id that the name cache guessed.

**Fix.** The pause is now a field of the command that takes the pin, and is applied after its checks. Checking the name in the first command would have left the pause of any other refused pin. Restores and replacements still pause by id, but only after two attempts that checked the name.

**Cost.** One new field in a command. Such a pin takes one log entry, where it took two.

**Test.** `test_grants.py#test_a_refused_pin_pauses_no_writer` failed before the fix.
