# Aggregates, order and bound events in the new core

## The problem

Sums, `before`, `after`, `some` and `every` must run on the same obligations as counts do, and give each verdict in exactly its decidable epoch. That depends on stand-ins, the events that an incomplete epoch may hide.

## What was chosen

Monitors learn only two things. An answer may list its matches with some of their fields (`Need.EVENTS`), and an instance may gain further ordinary lookups (`RulePlan.following`). The owner does the rest.

- An atom that only compares with an inner event is asked at once, and filtered by the owner. So is one that has a key from the trigger. Only otherwise does it cost a round trip.
- What `before`, `after` or an absent field rules out is found by testing a stand-in in each stretch between the bound events. Those epochs are not waited for, and their gaps do not count.
- If a body reads only its event's fields, one stand-in serves for all. If it reads the event's position, stand-ins are tried at the epochs where a sum of window ends meets a fact, latest first.
  Those sums triple with each long window, so a rule with over 50,000 of them is refused when it is planned.

Expanding a binder into a disjunction before judging it was considered and not built: it cannot stop at the first stand-in, which nearly always settles the matter.

## Wrong guesses

Of 2,000 random cases of the whole language, five differed from the reference evaluator. They had two causes, and four of them are kept in `testbed/src/test/resources/more-language`.

1. *A saved event's match is true or false.* It is unknown if it is ordered against a stand-in of its own node and epoch. That epoch can be complete, since an atom that names a hidden field has stand-ins everywhere. This gave `broken` for `undecided`.
2. *Ruling out single nodes of one epoch changes no delay.* It does for `nodes`: a future stand-in leaves one candidate, which can break the rule at once.

## Two cases that grew

Each is one run of `backtest --core new` on two nodes, on a busy machine, where a run with nothing to do takes about 3 s.

| case | cause | mend | seconds |
| --- | --- | --- | --- |
| `sum[-30,0]` and `sum[0,30]` of one key with 100 events an epoch | every event travelled, and was added up anew for each instance | settlers merge the reports of a node and epoch | 17 and 39, then 7 and 7 |
| `on start expect always (every ...)`, with 10,000 keys | folding waited for all later steps, and the newest is always unanswered | fold as far as the binder is proved | over 40, then 4 |

## What is slow or missing

- Nested binders that order events against each other, over long windows, are slow: the worst of 39 such cases took 78 s, when each instance was judged in every epoch, twice.
- An atom that a rule both sums and counts still travels as its events. Parts that travel whole are planned and tested, but no settler takes them yet.
- Clusters do not run the new core, so `--core new` is not the default of `check`, `test` and `backtest`.
