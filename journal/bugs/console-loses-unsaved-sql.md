# The console lost unsaved SQL

**Found by** independent testers (models), in the console. Reload, Back and Open replaced typed text with an older statement. With a slow reply, Open on two queries left the first's text above the second's rows.

**Cause.** The address won over the draft, and a late reply still wrote to the editor.

**Fix.** `editor.js` knows whether its text has been run. If not, it offers the other statement beside it. Only the query that was opened last may fill it. It costs nothing.

**Tests.** `test_console.py#test_unsaved_sql_outlasts_a_reload_and_open` and `#test_only_the_query_that_was_opened_last_fills_the_editor`.

**It came back through an expired sign-in.** A 401 was handled as a sign-out, which empties the tab. That also dropped the keys of changes whose outcome was unknown. An expiry now removes
only the token. The rest waits for the same credential, and is erased if anyone else signs in. `test_console.py#test_unsaved_sql_outlasts_an_expired_sign_in_for_its_author_alone` shows it.
