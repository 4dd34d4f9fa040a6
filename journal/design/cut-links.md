# One cut link

## The problem

When two nodes lost each other and the third reached both, no election followed: the third still heard each leader, and refused the pre-votes. Every group kept a
majority. But a request that reached one end for a table led by the other failed for as long as the cut lasted.

## Options

The first three were weighed, not built.

| option | verdict |
|---|---|
| Move the leaders to a node that reaches everyone | With three nodes, one would lead everything. A leader also cannot know which gateways fail to reach it, and with two cuts there may be no such node. |
| Let a follower forward to the leader | It helps commits only. The store's repair and recovery, heartbeats and usage would each need their own version. |
| Send every open call again by the other path | The receiver would have to remember calls in order to run each once. |
| **Relay in the transport** | Every service gains it, and none knows of it. |

## How it works

Every 150 ms, a node pings each peer to which it has open calls. If the ping is unanswered a tick later, or the peer is not connected, it also pings through up to three
other nodes. A dead or slow peer answers neither way. One that answers through a third node gets a detour at once, which is harmless if the direct answer was merely late.

Calls that were already on the lost link can only fail. Closing the connections fails them, so that waits for seven relayed answers in a row, about a second. We first meant to close at once,
but one starved I/O thread on a crowded machine would then have made commits unknown.
The first version also closed them when no direct ping was waiting. On a starved machine that cut off a peer which was just connecting, and logged a cut link in four clusters that had none.

A relayed frame uses its own service's connections on both legs, so bulk bytes still delay no vote. Each leg tells "not handled" from "unknown", so the whole call does too.
A node relays only for the very process that it dials under that id. Without that check, a copy of a node that one original refuses could have reached it through another.

## Result

`SickNodeIT` holds all bytes between two of three node processes, with writers at both ends. On four shared cores, the slowest table had a new commit after 0.73 and 0.77 s with both
directions cut, and after 0.63 and 0.64 s with one. The store also repaired every object while the link stayed cut.
