# The console reported a change that it had not made

**Found by** an independent tester (a model). Revoke `bi` with the reply lost, create `bi` again, and revoke it: the dialog closed, and the secret still worked. Create and Save did the same.

**Cause.** The tab kept a change's request key under the text of the request until an answer settled it. So a new wish in the same words was taken for a resend, and got the old answer.

**Options.** Dropping all kept keys after any other change would miss a change made from elsewhere. An expiry would only narrow the window. A key must belong to one wish, and the open dialog is that wish.
So a dialog keeps the key of its last attempt alone, and a new dialog has none. The price is that a `Create` whose reply was lost, asked for again in a new dialog, gets "exists" and not the secret. That is true, and Rotate gives a secret.

A SQL statement still keeps its key across a reload. Running an `INSERT` twice does harm, and that page says plainly that it shows the earlier run.

**Found on the way.** Save sent only the fields that differed from when the dialog opened. After a lost reply, putting a field back sent nothing and reported success. The dialog now also sends each field that it has sent before.

**Two smaller faults.** The tab knew its user by client id, which a credential that is made again under its name shares. It inherited the old one's draft and history. The tab now uses the serial of the credential's first secret, which the token already had.
And a reload replaced the editor's text with that of the query in the address, which is empty once the query has expired or if it is another's.

**Tests.** Five at the end of `test_console.py`, from `test_a_lost_revocation_does_not_answer_for_a_later_one` on. They failed before the fix.
