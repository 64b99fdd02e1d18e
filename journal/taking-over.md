# Where the time of a takeover went

**Problem.** Losing a settlement node's machine had delayed the verdicts that needed it by 2.6 s at 76849c6, and by 5.2 to 6.5 s at 0ac0ee1.
Losing a log leader had cost 3.5 and 4.6 s. After a power loss of everything, the log had a leader only after 13 to 21 s.

A lost machine is silent, so we stopped a process with SIGSTOP: `one-settler`, 10 nodes, 60,000 events a second and 5,000 rules, all on four
shared cores. The settlement node went at second 28 or 29 and a log leader at 42. Two runs of each build, none wrong.

| | as 0ac0ee1 | 5e42bf4, 7a1cfe3 |
| --- | --- | --- |
| the settlement node has a new leader | 0.94, 0.95 s | 0.58, 0.59 s |
| slowest verdict that needed it | 2.43, 2.56 s | **1.60, 1.60 s** |
| slowest that did not | 0.46, 0.46 s | 0.54, 0.46 s |
| the partition has a new leader | 0.66, 1.04 s | 0.64, 0.69 s |
| its slowest verdict | 3.07, 3.20 s | **1.09, 1.22 s** |

The changes below were measured together, except the election. None has been measured on separate machines or in a burst.

## The parts

- **The election.** Ratis's follower sleeps a whole timeout before it looks, so a silence may take two to notice. And if the follower that
  stands first is behind, it waits out a third for the lost leader's vote. Now `ElectionTimer` watches the silence itself, asks the other follower,
  and has Ratis stand at once. Thirty failovers of `StorageBenchmark`: median 968 and worst 1,540 ms before, **672 and 684** after. The price: a leader that
  stalls for 0.7 s is now always replaced, where it used to have an even chance. A shorter timeout in Ratis was not tried, since a leader steps down by the same one.
- **Replaying the journal.** A successor works through all events since the last checkpoint, which could be 30 s old. So the cost depends on
  *when* the machine is lost. The run that took 2.6 s was cut in its tenth second, and the slower one at full size near its end. That the lanes and receipts were to blame was our first
  guess, and we found nothing for it; that the checkpoint's age was is an inference. A node with replicas now takes one after 250,000 events.
  Followers that run the settler all the time would triple its work, and were not built.
- **Subscribers.** A relay gave a silent leader 1.5 s. If the others then still refused, it went back to the silent one for 1.5 s more. Now a
  read that follows leaves after 750 ms, and a relay asks the next replica while it still waits for the last.
- **Compiling.** A process that only followed had never planned the rules. It now does so ahead, on its spare thread.

What is left, from one run with a throw-away trace, in seconds after the loss:

| 0.58 | 0.60 | 0.65 | 0.69 | 0.73 to 0.97 | 1.16 |
| --- | --- | --- | --- | --- | --- |
| stands | leads | has its lease | has replayed 13 epochs | owners ask 57,000 obligations again | has caught up with its ledger |

Its slowest verdict took 1.47 s, since that was on its way already. The last half second is spent in code that the successor has not yet compiled.

**A wrong reading.** The first run seemed to show elections of 1.7 and 1.9 s. Our script had printed the second before the one in which it stopped the process.

## Thin letters

A letter lost on its last hop waited up to 4.6 s for its writer to miss the acknowledgement. Now the node gives its hub a receipt, on a packet
that goes anyway. If none comes in 500 ms, the hub sends the oldest packet again as a probe, and the receipt for that shows what else was lost. At 400 simulated nodes
this costs 0.005 bytes an event, a hundredth of a point, and no packets; the shares stay 6.8, 0.73 and 9.4% with local journals.

That left one hole, which `faultcheck --scenario partition --seed 9031` found: a hub that loses a letter and is then lost itself. One region's verdicts took 2.77 s when its hub went mute. Now writers
repeat what a hub vouched for when they hear of its successor, and the same scenario gave 0.93 s. Doing so as soon as a hub seems silent was not built: on an overloaded cluster it would add load.

Both runs held every promise. Their first 80 s overloaded the four cores. The slowest verdict that did not need a deaf log leader took 1.05 s in one and **1.62 s** in the other,
against 1.5 allowed. Those asked a settlement node whose own hub it was.

## After a power loss

The log was not slow to elect. A leader counts only once it has applied its log since the last snapshot, with cold code, and a quiet partition took one only every 16 MiB: about
a quarter of an hour. We restarted the three replicas of a partition with two minutes of the fault check's log and 15 changes of rules, on one core together.

| | they listen | one leads |
| --- | --- | --- |
| as 0ac0ee1 | 9.4 s | 22.1 s |
| with a snapshot after 2 MiB or 4,096 entries | 10.2 s | 18.0 s |

So the wait after listening fell from 12.7 to 7.7 s, and no longer grows with the time since the start. On four cores it fell from 3.4 to 2.1 s, with the first limit below. In a third restart,
about half of what is left went into starting Ratis, before any vote. These had no start-up cache.

The first limit was 1 MiB (0226a96). Each snapshot seals a chunk, so by arithmetic that would have doubled a busy partition's files. Now only quiet ones have more:
one every minute or so. A snapshot still lists every chunk, and so grows slowly unless a retention is set.

## Two healthy seeds that were late

- `-8311724`, `changing_healthy`, 569 ms. On an idle cluster a version starts at the next epoch, and here the ledgers began 7 ms before the change. The hub that
  got its first rule asked nobody until its spare thread had compiled it, 300 ms later. It now asks at once if the start is near.
- `-273000520`, `healthy`, 502 ms. The verdict stood behind 2 MiB of evidence with huge texts, and only 1 MiB could be in flight: three round trips. The window is now 3 MiB,
  which holds the longest text. Enough such evidence will still make a verdict late.

`-328` was no longer late. After the fixes 950 fresh extreme seeds were on time: 400 `healthy`, 400 `changing_healthy` and 150 `pooled_healthy`.

## Going round a tunnel that stands still: not kept

A pair of machines sometimes holds its packets for 0.2 to 1 s ([delay-tail.md](delay-tail.md)). A verdict has about 190 ms to spare at the p99, so to go round in time, a sender must
miss a receipt within about 150 ms. Today's receipts wait up to 300 ms for a ride. We measured only the price of prompt ones, with a throw-away build in which every letter
gets one within 60 ms, at 400 simulated nodes and with local journals:

| receipts | packets a second | byte | message | total |
| --- | --- | --- | --- | --- |
| ride | 13,500 | 6.8% | 0.73% | 9.4% |
| within 60 ms | 21,900 | 7.5% | 1.18% | **10.3%** |

That breaks the tenth, and 0.45 points would take the replicated message share from 1.6% past 2. Direct flows alone would cost about half, and are a third of the packets; a node's records have no
other way to their hub in any case. So a stalled pair still makes verdicts late, by as long as it stalls, up to about a second.
