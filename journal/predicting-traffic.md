# Predicting traffic from a sample

## The problem

An operator should know each join's bytes, and the total within 25%, before deploying.

A formula for each kind of join would have to follow every change of routes and codecs. So `check --plan --sample` runs the real monitors on the sample, and the codecs say which template or index
their bits are for. Sharing the total by counted obligations and matches was 20 to 50% out for single joins. The price is the time and memory of a simulation.

## How close it comes

The prediction and the simulator share their monitors, so on the same epochs they agree by construction, here within 0.5%. What is tested is whether a short sample foretells later epochs.
Each prediction is from the first 4 s of a trace, half of the 8 s that the docs ask for. It is held against the simulator's seconds 5 to 8. Real machines are not in this table.

| workload | nodes | seed | predicted bytes an event | simulated | error | time on 3 cores | resident memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `orders` | 100 | 1 | 11.70 | 11.47 | +2% | 34 s | 8 GB |
| `grid` | 100 | 1 | 5.65 | 4.83 | +17% | 16 s | 4 GB |
| `ads` | 100 | 1 | 15.47 | 15.19 | +2% | 30 s | 6 GB |
| `parcels` | 100 | 1 | 10.89 | 10.60 | +3% | 26 s | 5 GB |
| `random` | 100 | 1 | 14.19 | 14.51 | -2% | 30 s | 5 GB |
| `random-addressed` | 100 | 1 | 7.35 | 7.32 | 0% | 31 s | 6 GB |
| `grid` | 400 | 77 | 7.49 | 7.12 | +5% | 64 s | 14 GB |
| `random-addressed` | 400 | 77 | 13.13 | 12.60 | +4% | 194 s | 16 GB |

100 nodes had 500,000 events a second, and 400 had 2,000,000. The heap was limited to 15 GiB. Nothing was tuned on seed 77.

Single joins are less sure. We compared those that make up 1% or more of all joins' bytes, with 100 nodes. On `orders` all 18 were within 25%, and the median error was 4%.
On `grid` 7 of 10 were, and the other three were 48 to 68% too high. Its bytes an event are still falling after 4 s, so a longer sample should do better; we did not try one.

## What went wrong

Once a rendezvous served obligations about single nodes too, its feed was still charged only to joins at groups. With none of those, it was counted among the watermarks.
A feed is now shared among all joins that send obligations of its index to a hub.

## On the new core

The old codecs charged each bit to its subject. The new ones are left alone: a session notes how much a frame has added to its message, and those bytes are divided evenly among the frame's rows.
Keys that are spelt to a hub, and feeds, go to the joins that sent rows there. A row names only its query, so joins that share one are listed together.

The first version also charged the few bytes that every message to a hub has beyond its frames. A join then seemed 40% cheaper beside another than alone. `TrafficPredictionTest` holds both cores to the same limits.
The accuracy on large workloads has not been measured again, and the predicted disk has not been compared with a run.
