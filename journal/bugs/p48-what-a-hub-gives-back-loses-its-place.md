# P48: what a hub gives back loses its place

**Gone with [the old core](../the-switch.md).** `HotKeyAtAHubTest.theOldestOfThemAreAnsweredWhileItLasts` guards against it. As it was last described: While nodes send a much smaller hub more counts than it keeps (H53), it gives the rest back to be asked again. Old instances then have no precedence, so some wait for as long as that lasts, and the backlog drains slowly. A way round: give the log a heap like the nodes'.

Found by a reader of the fix for [H53](h53-counts-from-larger-heaps.md), and then shown in virtual time.

**Open.** Nothing is lost, and the verdicts come after the overload has ended.

**How it shows.** Nodes had 2 GiB and their hub 4 MiB. In each epoch 200 new instances each asked three members for 300 counts. After 290 epochs some of the first epoch's instances still had no verdict, though 11,000 later ones had.
A fifth of all had been answered, and each of those had cost ten that were given back. The backlog then shrank by only 150 to 200 instances a second. With a hub like the nodes, the first had their verdicts within the 50 epochs that the test allows.

**Cause.** A hub keeps the first answers of a message, and an obligation gets through only if every member's answer is kept. One that is asked again is a new obligation to the members, so it has no claim to come first.

**Why it stays.** Keeping the answers of the oldest instances would change who waits, but the members would still send what is thrown away. They should send no more than their hub can take, which is the change of the protocol that H53 needs too.

**Tests.** `HotKeyAtAHubTest.theOldestOfThemAreAnsweredWhileItLasts` is expected to fail. `andAreAllAnsweredOnceTheOverloadEnds` passes.
