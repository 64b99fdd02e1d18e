# A gate for ledgers

## The problem

The engine refused a ledger for the keys of states, and for a monitor that was busy and a minute behind. A monitor that was full and idle slowed nobody, so its instances piled up in the journal until a disk was full.
But room is freed by later epochs, perhaps the refused ledger's own. So a refusal can be a deadlock, which the old core met twice (H6 and H65).

## The design

`IngestGate` is the old core's, with one more stage. `Overflows` tells it which event types start instances that wait for room. Other events, and empty epochs, are always taken.

| the instances that have no room | their ledger |
| --- | --- |
| have windows of 600 epochs or more | is not refused. The store takes them |
| wait because their rule takes too long to judge | is not refused. That rule is late alone |
| wait behind others that await a node which does not go on | is not refused. They are parked, and then stored |
| otherwise, while nobody awaits this node | is refused until there is room |
| otherwise | is refused for 2 s, and is then let in for as long as the overflow lasts |
| have waited for 1,200 epochs | is refused again, whoever awaits it |

The last row is new. In a real cluster nearly every node is awaited, so the old gate cost a ledger 2 s and then bounded nothing.
It cannot deadlock. Take the node whose first held epoch is the oldest. That epoch's instances read at most 600 epochs on, and every node that is refused in this way has saved 1,200 beyond its own first.
In case that argument has a hole, no batch is refused for instances for over 90 s.

## What failed

**To call a node late once an answer is overdue,** as the old core did. A room that overflows is full before its first window ends. The ledger is then paused, so no window ever ends by its epochs, and a silent node had another refused for the whole 90 s.
To remember a late node for 600 epochs did not help, since it had never been seen to be late.

So the gate needs proof that a pause will help. Twice a second, an owner with an overflow samples one instance of each slab and job, and probes the nodes that it awaits. They must have reached the owner's epoch, and go on at nearly the usual pace. With epochs far longer than 100 ms they seldom seem to, and only the last stage holds.

**To end an overflow at the first review that did not show it.** One slow probe hid it, and the ledger then had to insist again: up to four times in 45 s in `BacklogTest`, whose verdicts came too late. An overflow now ends after 5 s unseen.

**`status` blamed a rule as costly** when its instances were held behind others that awaited a silent node. `SmallHeapTest` showed that. It now names only the node.

## Tests that changed

Two tests of the old core filled a node with deadlines of a day, for which no ledger is refused any more. `BackpressureTest.aFullNodeTakesTheEventsThatEndItsInstancesAtOnce` and `SmallHeapTest.aFullNodeSaysHowToAbandonARuleAndThatMakesRoom` now use 500 and 590 epochs, and assert the same.
`aLedgerThatNobodyWaitsForStaysRefused` had a window of 600 epochs, the shortest that the store takes. Since the store takes those at once in a shortage, that ledger needs no refusal. The test now has 599, and its neighbour checks that 600 is let in.

## One gate

The rule for a busy monitor lay outside the gate, so the simulator never ran it, and a slow hub slowed nobody. `IngestGate` now gives every reason of a monitor's, and `status` repeats it.

| what is short | the ledger is refused |
| --- | --- |
| room for instances, or for the keys of states | as above |
| the monitor's own time, or its log's | while it is over 600 epochs ahead. A monitor is short of time if for a second it has mostly had work left, unless it is held up by an absent node |
| the time of a hub or node that it asks | while it is over 1,200 epochs ahead of an instance that has waited 30 s for a [slow peer](a-slow-peer-is-not-absent.md), if the nodes that it awaits have its epochs |

Epochs with no events are now always taken. In `OverloadGateTest`, at about twice the load, the ledger is held to those leads. The last 100 s gave 2,864 verdicts with a slow owner and 2,304 with a slow hub, and the first 2,316 and 2,104. A slow log has no test.

A probe now stays open, and says how far its node is. That ended [refusals in vain](bugs/a-node-that-fell-silent-ahead.md). Three things failed on the way:

- **To probe every awaited node.** Under a slow hub all owners did so at once, for every member of their groups. An owner now probes a sample of about 16, those known to be late first. So it can be refused in vain, for up to 90 s, if the sample misses a node that has stopped. `BackpressureTest.norDoesOneOfTwenty` shows it, as **unprobed-node**.
- **Probes of 200 epochs, sent when needed.** They queue at the slow hub like all else, and were out of date when they came back.
- **To call a node stopped after 1 s.** Two full nodes that await each other then hid each other's overflow before either ledger had insisted for its 2 s, and got 212 epochs of 500 through. It is now 3 s.

## A failure that was not the gate's

`SilentLedgerTest` once gave up waiting for a save, and we suspected the gate. But the test fails at once on a 429, and it got none.
Every test process on that machine had logged nothing for 4.5 s, and then leaders stepped down in all that ran clusters. Node `a` had a new leader a second later, which had 2.5 million instances to replay. A stand-in that is catching up keeps the lead for up to a minute. The test posted only to the first process, and did not follow its redirect.

We froze the test's process for 4.5 s at that point, once for each way of posting:

| the test | answers after the freeze |
| --- | --- |
| posts only to the first process | 503 for 0.7 s, then 307 for 22 s, until the lead came back |
| follows the redirect, as a ledger must | 503 for 0.7 s, then 200 for all 40 batches |

So the test now follows the redirect, with the same workload and limits. It also fails at once on any answer but 200, 307 and 503. It no longer fails just because the lead stays away for a minute.
