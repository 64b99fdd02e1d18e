# W55: samples of released data

## The problem

A checkpoint stores an old instance as a formula over the planner's numbers for atoms, guarded only by a digest of the rules' text. With the operands of the `or` that
`implies` becomes swapped in `Lowering`, data of `647c8a0b` gave `met` for `broken` and the reverse. No golden test failed: those pin encodings, and none held a checkpoint.

## The choice

Whole data folders, written by the release and opened by real processes. Samples of single files would pin today's classes, which the next engine replaces.
Each sample carries the rest of its trace and the right verdicts, so the test needs no evaluator and knows only commands and HTTP. The four take under 1 MB, and the test about 70 s on four cores.
Keys and certificates are left out, since they expire. `up` makes new ones.

## What failed

- **The first three samples did not catch the swap,** though they hold old instances of `implies`. The planner numbers atoms as it first meets them, and an earlier rule had already
  numbered one of the two. In the sample `operands`, no two rules share an atom. With the swap, four of its nine instances of `implies` are inverted. Other reorderings were not tried.
- **Postponing needs many instances:** one for each 57 bytes of heap. With 48 MiB, 884,800 of a million were open and the rest postponed. With that heap in every process, the log refused
  all subscribers, so only the owner gets it. Its expected verdicts took 2.6 MB compressed, and the whole sample takes 66 KB with runs of indexes.
- **Waiting until two reads of the log are equal** did not end, probably because each read merges the partitions in another order. The script counts lines.

## Still so

Checkpoints still hold the planner's numbers. The test only makes a change of them visible.
