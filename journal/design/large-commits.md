# Commits of many files

## The problem

One thread applies a shard's commands. A commit of 100,000 files writes about 300,000 rows, and every other table in
the shard would wait for it. Yet it must appear all at once.

## Options

We reasoned through these and built the last.

| option | other tables wait | the cost |
|---|---|---|
| Store the parts, then apply them all in one command | for the whole commit | simplest, but one tenant's large commit is everyone's p99 |
| Write entries under a stage id, and publish by mapping that id to a snapshot | one part | an entry's key holds its snapshot id, which is not known until publishing. Every reader would have to resolve stage ids, removals would need intents that other commits can break, and a background job would rewrite it all |
| **Store the parts, reserve the table, check each part, write each part, move the head** | one part | the table's own writers wait for the whole commit |

The reservation fixes the next snapshot id. Entries added by it are above the head and so invisible, and entries
removed by it are still in the head's range, so no reader knows that staging exists. Small commits run the same three
steps (check, write, publish) inside one command, so the rules are written once.

## What makes it safe

- Every check comes before the first write, and nothing that could change a check's answer (another commit, a rename,
  the fence, dooming) runs while the table is reserved. After the checks the commit cannot fail, so it needs no undo.
- Anyone may advance it. A writer that finds the table reserved helps and then retries, and the shard's own tidying
  takes over after 2 s, so a dead gateway blocks nothing.
- A request of several snapshots is flattened first: a file that one adds and the next removes becomes one entry with
  both ends. The parts can then be checked in any order.

`LargeCommitTest` kills the sender after each of the commands.
