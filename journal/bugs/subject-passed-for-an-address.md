# A subject passed for another person's address

**Fixed.** An independent tester (a model) suspected it, and a test then showed it.

**How it showed.** A person whose `sub` was another's verified e-mail address could use that person's pin. Queries are owned by the same name.

**Cause.** Both claims gave the person's name as they stood.

**Fix.** A `sub` that has an `@`, or begins with `sub:`, gets `sub:` before it. An address has no colon, so the two kinds cannot meet. Marking every `sub` would have renamed more people for no gain.

**Cost.** People who are known only by such a `sub` have a new name, and no longer see the queries of their old one. Until all nodes are upgraded, their name depends on the node that signs them in.

**Test.** `PeopleIT#aSubjectCannotPassForAnotherPersonsAddress`.
