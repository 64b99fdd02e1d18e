# W54: the time before the first epoch counted as empty

**Problem.** A cluster born with `--first-epoch now` beside a running business logged the refund of an older sale as `broken`, and "never sold before" as `met`.
Nothing saved proved either. States had the same fault: a primary that was promoted yesterday counted as off.

**Meaning now.** The epochs from 0 to the first are a gap at every node, and start no instances. `--no-past` keeps the old meaning. So does a cluster
whose `deployment.json` lacks `has_past`, since its logged verdicts must not change if they are worked out again. The choice is in the cluster's digest.

Monitors count epochs from 0, and their sets of epochs hold no negative ones. Only the last of these ways was built:

| way | verdict |
| --- | --- |
| write a real gap into each journal | the log, the horizon and every rule of `on epoch` would face a leap of 18 billion epochs, at 100,000 a batch |
| add "or unknown" wherever a window reaches below 0 | never false, but not exact: `previous next a` is true in the first epoch if `a` is |
| let every set of epochs go negative | it touches each clamp of the evaluator, and its fast path |
| **judge such an instance later, on answers moved by as much, behind a real gap** (`UnknownPast`) | exact, and the operators are untouched. Residuals are relative, so they are stored as before |

Only an instance whose own rule reaches below 0 pays. It skips the flat evaluator, and its answers are copied at each turn. A state at a group is read for
every member, as it is once all have had a gap. Neither cost was measured.

States need one more thing, because they stay unknown after the gap is over. A node now always keeps its first `restate` among its gaps, and a checkpoint has one more flag bit, which
older clusters never set.

**Tests.** `UnknownPastTest` runs random rules and traces from a later epoch, against the oracle with the gap written out. `FormulaHistoryTest` covers sliced windows.
