# Forecasts as signals, and residuals by folding

## The problem

The new core needs one evaluator for its live, catch-up and durable paths. It must give the *forecast*: the verdict if nothing more matches, and the watermark that proves it.
The prototype's evaluator did that by recursion over epochs. It took time that grew as a power of the depth on endless nested rules (over two minutes on one small case), never forgot a
match, and scanned epoch by epoch once a gap or a late node was involved.

## Options

| option | outcome |
| --- | --- |
| Plain progression, an epoch at a time | Costs by the length of a window. Kept as the twin in the tests: `PlainProgression` |
| The prototype's recursion, with a memo | Not built. It is still quadratic in the matches at each level, and each operator needs its own rule for skipping epochs |
| Three-valued intervals, and a binary search for the watermark | Not built: up to 40 evaluations for one forecast |
| **Piecewise-linear signals** | Chosen |

A value is one number that holds a truth and its watermark, so "or", "and" and "not" are max, min and minus. Over a range of epochs that number is constant or moves with the epoch.
So each subformula is a few straight pieces, and each operator is a pass over them, as in the robust monitoring of signal temporal logic.

Two more answers come from the same pass under other assumptions:

- **Undecided.** Judge once with every gap leaning against the rule, and once for it. If it can neither be met nor be broken, it is undecided, often before the contract demands that.
- **Late nodes.** One watermark is not enough for `a at n1 or b at n2` when n1 stalls. `wakeEpochs` judges again with the nodes below the first watermark held back, and so on.

## Folding

A residual is needed only to forget matches. Each operator that looks ahead is cut where all the bounded windows inside it have been answered for, and what comes before the cut is worked
out over the tails. Tails are multiplied out only where they share a term: a full normal form of twenty independent disjunctions has a million products. Past 512 products the fold is
declined, which costs memory and no verdict.

Bounded windows *inside* another operator are not folded, so `always (a implies eventually[0,30d] b)` keeps 30 days of matches. Folding those needs subsumption between deadlines, which was not tried.

A stored residual spells out its whole formula, and names each slot by a hash of the atom's text. The first version hashed the query and the key, which would have tied stored data to the choice of indexes.

## Figures

`LogicBenchmark`, on the rules of generated workloads with 400 nodes and 5,000 rules. Each figure is the median of nine laps in one process, on a machine with a load of about 20. Equal runs differed by up to 40%.

| ns for a forecast, with filling in its facts | `orders` | `ads` |
| --- | --- | --- |
| flat rules: windows and counts under "and", "or" and "not" | 63 | 64 |
| all other rules, at first | 1,466 | 2,101 |
| with no signal for the outermost operator | 1,019 | 757 |
| and none for counts that plainly have too few matches | 445 | 1,040 |

The last step is within the noise, and is unproven. The prototype took about 150 ns. Closed forms for `not a until b` and for chains were not built; they are the next step if nested rules show in a node's profile.
