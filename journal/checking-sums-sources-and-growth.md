# Checking sums, sources and growth from outside

The fault check sent only batches, under the first release's rules, to a fixed set of nodes. So the wider language, sources, Kafka and
changes of nodes had only their authors' tests. Five of its runs had also failed by lateness, and two of those could not rule out a stuck verdict.

## The wider language

The check's evaluator gives each formula the moments from which it is proven true and false. That is what lets it call a verdict early or late.

| option | |
| --- | --- |
| judge each instance again at each moment, and bisect | not built. A step under `some` has a stand-in for each epoch, so it would multiply an already large cost |
| keep the pairs of moments. A stand-in's match is unknown until its epoch is sealed, and false from then | chosen. `some` is then an `or` of `and`s, and an aggregate is tried at each moment at which it grows |

It was compared with the language's reference evaluator on two traces with many gaps. All 8,629 instances had the same verdict and the same deciding epoch.

## Sources

The writers' records fix what each epoch must hold. So the check writes those epochs down as batches, each at the first moment at which it may be sealed,
and every older check applies. A source cannot close, so a run with sources has no last verdict: what was due 10 s before its end is owed, and the rest must only be right.
Kafka's producers and consumer are Kafka's own Java client, in one small process.

## What the first runs found

| run | what happened | whose fault |
| --- | --- | --- |
| `kafka`, seed 136683, at 0005363e | the sink lacked 5,673 verdicts at the end, and was falling further behind | the product's. After `kill -9` of `obligo kafka` its connector lived on, and it and its successor fenced each other for ever. Now it ends with its parent. The check now kills both, as a machine's crash would, so only `KafkaTest` covers that case |
| the same | 359 late verdicts in the first 32 s | the check's. It called the cluster healthy before the connectors had started. With both changes, that seed held |
| `crash --money`, seed 525651 | 3,591 triggers differed | the check's. An absent field is shown as `null`. The same record then held |
| `growth`, seed 626474 | 38 verdicts had no trigger | a documented limit: the event named a node that the verdict's version lacks. **The check was narrowed** to excuse just that case, and its reviewer called that weaker. The same record then held |
| the chore `describe`, at d829b3eb | six examples of `/openapi.yaml` were refused | the check's. Their routes are newer than the chore, and need a source, a sink, a site or a body that it lacks. **For those six it now checks only the refusal** |

These held at their first run: `quick --sources http` (299397) at 0005363e; and at d829b3eb `storm-money` (615019), `disk-posts` (567514), `move` (554364), `rotate` (903937),
and on the new core `storm-posts` (625200) and `crash-posts` (648723).

To see that the checks of sources can fail, the nodes were given a lateness of 300 ms while the writers kept to 1 s. Eight checks caught that, among them `no-seal-is-a-guess`, `never-guessed` and `verdicts-are-right`.

## The five late runs

Their failures stand. Each was run once more to find its cause, on four cores of its own. The disk was shared with other work.

| run | again | cause |
| --- | --- | --- |
| old core, `storm`, 993347 | at 0005363e, with a spell of 60 s in place of 12: **failed**, with 194,637 late verdicts | late, and not stuck. The backlog was gone 18 s into the spell, 42 s before any close. Its 14 processes and the clients keep four cores 96% busy (H1, P8) |
| new core, `crash --loans 30`, 42152 | at 718aee42: held, with a longest wait of 4.4 s of the 5 allowed | the same backlog. In the failed run it drained steadily, by 2,000 to 7,000 verdicts a second |
| old core, `backup --timed`, 975060 | at 6b398e8e: **failed**, with 160 | the cold start: all but two came in the first 3 s, after up to 1.3 s (P8) |
| new core, `backup --timed --loans 30`, 689117 | at 6b398e8e: **failed**, with 132 | 97 by the cold start. 35 took up to 0.64 s when the stores first opened, which was not traced |
| new core, `site-cut-spanning`, 210651 | at 6b398e8e: **failed**, with 127 | with `journal: sites` the median is 375 ms with no fault. Most late verdicts came in seconds in which an acknowledgement took 130 to 290 ms, in place of 70 (P56) |

Run 689117 also showed lasting instances up to 5.2 s late after each change of a hub's leader, on idle cores. The first guess, a timer of the store, was wrong:
they were still in the heap. By reading, their owners spread the asking again over 35 turns.
