# Writers and watermarks

**The problem.** At `2ac8620d` no check had found a wrong verdict with ledgers, which state their seals and number their batches. With sources, one ordinary fault or none called paid sales `broken`
([W201](bugs/w201-a-refused-post-left-no-gap.md), [W202 and W211](bugs/w202-a-writers-times-leapt.md), [W204](bugs/w204-ids-expired-under-an-open-epoch.md), [W205 and W206](bugs/arrival-paused-relay.md), [W207](bugs/w207-a-restatement-lost-keys.md)).
Each kind of source inferred its seals in branches of `LiveSource`, which had 713 lines. The round before had patched such cases one by one, and the module had grown by two thirds.

## One place decides

`Sealer`, of about 50 lines, ends an epoch once the clock and the least watermark have passed it and no doubt is awaited. A `WriterPolicy` for each kind gives the watermarks. `SourceState` has the stored layout. `LiveSource` went to about 450 lines, and asks only whether it serves a topic, in two places.
The module as a whole grew, since exact writers and doubts are new.

| option | outcome |
| --- | --- |
| a new stored record for each policy | Not built. A source may change its kind, so each policy would have had to read the others' records, and the readers of seven older layouts would have stayed |
| the old layout, with tagged items at its end | Kept. No stored time is as small as a tag, so old positions read as they did, and the samples of levels 1 to 7 needed no new reader |

## Exact writers

They get a ledger's contract, with times in place of epochs. These choices were made by argument, and checked by the simulator of sources.

| question | choice | what was wrong with the other way |
| --- | --- | --- |
| How is a repeat known? | By a digest of its number, query and body. The last is in the position for ever, and others are kept like ids | By number alone, a writer that restarted at 1 would get 200 and lose its records. Sixteen digests for each of 1,000 writers would add 190 kB to each seal |
| From when does a writer vouch? | From the earliest time in its first post | From the source's start: a writer that is deployed five minutes after the cluster would prove those minutes empty |
| Does `skip` move a writer's `until`? | No. Its backlog is saved late, into or after a gap | Each client would have had to drop records |
| May an ended writer return? | No | Its time was sealed as empty, so a cut just after its return would change verdicts |
| Who is in the set? | Those listed, and those that have posted | While `sources.json` is changed machine by machine, a leader with the older list would seal without the new writer |
| How long is a restore's gap? | Up to `max_ahead` after it | A lost post may hold any time that the node would have taken |
| Are a 409 and a position read from memory? | No, each first saves an empty entry | A deposed leader would tell a writer that its posts were lost |
| What of records that a lost journal was judged on? | The writer's `until` is raised to there | Saved as late they would count twice, and passed over they might be acknowledged and never judged |

## Doubts

A doubt is a span of time that is waited for for `retry`, and ends as a gap unless what was missing has come. Doubts are saved as they change, since a refusal is often followed by a failover, and a successor that could not withdraw one would leave a gap where K1 promises none.

**When is a leap in a writer's times a hole?** A dropped backlog and a lull look the same, so the rule only asks how unlike the writer a leap is. We ran a Python copy of the rule on 2,000,000 posts of a healthy writer with random, exponential pauses and no ticks.
Each cell has the needless gaps a day, and the needless waits a day.

| pauses that make a gap | posts remembered | mean pause 0.2 s | 1 s | 2 s | 10 s |
| --- | --- | --- | --- | --- | --- |
| 3 | 16 | 0 / 1,156 | 3.5 / 540 | 120 / 297 | 58 / 70 |
| 5 | 32 | 0 / 538 | 1.6 / 146 | 3.4 / 74 | 0.7 / 15 |
| 5 | 64 | 0 / 163 | 0.5 / 36 | 0.5 / 18 | 0.1 / 4 |
| **10** | **64** | 0 / 163 | 0 / 36 | 0 / 18 | 0 / 4 |

