# What an obligation is

**Problem.** A hold triggers about eight rules that look at its settlement node, each with its own deadline. The
budget for the whole payment is 20 bytes. The language also lets past and future operators nest freely across nodes,
and the promise of five epochs holds for all of it. What should travel?

## Options

**A. The largest part that one node can settle, as a formula.** This is the textbook's and our starting design. The
settler progresses it and answers true or false. It was not built, for reasons of arithmetic:

- The settler must learn *which* parts are asked. The set of rules that a hold meets carries about 12 bits
  (measured later, in [verdict-records](verdict-records.md)), and that would travel a second time.
- Parts end at different epochs, so one hold needs four or five answers instead of one, at 6 bits or more each.
- Together that is 4 to 5 bytes a payment, on top of a key of 3.5. It would put the byte share at 11 to 12%.
- Wherever nodes alternate under a temporal operator, a second mechanism is needed anyway.

**B. Count-down probes, with the skeleton at the owner.** Each atom of a rule becomes "at least n matches in these
epochs". All that one event's rules ask about one key at one node is one obligation. The settler counts the probes
down against its events and reports the epochs of its sightings; the owner progresses the formulas with them. A hold
costs one obligation and one answer, however many rules it meets, and every verdict is one round trip deep. We built this.

B's weak spot is a key that matches often: `once[0,1000] tick(k == t.k)` could bring a thousand sightings. So a probe
knows how many are enough and from which end to count them, and the settler stops there. Under a nested operator there
is no such bound, and a dense match costs one sighting an epoch. There A would be cheaper.

## Progressing by knowledge, not by epoch

Stepping a formula one epoch at a time is late for `eventually[8,8] once[8,8] x`, which is decided in its own epoch
but would be seen eight later. It also cannot use one node's answer while another is silent, and it touches every
instance in every epoch. So a step takes all that is known. Nested claims are judged on sets of epochs, once for
"surely" and once for "possibly", which gives Kleene's three values with no third value in the code. The residual is
the same term with its windows moved on, and an until is unfolded only at epochs that leave something to remember.

The first run of this matched all 8 conformance folders. The simulator then failed 39 of 100 seeds, for three causes:

| found | cause | mended by |
| --- | --- | --- |
| verdicts that never came | a cache of "a letter is already due" stayed set when the letter turned out empty | dropping the cache |
| a constant `on start` rule judged before epoch 0 ended | nothing made it wait | waiting for any node's first mark |
| 568 ms for `not fail at a until done at b` | see below | marks in every epoch, for such claims only |

## Progress marks on demand

One mark an epoch on every link would cost 6,144 links × 10 × 16 bytes, and forty for each wire's payee: about 6% by
arithmetic. So a mark is sent when the owner wishes for it, three epochs before a deadline. I believed that the owner
always knows its next deadline in time. It does not when a sighting at one node suddenly makes silence at another
matter; the wish then costs a second round trip. The planner now finds those claims (`Interplay`), and only they get
every mark. Chains are not among them, as all their sightings push the same way.

## A cost that I did not foresee

Each epoch of an outer until unfolded an inner one afresh, so nested operators with no deadline took time that grew
as a power of their depth. Simulator seed 2536 (`--mode changing`) did not end in 280 s. With unfoldings shared within
a step it takes 14 s. Seed 605 (`--mode healthy`), with nested `unless` at a group, went only from 99 s to 51 s on a
busy machine: such residuals are still slow, though no longer explosive.

## Rules of many shapes

Meridian's rules share a handful of probes, so naming an obligation's question costs a few bits. I took that for
granted until I ran rules with a hundred variants of each atom (`--strain SHAPES`). Then nearly every hold asks its own
mix, which must be spelled out, and one capture is reported once for each probe that it matches.

| 40 nodes, 200,000 events a second, seed 11 | byte | message | total | lean |
| --- | --- | --- | --- | --- |
| as written | 7.1% | 0.79% | 9.9% | 15.2% |
| 100 times the shapes, every probe named (`9810afc`) | 11.8% | 0.85% | 14.6% | 25.3% |
| the same, with one broad probe and a cell for each sighting | 7.4% | 0.83% | 10.2% | 15.8% |
| deadlines 1,000 times longer (verdicts not checked) | 8.3% | 0.85% | 11.0% | 17.8% |

The strain's extra tests pass for every event, so its cells are as cheap as cells can be; constants that do tell events
apart cost their logarithm. A broad probe cannot stop at "enough", so it is not used for a long past with keys that
may repeat, nor on a link whose sightings have come to outnumber its obligations four to one. Long deadlines cost more because a fingerprint is sized for its whole window, though most are withdrawn early.
