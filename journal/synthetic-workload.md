# Generating Meridian, and judging it at five million verdicts a second

## Each machine generates only its own nodes' events

A settlement node's events stem from every region. Drawing all 2,000,000 events a second on each of a hundred
two-core machines, to keep a hundredth, would cost each of them the whole cluster's work, and grow with the cluster.

A Poisson stream split at random gives independent Poisson streams, so each (region, settler, epoch) has a random
stream of its own, which both ends draw alike. Wires also touch their payee. They are 2% of payments, so everyone
draws their routes, and the rest only where they touch. A test holds the nodes to agreeing on every event.

On one core, for all 400 nodes of the full size, over epochs 30 to 49:

| step | ns an event |
| --- | --- |
| generate | 219 |
| find the rules and judge (4.0 million instances a second) | 654 |
| encode and compress both baselines | 843 |

## The baseline

The definition expects about 51 bytes an event for `central_bytes` and 22 for `lean_central_bytes`, and leaves the
schema open. A larger baseline flatters every share.

| encoding | central | lean |
| --- | --- | --- |
| the 12-digit reference as text | 53.4 | 23.6 |
| the same, with a protobuf field for each event type in place of a type field | 53.5 | 23.5 |
| **the reference as an integer** | **49.7** | **23.6** |
| the same, with a field for each type | 49.8 | 23.5 |
| the same, with events grouped by type, which loses their order | 49.1 | 23.1 |

Our first guess was text (8aaa2db). It would have made the byte share look 7% better than the integer does. An epoch with no
events costs the collector nothing.

The lean figure stays 7% above the expected one. That is not the encoding, but what is declared: our rule file declares every field
that the definition gives an event, and no rule reads the `amount`, `account` or `merchant` of `authorised`, or the `amount` of `posted`.
At full size, over epochs 40 to 45:

| the lean collector | bytes an event |
| --- | --- |
| **every declared field, as defined** | **23.6** |
| events sorted by id, so that a payment's lie together | 23.4 |
| without `account` and `merchant` of `authorised` | 22.5 |
| without any field that no rule reads | 21.4 |
| the same, with events grouped by type | 20.7 |

We keep to the definition, so that figures compare. Against a collector that also drops unread fields, every lean share of ours is a
tenth larger. The byte share is not affected.

## The rules

A payment must trigger at least 10 instances. With one broad rule in each family it would trigger 5.4. The narrow rules
of a family share the rest, the n-th aiming at a part in proportion to 1/n, and each is the nearest of 24 random
narrowings whose share of triggers is computed from the distributions. At full size that measured 10.41 instances a
payment, of which 0.028% were broken.

Two readings were ours. `holds-only` has 500 rules of mutual exclusion for 300 shards, so 200 of them look at all nodes
in place of the regions. The rules of absence each name a different merchant, so they cover a quarter of holds whether
one counts their union or their sum.

## The oracle

It knows each family's meaning, and looks at the events that share the trigger's id. It is not told which fault a
payment was given.

Our first test compared it with the naive evaluator on a long run of the workload itself. That took 25 s, and fewer than
eight of the eleven families had a broken instance. The test now loses, repeats, moves and changes the events of 600
payments, breaks every family, and takes under 2 s. Once we also compared it with an outside reference
evaluator on a generated folder (5 nodes, 6,000 events a second, 100 rules, 8 s, seed 3). All 116,158 lines were the
same, `decidable` included; 30 were broken and 14,850 undecided.

## What is timed

The warm-up comes on top of `--seconds`, so `events` is the rate times the seconds. Shares leave it out, as defined.
`delay_ms` keeps it in, since the promise is for every instance, and `steady_delay_ms` stands beside it.
