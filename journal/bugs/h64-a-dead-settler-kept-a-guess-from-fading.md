# H64: a dead settler kept a guess from fading

Found by a reader of the fix for [H47](h47-one-large-instance-stopped-all-turns.md), and then shown in virtual time.

**How it showed.** A settler died while it read its journal for one instance's turn. A large instance then left memory, and as in H47 no other turn began. A small instance that did not read the dead node got no verdict.

**Cause.** The guess at the next group's size faded only while no group had a turn, and a turn lasts for as long as its settler has deferred an answer.

**Fix.** A turn that has lasted for over 130 s no longer keeps the guess from fading. News alone cannot prolong one so far.

**Test.** `LargeTurnTest.norDoesItBesideATurnThatWaitsForADeadSettler`.

**Cost.** Beside a turn that is that long for a good reason, another large group may begin its own, and evict newer ones meanwhile. The turn that waits for the dead settler keeps its room until that is back.
