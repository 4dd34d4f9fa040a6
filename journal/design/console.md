# The console

## The problem

A tenant may have 100,000 tables, any name may be markup, and the page holds a token that can drop them all. It must also
come from any node with nothing from the internet, and must not add a second toolchain to a build that needs only Maven.

## Plain files, with no framework

A framework would escape text for us, but needs a build step or a copied bundle. The pages are lists and forms, so one
function of 20 lines builds elements, and every string goes in as a text node. No framework was tried.

That rule would be one careless `innerHTML` from broken, so the policy also says `trusted-types 'none'`, which makes the
browser throw on any such call. A test makes the call and expects the error. The token is in `sessionStorage` and not a
cookie, so the routes need no defence against cross-site requests and stay the same for every client.

`JSON.parse` rounds a long above 2^53, which is a wrong answer in a SQL result. The reviver keeps the digits.

## What the routes lacked

| the page needed | rejected | chosen |
|---|---|---|
| search | filtering in the browser, which reads every name; search by substring, which needs an index | `name-prefix`, one range of the existing rows |
| newest snapshots first | a reverse scan in the shard | ids count up by one, so `after` makes any page a range |
| commit rate and p99 of the cluster | scraping each node from the browser, which needs cross-origin access, and fails behind a balancer | running totals for each bucket, in the heartbeats that nodes already send |
| heaviest tenants | one request for each tenant; rates kept on the server for a page that is seldom open | one listing of the counters that admission already shares |

Listings start *after* a name, and a search must include the name that equals its prefix. Rather than change the shard's
query, the gateway starts after the highest name below the prefix: its last character less one, then 64 of the highest.

Percentiles cannot be added across nodes, and totals can. Each node's uptime travels with its totals, so a late heartbeat
does not bend the rate. Under `bench commit --rate 500` the plot read between about 470 and 525 a second.

The ranking's cost does grow with the number of tenants. It is paid only while an operator has that page open.

## Size

One tenant had 100,000 empty tables in one namespace, on three local nodes. The 32-core machine was busy with other work,
at a load average near 160. Times are in Chromium, from the change of address, as the median and worst of 20:

| | 50 names shown | with their totals |
|---|---|---|
| first page | 67 ms, 102 ms | 220 ms, 352 ms |
| search | 74 ms, 116 ms | 242 ms, 313 ms |

Typing adds a pause of 150 ms. The totals take one request for each row, so the names are drawn first. CI does not make that
many tables: it makes 120, and checks that a search finds names beyond the first page without reading the pages between.

## Doing a thing once

We thought that disabling Run during its request stopped a double click. But the request is answered in milliseconds, so the button was back before the second
click. Disabling it until the statement ends would not do either, since a small `INSERT` ends that soon too. There are three guards, for three causes:

| cause | guard |
|---|---|
| one gesture makes several events | the page drops a second click on a primary button, and an Enter that repeats. It covers every page, since a held Enter could also open a dialog, submit it and dismiss the secret |
| an impatient press | Run ignores the text that is still running |
| a lost reply | each press had drawn a new key. Now a change keeps its key in `sessionStorage` until an answer settles it, whichever button or page sends it again |

The price of the last is that the same `SELECT`, run again in that tab after a lost reply, shows the first one's result. "Try again" goes once the editor changes. Sending
the new text instead was rejected: it might be half of a `DELETE`.

Rotating your own credential with no overlap ended the session's token, the list's refresh got a 401, and the sign-out reloaded the page under the only copy of the secret. The tab
now signs in with the new secret, and no 401 ends a session while a dialog is open. The operator's Stop took any 200 for success, though a cancel also answers 200 for a query that has ended.

## Wrong guesses

- The first usage page took the difference of any two readings. Each node counts from its own start, so behind a balancer
  that would have shown rates that never happened. Replies now carry `counted-since-ms`.
- A refresh was skipped while text was selected, so that copying works. That could freeze the cluster's page unnoticed, so
  it now says that it is paused.
