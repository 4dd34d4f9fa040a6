# The queue of usage reports was said to have no bound

## Who found it
It was on a list of known bugs that a model drew from the project's notes.

## What the code shows
It is not a bug any more. `AdmissionTimers.trade` keeps at most 256 unread reports and drops the rest, since the commit "Bound what nodes tell each other about tenants". A lost report only makes
a limit lenient for a moment. This rests on reading the code, and nothing was run.
