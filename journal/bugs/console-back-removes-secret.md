# Back removed a new secret from the screen

**Found by** an independent tester (a model), in the console.

**Cause.** A change of address redrew the whole body, with the dialog that held the only copy of the secret.

**Fix.** The redraw waits until dialogs are closed, as the end of a session already did. It costs nothing.

**Test.** `test_console.py#test_back_leaves_a_new_secret_on_screen`.
