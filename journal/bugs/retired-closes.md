# A retired node closed while instances waited for it

Found by the model that built the retiring of nodes, which [took it as a price](../what-added-nodes-broke.md#a-retired-node-that-falls-silent).

**How it showed.** A retired node closed after ten silent minutes. Its ledger then got status 409, and the instances that waited for its events were `undecided`, against V7.

**Cause.** Silence was taken to mean that nothing more would come.

**Fix.** A retired node closes by itself only once it has ended every epoch that can start or decide an instance of the versions before its retirement. That follows from the rules' windows and places.
Until then it is a silent node like any other, which only an operator gives up. A source had no way to close, so `skip` has `--as closed`.

To close once a disk runs short was the other option. It would still have made a missing node's instances `undecided`.

**Tests.** `NewNodesTest.aRetiredNodeThatWasLongSilentStillTakesWhatAnInstanceAwaits` and `RetirementTest`. `RetiringTest` had demanded the `undecided`. It now has an operator close the nodes, with the same assertions, and a second case in which they close by themselves.

**Cost.** A node that is retired after it has died holds back all journals until an operator closes it. So does one that a rule with no deadline can name by a field, once its ledger stops.
