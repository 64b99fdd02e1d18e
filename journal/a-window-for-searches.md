# A window for searches

## The problem

Rules that search a group of hundreds [collapsed at full size](where-the-time-goes.md#a-searching-workload). A model's review found that nothing made an owner wait for a router, and that its reactions to lateness added work:

- The limit on a backlog counted only what was opened in the last 2 s.
- A router that was slow to answer passed for absent members. Owners cancelled, parked, and sent a probe for each member of each awaited set.
- A few parked instances took all the open instances of their epochs to the store.

## What closes the window

| option | why or why not |
| --- | --- |
| Stop declaring epochs | The simplest, and it costs no byte. But it stops every rule. |
| The oldest window that a router has not **covered**, as the review proposed | Not built. Coverage also stands still when a whole group's ledgers lag or pause, and then the router names nobody. One pool whose sources are 5 s late would delay every searching rule for good. A rule with no deadline is never covered at all. It needed a state for each place, and an escape by time. |
| A probe through the router, about the owner itself | Not built. It would overtake searches that wait for a feed. |
| **The oldest search that a router has not taken up** | Chosen. The router answers an overdue search once it has routed it, which needs no new message. No ledger can close this window, and a router throttles its owners just by leaving batches in its queue. |

Its price is that it does not bound what waits for slow **members**. That is left to the rooms, and to [parking](a-backlog-behind-slow-settlers.md).

A healthy owner asks for no receipts. It times one search at a time, and marks its searches overdue once that one's answer is 11 epochs late.

## Where the backlog waits

`HeldRules` has a queue for each rule, and its other users take a held instance for a shortage of heap: they hasten the store, and evict. So `WaitingSearches` only notes which entries of each epoch were opened without their searches, and a second pass opens those. An instance takes nothing beyond the pending set.

There is one such cursor, and not one for each router, which would decode each epoch once for each of up to 128. So the slowest router paces all keys, unless it is absent.

## Measurements

The workload is `random` 91006 with 120 nodes, 8,000 events a second and 1,000 rules, for 64 s, in the simulator. A unit of work costs 25 times the usual, and a packet the usual, so that hubs are 0.6 to 0.7 busy, mostly with rows. Every monitor is five times slower from second 5 to 50. These are counts, which repeat.

| | most instances in the heaps | the backlog is gone | nodes' work, millions of units | monitoring MB |
| --- | --- | --- | --- | --- |
| no slowdown | 9,342 | | 5.7 | 69 |
| before, at `58d61bf8` | 543,961 | 51 s after the slowdown, and 37 after the load | 25.4 | 110 |
| all the changes of routers and stores that came with this, and the window held open | 422,397 | about 13 s after the slowdown | 7.2 | 64 |
| **with the window** | 58,682 | about 7 s after it | 6.1 | 50 |

All 1,034,896 verdicts of the last row were compared with the oracle's. With 60 nodes and the first window alone, before routers had changed, the heaps had at most 30,108 instances against 184,133, and the backlog was gone after about 7 s against 15.

A healthy run of those 60 nodes at the usual prices is the same to the byte and the millisecond with the window and without.

## What went wrong

- **Reading each epoch twice** added 28% to an owner's work in `OverloadTest`. A backlog now keeps its decoded events while they fit in a 32nd of the room.
- **One window for new and recovered epochs** made the new ones wait behind a successor's old instances: 22 epochs in `HubRecoveryTest`, which allows 20. Each has its own now.
- **A fixed width** limits a long and thin backlog to 22 epochs a round trip. It now doubles while receipts come within half a second and show that members have answered.
- **A starved router passed for absent.** With steps of 4 to 7 s it was silent for longer than the 4 s that we allowed, and each silence let the backlog through: 184 epochs in flight in `SendWindowTest`, as with no window. To go by how long receipts take gave 102, since the first comes late. It is now allowed three times its longest silence, up to 32 s, which gives under 50.
- **A backlog in slices looked too thin to feed,** so routers forwarded it to every member. They now feed it in passes.
- **The first window did not stop the collapse at full size.** Routers were forwarding, and the store began to take short rules at epoch 300.
- **Nor did the second.** Our simulated hubs had room for all fed keys, and real ones have not. Owners are at different epochs, and each needs receipts from all routers. Routers served them in order of arrival, so they threw away what a pass had fed ahead before its owners came back, and members fed the same epochs again and again. With hubs of 48 MiB the run above shows it: the backlog stood still after the slowdown, and nodes did six times their work. A window needs routers that serve the lowest epoch first. With those, that run ended 4 s after its load and not 36, with 6.8 million units at the nodes and not 37.
- **Owners parked what a router only kept waiting** for such a pass: 5,709 instances at once in that run. While the window is closed they now do so only after 32 s of silence, which gave 652.

## At full size

With the window and those routers, `random` 91006 on 320 cores gave 246.97 of its 247.11 million verdicts before its last driver gave up, 81 s after the load. Seven of eight drivers were done within about 40 s of it. Under load it kept about half the pace, and the hubs' threads waited for a core longer than they ran.
A fresh seed, 93117, gave all its 180,675,718 verdicts, and all were right, but the last came over 100 s after the load. The aim was 15 s.
The tail of 91006 was the busiest node, with 1.3 cores at work. Soon after the load its profile had two costs that only late instances pay:

| cost | share of its monitor | change |
| --- | --- | --- |
| One window with no end brings a batch the closes of all members, and each row was compared with each | 10% | Rows that end before the first are passed over |
| `nodes(...) <= 1` went to the evaluator whenever a member was late, and again whenever one moved | up to 17% | An `Outlook` now says whether one or two late members rule a proof out, and the instance then sleeps |

In the simulator, with 40 nodes and the busiest paused for 28 s, that rule's evaluations fell from about 185,000 to 63,000. Neither change was measured at full size by itself.

## What it did not replace

| mechanism | why it stays |
| --- | --- |
| Turns | We deleted them, and 600 crossed seeds, 100 cramped ones and 73 tests of full rooms passed. But when all ledgers pause, instances that wait for room then never get verdicts that the saved events prove. `DrainingTest` now shows that. Turns no longer come while a backlog drains. |
| Postponement | It is for instances with no deadline that fill the log, whoever they ask. Stored pending sets have postponed epochs. |
| `SlowPeers`, `Overflows` | They still serve settlers and named members. The gate needs no probes for a slow router. |

## What is left

- While a member is named as late, hubs did three times their usual work in that run.
- An instance that is parked for a member is asked again, and the whole group feeds its epochs again. After the busiest member's pause of 40 s, that took 11 s, and new searches waited meanwhile.
- `status` calls the largest waiting rules costly. It does not name the hub.
