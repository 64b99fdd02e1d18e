# Costly rules, hot keys and long absences

## The problem

An outside attack found legal input that stalled or killed nodes.

| input | before | after |
| --- | --- | --- |
| 23 nested `unless` | passed `check`, then compiled for minutes | 60 compile and run in a backtest of seconds |
| one key with 40,000 requests and 40,000 acknowledgements a second, for 10 s | a canary rule stalled for over three minutes, and removing the rule did not help | the canary stayed 2 to 4 epochs behind. Within 9 s of the removal the settler was idle |
| 40 random rules with wide windows, 14,000 events | a cluster took over five minutes, and a backtest 217 s | 24 s with the start of 13 processes, and 34 s. The same 75,346 verdicts |
| a silent ledger, 27 million obligations | its node died with a heap of 3 GiB | with 1 GiB it held 26 MiB after 5 million, and 227 MiB resident at the end. Nothing was refused, and all were met |
| holds with a deadline of a day | the lead bounced between replicas at 6 to 8 million | refused at 1.28 million with 3 GiB. Empty epochs were still taken |

The times are from a machine that was busy with other work.

## Nested formulas

`f unless g` was `(f until g) or always f`, which has `f` twice. Its dual has `g` twice, so it became a claim of its own. We took that to be the
whole fix, and it was not. With the nesting on alternate sides, 23 levels still ran for over 40 s on 60 epochs, and so did six levels of
`always eventually`: the residual doubled as it unfolded. A decision diagram would keep it small, but residuals are saved and shown as formulas. So a residual that
would pass 128 claims is not unfolded, and is judged on sets of epochs instead. Those cases take under a second or a few. The price is that such
an instance keeps its sightings, and holds the journals back, until it is decided.

The limit on size is in the compiler and not in the planner, because only the compiler knows the line. The largest legal rule set plans in between 300 and 600 MiB.

## Hot keys

One progress mark speaks for all of an owner's obligations, so a settler cannot simply fall behind on some. We weighed three ways out.

- A second, slow settler and stream. That is a second copy of the most delicate code.
- Shelving the whole case. Other rules of the same event would be late with it.
- Letting the settler decline single obligations, to be asked again from where it got to. This reuses what a restart already needs.

We built the third. It also bounds a settler's heap, which had needed a mechanism of its own. Holding letters back would have done that too,
but it blocks the answers in the same stream.

## Costly progression

Our first guess was that the timeline was slow. Sharing its leaves between the trials of a forecast, and merging tallies in one pass, gained
about a fifth. The real cost was that an instance was judged afresh for every sighting. In a queue, its news piles up and is judged once. A backtest has
no shortage of time to bring that about, so it gives costly rules a tiny allowance on purpose.

## What the simulator found

- A hub that had run out of room never started again once every node had closed.
- Cases were shelved and reopened for ever, when two clocks took turns to say what was overdue.
- A declined fingerprint that met another key used up the credit each time, so two obligations starved each other. Retries now carry whole keys.
- A hot key at a group of eight filled the owner's room in 21 epochs, long before anything counted as overdue, and the canary stopped with it.
- Canaries missed the promise by 1 to 300 ms, for several reasons. One sighting woke every open case in one step. Checkpoints and reopening were sliced by cases and not
  by their cost. News waited for company although the slack was needed.
- A rule was named, caught up for a moment, and so was not given up when it was removed. It now stays named for 30 s.

## What is left

- One turn of one instance, one progression of a rule of `on epoch`, and one epoch of new cases cannot be interrupted.
- The changes of a node's states are kept back to the floor, which stands still while a node is away. That is 8 bytes a change.
- Watches on one hot key of a state are not charged, and the estimate of a case's heap leaves its sightings out.
- The log's heap is bounded only through its owners' shares. With over 32 nodes in a partition those add up to more than a third of it.

## Overdue subformulas

At 80054f8 the fault check's `hot-key` failed on a busy machine: another rule on the same nodes was up to 2.5 s late. It would have been easy to blame the load. We first guessed that the cause was waking
all the readers of a hot obligation in each epoch, and built a list that skipped those in the costly queue. The scenario still failed with that, so it was dropped before it was committed.

A profile then showed five sixths of the owner's time in `WatermarkWaiters`. The costly rule's instances had travelled as subformulas, and their settler was far behind with them. Each watermark made
the owner look at every one that was overdue, though no watermark can end a subformula. They now wait in queues that watermarks leave alone. In one run at a load average of 60, the other rule's worst delay was then 451 ms.
`OverdueSubformulasTest` counts the owner's work. Obligations that are deferred or not yet covered are still looked at again and again, which shows in the profiles of owners that are late.
