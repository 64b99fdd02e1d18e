# Attacking first triggers, posts' keys and starved leaders

A model that wrote none of these changes read them, and ran them on real processes with oracles of its own. It found one false verdict, in a change that was then left out. Each run was made once, on four shared cores of an overloaded machine.

## A rule that comes with its trigger

Each change [declared an event and added a rule on it](bugs/a-rule-started-where-its-triggers-were-passed-over.md). Most had records of that type begin within 1.2 s of the request, and a pause, kill or planned stop of a node's or the log's process. Verdicts were compared with the acknowledged records epoch by epoch, and by arrival within the bounds that the writer's clock gives.

| sources | changes; made | records in a rule's time | result |
| --- | --- | --- | --- |
| exact, named writers, by arrival and Kafka | 22; 12 | 2,217 | none lacked its verdict. 23 that arrived in a gap just after a rule's start were `undecided` |
| named writers, any writers and Kafka, with a lateness of 10 s, upgraded from `2ac8620d` | 12; 3 | 497 | none lacked its verdict |
| the first two of those, with a type that the earlier release had passed over | 1, asked for every 3 s | none | refused, also after a kill, and made once it started after those records |

A change that was made took 6 to 8 s, and once 10 s with a source paused. Every refusal named a type that had been sent, or came with a fault, but for one 503 just after the upgrade. Posts waited for up to 5.6 s. No network was cut.

## A post that is known by its key: a false verdict

A change would have withdrawn the doubt about a post that was cut short, once its `Idempotency-Key` was saved. Unique keys gave the right verdict in all 12 cases. But take a writer with one fixed key, which is harmless at a source with an `id`. Its leader distrusted the key, and still saved the doubt under it. The successor had seen no reuse, and withdrew the doubt at its first post. So a dropped post gave `broken` in place of `undecided`, in both of two failovers. [The change was left out](bugs/a-post-that-returned-left-a-gap.md).

## Instances of `on epoch` that are judged only on news

Seven rules had windows ahead and behind, a count, a sum, `every` and an endless `until`. One of three nodes fell up to 80 s behind, and went on in steps. Another had gaps. The log's first process was paused and killed, and the late node killed. At eight checks, a three-valued oracle said which verdicts the saved events already proved. None was late or wrong, of 8,246 at the end. No rule read a state.

## A starved leader

Three nodes gave about 2,000 verdicts a second. A starved process was held to one core, with a low priority, beside busy loops. All 1,807,416 verdicts of four runs were right, and none was missing or repeated.

| starved | leads |
| --- | --- |
| all, until status had no node's progress for over a minute. This was before an heir needed ample room | none moved |
| one node, severely, on the same build | an election after 7 s, and one hand-back once it was relieved |
| one node, so that it was 2 to 4 s behind | handed over after 29 s. It took the lead back after its rest, once it was relieved. When the heir was killed meanwhile, two nodes had no leader for 16 s, since a majority needed the starved process |
| the log's first process, then all, with a pause in each | **many moved**, though none for strain |

The first run was too mild to put anything far behind, and is not in the table. In the last, the host stole a fifth of the cores' time.

- With one process starved, three others handed over within 2 s of each other, and again half a minute later. That fits the older rule for a slow disk, which they shared. But the log gives no reason for a hand-over, so this is not shown.
- With all starved, three stand-ins handed back after a minute of leading, which fits the older rule for seats that are alike. One leader lost an election just before the pause. So an overload of this depth can still change a leader.

## Found by reading, and since mended

- A seat that rested after a hand-over refused the lead even from a leader whose disk was full.
- A count of waits that a pause had made slow was told again for twenty times that pause, and across terms.
- Once the count of wide windows was cut, a second group's late members showed no waits at all.
