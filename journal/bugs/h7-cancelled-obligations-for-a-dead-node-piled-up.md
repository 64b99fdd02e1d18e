# H7: cancelled obligations for a dead node piled up

Found by the review of `79f4c43`.

**How it showed.** Under "captured at the primary or the backup", a dead primary ran its asker out of heap. With a group, it filled the hub's room and got the asker refused with nothing open.

**Cause.** The backup met every instance at once, so nothing ever waited for the primary and it was not found to lag. Its obligations were cancelled, but left `Asker`'s queue only when a message was
written, and a dead peer is written none. A router also kept one `WatermarkHold` for each message that it had forwarded from.

**Fix.** `Asker` clears its queue out whenever half of it is cancelled. `NodeLink` keeps at most 2,048 holds for a node, and makes the last one stricter instead of adding more.

**Test.** `DeadAlternativeTest` weighs the asker and the hub. It fails without either change.

**Cost.** None in a healthy cluster.
