# Source layout

## The problem

A design review (by a model) counted 18 modules at the root, 83 files in the store's one package and 64 in `catalog/table/state`.
77 file names were used more than once: there were five `Connection`s. The command line was called `node/client`, and the journal's 76 designs
lay among 292 bugs. Names such as `Pacts`, `Kinship`, `Landing` and `News` told an engineer from another database nothing.

## Options

- **Move a module at a time, by hand.** Every other change in flight would have been rebased once for each module. Not tried.
- **Search and replace.** That cannot tell five `Connection`s apart, or know which package-private members a split exposes. Not tried.
- **One scripted commit, driven by the compiler.** Chosen. A throwaway program attributed all sources with javac's tree API, and recorded each use of a
  top-level type and each reference to a package-private member. A table of old and new names then gave the renames, the imports, and the
  smallest set of declarations that had to become public.

## What it cost

About 1,000 declarations became public, since Java has no visibility between a package and the world. The packages of `store` and of `catalog` use
one another in both directions, so they are a table of contents and not layers. Only modules are layered, and `LayeringTest` enforces that, the limit of
30 files in a package, and unique file names.

The Java client's documented classes kept their names and packages.

## Wrong guesses

- The local cluster looked like a part of the command line alone, but a node uses `PortRange` and `LatestDirectory`. They went to `runtime` and `server`.
- Torture and the benchmarks used each other. The three classes that strike a process went to `bench/faults`, and `torture` now depends on `bench`.
- `Steps` and `Futures` were meant for `runtime`, but `model`'s own interfaces name them, so they stay until the write path no longer needs them.
- `down` knew a node by its main class, which moved. It now accepts any main class of ours, or an upgraded clone could not have stopped its old nodes.

## What moves alone could not reach

The two HTTP servers each know their own routes and authentication, so a shared `http` module needs a redesign. `admission` is in `base` but
wraps `replication`'s `Groups`, to queue commands at the gateway.
