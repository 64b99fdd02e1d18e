# late-event: a late event was judged in an epoch that is not its own

Found by a model that compared the manual with the promises at e2d2d397.

**How it showed.** A capture that happened before its authorisation, and came late, met `eventually[0,1d]`.

**Cause.** A late event is saved in the first open epoch, and monitors took it to have happened there.

**Fix.** A stored batch says how late each of its late events is. For their own instances, see [late triggers](late-trigger-undecided.md). For those that match them:

- A journal keeps a list of its late events, also in its snapshot, since stores and checkpoints outlive the epochs.
- A node tells each peer of them ahead of its next message, and hubs pass that on. So an owner knows that an event was late before any answer counts it. [Two ways round that](late-match-forgotten.md) were closed later.
- Both cores still match it where it is saved. `Boundary` finds where a formula's truth could change as an event moves: at the ends of a plain window, and everywhere under an operator that reads order. If a late event that passes the atom's tests has crossed one, the verdict is `undecided`.
- A late change of a state, or a late restatement, does the same to an instance that reads its key between the two epochs. A model that tested the first fix found that missing: a payout in the same late post as its freeze was `met`.

| other ways | why not |
| --- | --- |
| end its new epoch as a gap | the events of a gap still count as present |
| keep it from the rules | a payment that is a second late would break a week's deadline, and long sums would miss it |
| both | tried in `backtest`, on 6,000 sales with two payments 3 s late: 1,202 were `undecided`, which hid 54 real breaks |
| refuse its post | a shipper would send it for ever, or drop the records beside it |
| match it in its own epoch | answers, indexes, hubs' feeds and the state store of both cores all take matches in the order of their epochs |

**Test.** `LateMatchesTest`, on both cores. It replaces `CoverageTest.aLateEventIsAMatchInNoEpochButItsOwn`, which wanted the event out of its batch, though K12 promises that it is saved there.

Its first random cases passed without the fix, since one late event seldom changes another's verdict. A search for cases where it does was stopped after ten minutes on a loaded machine. `ofManyRandomKeysNoneHasAVerdictThatItsSortedEventsLack` has 300 keys and about 400 late events, and fails on both cores without the fix.

**Cost.**

- Version 7 of the journal, and a new kind of message between monitors. Each replica of a journal and each monitor keeps up to 4 MiB of late events.
- An instance whose boundary was crossed is `undecided` unless the event can be [moved](../moving-late-matches.md), where a run over the sorted records would decide it.
- Tests that name a bound event other than the trigger are taken to pass. For a rule with steps that counts only if the instance has a match in the late event's epoch, or has been folded, or if the event may have left a window and one more match could overturn the verdict. A first version made every open instance of such a rule `undecided`.
- Beyond the 4 MiB, about 16,000 events, the oldest lose their fields, and then count against every instance with a boundary in their time, unless a match could only have spoken against its verdict.

## Two mistakes in the fix

A model that tested the fix at f746f37c found both, with no fault. `LateMatchesTest` shows them.

- **A step that was saved after its window** gave a false `broken` or `met`. It left no match in the instance, which was taken to show that it had another key. That holds only at a window's start. A step's window now has boundaries where it may start and where it may end, and at the end no match is needed. So a late step of another key that crosses there still hides a verdict that rests on an absence. Comparing it with the bound events would mend that, and was not tried.
- **A beat that moved within the window** of `historically beat` gave a false `broken`. Boundaries at the two ends are enough only where some epoch must have a match. Where each must, each now has one.

## Why no design can do better

This is a stated [assumption](../../docs/promises.md#sources-and-kafka) of `"lateness"`, which [exact writers](../writers-and-watermarks.md#exact-writers) do not need. A verdict that is given before the event has come misses it. `LateMatchesTest.aVerdictThatCameBeforeALateEventHasIt` shows that, and is expected to fail.

**No fix is possible.** Take a sale that must be paid within 5 s, and two runs. In the first nobody pays. In the second somebody pays in time, but the record is held up outside the cluster, while its writer goes on stating later times.

1. In the first run the saved events prove `broken`, so the promises require that verdict at some moment T.
2. Hold the second run's record until after T. Up to T every process has had the same inputs in both runs, so the second logs `broken` too, and that is false.

So a design must give up one of these: a verdict in the first run (by waiting for ever, or by `undecided`), or one final verdict for each instance (by taking it back). A greater lateness only moves T. To refuse the record would leave the verdict as false as it is.

The same holds while the news is on its way from the event's node to the owner, which takes three steps of up to 200 ms, or as long as the network is cut. The owner's inputs are the same in both runs. To delay the acknowledgement would change no verdict. To ask every node again before each verdict would let an absent node delay verdicts that no longer need it, and would still miss an event that comes just after the reply.
