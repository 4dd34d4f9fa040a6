# Journal

`design/` has one file for each key decision: the problem, each option that we tried with its numbers, and why we chose one. `bugs/` has the cause of each notable bug.
Start with [the main job](design/main-job.md) and [where the time goes](design/where-the-time-goes.md).

The history of release 0.6.0 was squashed, up to the commit "Record the decisions and bugs of release 0.6.0 in the journal".
The ids of commits between `6724e443` and that one tell runs apart, but git no longer has them, nor the code of the designs that lost in that time.
