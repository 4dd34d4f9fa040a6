# The console left states and reasons unsaid

**Found by** an independent tester (a model).

| how it showed | cause | fix | test in `test_console.py` |
|---|---|---|---|
| The operator saw a cancelled query as running, with a Stop button. | The list was drawn once. | Each row is followed to its end. | `test_and_follows_each_query_to_its_end` |
| `open-queries` had no value. | The usage route does not count them. | The page counts the listed ones. | `test_usage_counts_open_queries_and_says_which_refusals_it_counts` |
| `BEGIN` was refused as a syntax error, so a `DELETE` after it committed unawares. | Only PostgreSQL's port knows the word. | The page says that each statement commits by itself. | `test_a_refused_statement_says_why_and_where` |
| A syntax error gave no line. | DuckDB's position was dropped. | The error quotes the line. The first attempt took bytes for characters. | the same |
| An ended sign-in gave a blank form. A reader was offered "New credential". | Neither case was handled. | The form says why, and the button comes with the list. | `test_only_an_admin_is_offered_credentials_and_an_ended_sign_in_says_so` |
| A huge limit was refused with "zero or above", and the form then refused 0. | The message had no maximum. | It has, and the form takes 0 for the default, as the route does. | `test_a_limit_that_is_too_large_is_refused_with_its_maximum` |

Each test failed before its fix.

**Cost.** Usage makes one more request every two seconds, and the operator's list makes one for each open query that it shows.
