# Why nine servers fail writes at full size

## The questions

We wrote these down before borrowing machines. One machine of 32 cores cannot run the `mixed` load at 10,000 writes a second beside a full-size catalog.

1. On release 0.6.0, which requests fail, with which errors, and on which servers? The last run counted 2.1% of writes and 60% of the largest table's loads, and did not find the cause.
2. After this release's changes, do nine servers carry that load for ten minutes with no failure, and what is the commit's p99?
