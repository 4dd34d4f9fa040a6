# Skipping bad events

**The problem.** An independent tester (a model) streamed events as a product's engineer would. A `user_id` of `"anon-1"` after 17 refused
the 999 good events beside it, and the refusal named only the first bad line. A sender could get past that only by splitting its batch again and again.
Segment's SDK got 200, and its three calls became one row, since it wraps them in `{"batch": [...]}`.

Both are options, `on-error=skip` and `events-path`. Skipping by default would lose events in silence for every sender that looks only at the status.
Guessing at an envelope would break an order that has an array of items.

## A resend must get the same reply

Until now a resend's reply was worked out again from its text, which is right only while all of the text lands. With skipping, the usual next step
after a rejection is to change the table. A late resend would then report an event as landed that never did.

| option | why not, or why |
|---|---|
| Read the text again with the present columns | Wrong as above |
| Read it again with the columns of the snapshot in which it landed | Needs no storage. But a post of only bad events has no snapshot, and a later post of the same batch may have added columns to it |
| Put the list in the snapshot's summary | Every engine would download it with each load of the table |
| Keep the receipt with the key | Chosen. It is committed with the rows, and goes when the key does |

Only the last was built. The shard treats the receipt as opaque bytes, and posts without the option or without a key store none. A post of only bad events
still commits its key, with no snapshot, or a copy that was held up in a paused node could land later.

The price is a limit. A list that is cut short would leave a sender unable to tell which events landed, so past 10,000 bad events, or 256 KiB of
gzipped receipt, the whole post is refused. Messages quote up to 80 characters of a value, so that much of a rejected event stays in the shard for as long as its key.

## Broken lines

A line that was cut after `{"a":` is valid JSON together with the next line, so the parser fails only at the third. Parsing line by line would avoid that,
but it would reject pretty-printed events, and could land an object from inside one. So the same parser reads all texts, and a buffer keeps what has come since the last whole
event. After an error, a new parser starts at the next line that is not indented deeper than the broken one. A seeded test cuts lines at random
places, and checks that each line either lands or is named. Inside an array nothing shows where the next event starts, so broken JSON there refuses the post.

A bad event must not leave a trace, such as a column or a column's type. When a pass finds both new fields and bad events, it is repeated without those events.
A stream whose columns exist is still read once.

**Tests.** `SkippedEventsTest`, `IngestCommandIT#badEventsAreNamedByTheirPlacesInTheFile` and
`IngestCommandIT#aResendNamesTheSameBadEventsWhateverHasBecomeOfTheTable`.
