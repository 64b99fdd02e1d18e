# A small rule took turns beside a large one

Found by a model that tested the fix of [H65](h65-open-holds-fill-a-node.md).

**How it showed.** On the default core, a small rule with a deadline of five minutes was 8 to 44 s late beside holds that filled its node. In 0.2.0 its instances had stayed in memory.

**Cause.** Every instance that looks over 600 epochs ahead took turns, whichever rule had filled the room.

**Fix.** Instead of leaving memory, an instance with a deadline stays if its rule is small: under an eighth of those that wait are its own, and they would fit in an eighth of the room. All that stay so are held to that eighth.
Our first try asked this in each place that chose who leaves, missed one, and failed the test. It is now asked as an instance leaves.

**Test.** `TurnsTest.aRuleWithFewInstancesAndADeadlineOfFiveMinutesIsOnTimeBesideThem` fails without the fix. The case was not run again on real processes.

**Cost.** The large rule's turns have up to an eighth less room. A rule that outgrows that eighth still takes turns, and so may a small one's old instances once [after a failover](p2-failover-with-many-open-instances.md).
