# The new core's bytes and messages at full size

## The problem

[The gate](the-gate.md) allows 1.1 times the bytes of `647c8a0b`, and `meridian-money` sent 10.5% of central forwarding's messages.

Figures are single runs of `simulate --core new --cores Infinity`, with a throw-away patch that counts the bits of each field. Full size is 400 nodes, 2,000,000 events a second and 5,000 rules.
The named workloads have seed 1, on which the changes were tuned. Runs that were cut short say so, and their verdicts were not checked. All others were right.

| bytes an event | `orders` | `ads` | `parcels` | `meridian` | `meridian-money` |
| --- | --- | --- | --- | --- | --- |
| `647c8a0b`, from the gate | 15.91 | 20.60 | 14.17 | 4.02 | |
| before | 17.63 | 20.68 | 14.27 | | 12.3, from the gate |
| after | 17.24 | 19.40 | 13.15 | 4.03 | 10.58 |
| messages after | 4.7% | 5.5% | 3.9% | 2.4% | 7.7% |
| the target | 13 | 13 | 9 | 3.6 | |

The two Meridians were run before the change to pairs of hubs. `grid` took 6.96 before the mend for serial keys, against the old core's 7.42 and a target of 4.6.
So these pass the gate, and **none reaches its target**.

## Each change

The random workloads have 96 nodes, 200,000 events a second and 2,000 rules. Their runs were cut short, and give two seconds.

| change | gain in bytes an event |
| --- | --- |
| a thin flow goes through its key's hub, if that guesses most of the node's keys anyway | whole keys and spellings to hubs: 3.88 to 2.65 on `random` 55501, 3.59 to 2.33 on 55503 |
| a window with no end takes a prefix | whole keys to nodes: 1.03 to 0.02 on 55503, for 0.27 more in prefixes |
| a hub names no member where a match stands for its whole epoch. A reason then says "a member", as the old core's does | names: 0.53 to 0.20 on 55504 |
| a row's members ascend, and go as steps | 23.93 to 23.08 on 55503; 0.07 on 55501 |
| a node spells its keys at once while the hub would want nearly all | not measured alone. With the four above, `parcels` went from 93,000 to 77,000 packets a second |
| an owner's thin flows use one hub of each pair | the fourth second at full size: 17.96 to 17.72 on `orders`, 4.05 to 3.98 on `meridian` |
| a saga's silence is told every third epoch | the second second of `meridian-money`: 11.61 to 10.35, and its messages from 9.1% to 6.9% |
| a feed opens after 64 obligations, not 256 | the first second of `ads`: 32.5 to about 25. Later seconds are the same |

## Random workloads

| seed | 55501 | 55502 | 55503 | 55504 | 55505, addressed | 55506, addressed |
| --- | --- | --- | --- | --- | --- | --- |
| times the old core of the same commit, before, with 96 nodes | 1.23 | 0.75 | 1.17 | 1.20 | 0.96 | 1.13 |
| after, estimated from the short runs | 1.15 | | 1.03 | 1.15 | | 1.12 |

So three of six still miss at that size. Only one seed was run at full size, cut short after its fourth second: 55507 took 18.1 bytes against 27.1, or 0.67 times.

## What failed

- **To code a match as a repeat of an earlier row's, and a recent key by its stride.** We expected a byte, and got under 0.6%. Most names belonged to a few rows that list many members.
- **Serial keys through their keys' hubs.** `grid` went from 7.33 to 7.76 in its fourth second, since each hub then learns every series and place. With those left at their nodes' hubs it takes 7.26.
- **One hub of each four** saved 0.08 more than pairs on `orders`, and less than pairs on `meridian`. Nodes still wrote to all hubs, probably for rules of `on epoch`.

## Where the rest goes

Before these changes, averaged over whole runs:

| bytes an event | `orders` | `ads` |
| --- | --- | --- |
| keys to hubs | 3.4 | 7.2 |
| keys to nodes | 2.8 | 1.9 |
| queries and windows | 3.1 | 3.0 |
| arguments | 2.8 | 1.4 |
| matches | 1.0 | 2.4 |
| IP, UDP and DTLS | 2.6 | 3.3 |

A hub needs each key whole once, and every node trades packets with every hub. The targets need one of those to go, which no codec can do.

## A pause

Nothing paces a node that comes back, so its worst second still depends on its part of the traffic. On `ads`:

| nodes, events a second, rules | pause | the worst second's bytes, times the usual |
| --- | --- | --- |
| 40, 40,000, 1,000, with `--cores 1` | 10 s | **2.36** |
| 40, about 200,000 | 8 s | 1.22 |
| 400, 500,000, 5,000; seed 55508 | 10 s | under 1.1, read off its seconds. It was stopped while the nodes closed, so it has no report |

It has not been measured at full size.
