# Grants

## The problem

An independent tester (a model) found that an analyst's credential saw the whole tenant, and that a key which posts events could drop tables.

## Where they are checked

SQL, Flight, the PostgreSQL port and the console are all clients of the HTTP routes, and the S3 port takes only keys that those routes vend. So the routes are the only door that needed a lock.
These options were weighed, and only the chosen one of each pair was built.

| question | rejected | chosen |
|---|---|---|
| Who checks? | Each handler. There are about sixty, and a new one would be open by default. | `GrantRules`, by the name in the path, before the body is read. It refuses a route that it does not know. A credential with no grants pays for one test of a flag. |
| Where does a node find the grants? | In its copy of the tenant's credentials. They could then be changed, but the check would have to wait for that copy, also in an outage. | In the token. They are fixed for the credential's life, and limited to 2 KiB. |
| What does a read of a hidden table get? | 403. SQL tries a name as written and then in lower case, so `FROM Marts.Funnel` would fail at the first spelling. | 404, as if it were absent. |
| How is a listing narrowed? | By filtering its pages. A page token holds the last name, which may be hidden, and one grant in a namespace of 100,000 tables would read them all. | By looking up the granted names. |
| Whose rights does a view use? | Its author's. An engine expands a view itself, and would need the keys of the hidden table. | Its reader's. |
| Does `append` get storage credentials? | Keys that only write. Engines read manifests to append, so those would serve only our own two-step commit, and need a new kind of key. | No. It can post events and files. |

## The routes that go by id

Table ids and pin numbers can be guessed, so each route that takes one was a way round the names.

- A commit or post with a `table-uuid` is safe, since the table's shard checks that the id has the path's name.
- Refreshing storage credentials, a plan's next task, and completing a staged table go by the id alone. Each now looks up the table's name.
- A staged table has no name, and `CREATE TABLE AS` needs its keys. Letting any writer have them would show one team's unfinished model to another, so a staged table now records the name that it is meant to get.
- A dropped table has no name either, so a narrowed engine cannot refresh its keys for one. Those of its load last a day.
- A pin's files could be listed by anyone in the tenant. A narrowed credential must be the pin's holder.
