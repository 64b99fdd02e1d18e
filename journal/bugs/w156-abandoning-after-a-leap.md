# W156: abandoning after a leap gave up new instances

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** One ledger leapt an hour ahead while the others were silent. A rule at other nodes was then mended with `--abandon`, and 100 of 100 later sales were `undecided`.

**Cause.** Abandoning covers the old form's instances until the change starts, which is after the furthest node. The guard of [W53](w53-a-late-change-abandoned-new-instances.md) counted only waits for a look-back.

**Fix.** The change is also refused if the furthest monitor is over 600 epochs ahead of at least half of the ledgers that are sending. Silent and refused ledgers do not count, since abandoning may be what frees their nodes. To end an abandonment at each node's own present would be exact, but needs an epoch for each node in every version and both cores; it was not built.

**What is left.** A ledger that is far behind, and silent or in a minority when the change is made, still has its instances up to the change's start given up. `aLedgerThatWasSilentAtTheChangeLosesNoLaterInstance` is expected to fail.

**Tests.** `AbandonAfterLeapTest`.

**Cost.** After such a leap, no rule can be abandoned until the others have nearly caught up.
