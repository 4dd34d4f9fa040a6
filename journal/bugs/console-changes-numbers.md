# The console changed a large limit, and a negative zero

**Found by** independent testers (models), in the console. A limit of 9999999999999999 was saved as another, and then broke the pages that could undo it. The double -0.0 showed as 0.

**Cause.** Limits went out through a double. They came back as raw JSON, which three places compared or multiplied as numbers. `JSON.stringify` drops a zero's sign.

**Fix.** Limits stay digits in both directions, and a negative zero is kept as it came. It costs nothing.

**Not a bug.** The same report missed a count of open queries under Usage. The route does not give one, and the page shows a dash.

**Tests.** `test_console.py#test_a_limit_beyond_a_doubles_digits_is_saved_and_shown_exactly` and `#test_negative_zero_keeps_its_sign`.