A needless gap makes states unknown, so we took the last row. A needless wait delays verdicts by about `retry` less the lateness, plus twice the hole. That is the price of this design: with a lateness of 1 s, the default `retry` and no `until`, the fastest of these writers is late for 2% of the day.
A writer that is busy for ten seconds and then idle for ten, and says nothing meanwhile, gets a gap. No rule can spare it and catch a shipper that dropped those ten seconds.

**A wrong guess.** At first only holes longer than the lateness were waited for, since shorter ones seemed to be covered by it. The simulator found three seeds in 2,000 where a cut of 9.5 s, and the shipper's pause after it, added up to more than a lateness of 10 s.
It also found a post that kept arriving for 140 s while its answers were lost, and was then saved again. A repeat now renews its ids.

**Who notices a silent process?**

| option | calls a second at 400 nodes | outcome |
| --- | --- | --- |
| each source calls the processes that have passed its posts on | few | Kept, for a link that is cut between just those two. Alone it missed W205 |
| each source calls every process | 800,000 | Not built |
| one process calls all, and every source asks it | 4,000, all at one process | Not built. Its own silence would need a second |
| a ring, in which a silence is announced once to the sources' seats | 2,000, five at each | Kept. It runs only in a cluster with a source over HTTP that is not exact |

The figures are counted, not measured.

**What it costs.** One run each of `faultcheck/run --scenario pause --sources http --nodes 4 --rate 200 --lean --seed 27000`, whose `retry` is 3 s, on four cores of a busy machine. No run had a wrong verdict. These are the median delays, in ms, of the verdicts that do not need the paused process.

| build | a region's leader is paused | a settlement's | a partition's |
| --- | --- | --- | --- |
| `2ac8620d` | 236 | 253 | 717 |
| the ring, with its second of noticing added to the wait | 4,225 | 2,120 | 1,902 |
| the ring, waiting just `retry` | 3,320 | 1,293 | 1,395 |

So every source that guesses now pays for any process's silence, which is one more reason for exact writers. All three runs failed `back-in-time` in the first pause, with delays of 5.6 to 6.6 s against 5, while the cores were fully busy: a failover and the hold of `retry` after it add up to that.

## What no design can know

A process acts on its disk, its clocks and its messages. Take a rule that a sale is paid within 5 s. In each row, all of those are equal at every running process in both runs, up to the moment at which the promises demand `broken` in the legal run. So any design gives it in the other run too.
To wait for ever, or to say `undecided`, would break promise 4 in the legal run. To take the verdict back would break promises 2 and 3. Exact writers escape, because their legal run differs: it has a post that says `until`.

| assumption | the legal run, in which nobody pays | the other run, in which the sale is paid |
| --- | --- | --- |
| No event is later than the lateness, or lost with no sign | The writer ticks each second | It ticks just the same, while the payment's post is held up or dropped outside the cluster. More in [late-event](bugs/late-event.md#why-no-design-can-do-better) |
| A failed post is sent again within `retry` | The node is away for 3 s, and ticks then resume | The payment failed in those 3 s, and its writer sends it after the verdict, or never |
| No post is sent to a process that has long been silent | One machine has been dead for an hour, and verdicts must come without it | The payment hangs there |
| By arrival, nothing holds a post up unseen | The writer is idle | Its post waits in a network, or gets 401 for a token that was never in use. A stranger can send such a post in the legal run too, and must not be able to make a gap (A3) |
| `"any"` knows its writers | There is no such writer | It is cut off before its first post |
| The clocks are right at first | [The cluster begins an hour later](seals-that-were-guesses.md#what-no-process-can-tell) | All clocks are an hour ahead |

The same argument, the other way round, shows that three costs cannot be avoided. By arrival, a failover or a [silent process](bugs/old-relay-blinds-states.md) must leave a gap, since the run in which it put a post off looks the same. And [an idle source of `"any"`](bugs/idle-any.md) must stay behind after a reboot.

The bounds of one second, one minute and `retry` are choices, not part of the proofs. Any design that gives verdicts has some such bound, and a run just beyond it.
