# Some tokens of providers were misjudged

**Fixed.** An independent tester (a model) found it.

**How it showed.** The type `application/at+jwt` and a `sub` of 255 characters got 401. A `sub` or `exp` of null got 500.

**Cause.** Only the short spellings of the types were listed, a name had at most 190 characters, and the library takes a null claim as present.

**Fix.** The long spellings are taken too, a longer name is replaced by its hash, and null claims get 401.

**Cost.** None.

**Test.** `PeopleIT#unusualTokensAreJudgedAsTheStandardsSay`.
