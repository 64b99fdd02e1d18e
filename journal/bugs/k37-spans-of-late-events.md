# K37: late events without fields hid verdicts that no late event had touched

Found by a model that read the code, and measured with [20,000 late events](late-trigger-undecided.md#two-kinds-of-undecided-that-were-needless). **Open.** It was mended in part, by [this patch](k37-spans-of-late-events.patch), which [was undone](#why-it-was-undone).

**How it showed.** Beyond about 16,000 late events the oldest are joined into spans of epochs, which have no fields. Every instance whose window began in such a span was `undecided`, even if its payment came on time an hour later.

**Cause.** A span may hold any event, so it was taken to hold one of the instance's matches. But all its events are saved within its epochs, and the instance knows where its own matches are saved.

**The patch.** A span counts against a verdict that rests on matches only if the instance has a match in the span's epochs. Rules with steps already used their facts in that way for single events, and now all do. The live path keeps no matches, so it hands such an instance to a job. One that is folded, or has totals, is doubted as before.

**The nearest run with a wrong match** has the capture inside the span, from before the sale. It stays `undecided`, also where a total would date it by a later match.

**Tests.** `LateMatchesTest.norOneThatIsSavedAfterIt` fails without it, and is marked. The two after it, and `RelocationTest.soItIsWhereTheEarlierLateEventsHaveLostTheirFields`, fail if a span is cut to its last epoch or a total passes for a match.
In 120 seeds of the last, with 198,000 instances, no verdict differed from that of the sorted events.

The first versions of those tests passed with both mistakes made on purpose. A flood in one epoch overfills only the journal's list, and a monitor keeps the fields of what it has read before. And a total leaves the first eight matches apart, so it can hide only a repeat in the middle of a window.

**Gain.** In 20 seeds of that test, 15,417 of 33,000 instances are decided, and 14,802 were before. That is little, since nearly all of its matches lie in the flood. The fix is for windows that are long beside the backlog, and that was not measured.

**Cost.** Such an instance asks its settlers a second time, as one that is [moved](../moving-late-matches.md) does. Not measured.

## Why it was undone

A model found a false `met` by reading the patch, and showed it in virtual time. It was not run on real processes, and no release had it.

An instance that is taken over from the old core has a residual, and is not marked as folded. If that residual has counted a late event without fields, its facts have no match in the span, so its verdict stood. `InheritedLateMatchesTest` fails with the patch.

To ask in `Job.basisOf` whether the instance has its rule's whole formula would probably mend that, and was not tried. The patch gains little, so it was undone instead.

Nothing else was found against it. On real processes with 36,000 late events in three epochs at each of one or two nodes, none of 43,200 verdicts was false. Those were of sums, counts, `distinct`, `some` and `every`, stored or not.

## What is left

With the patch, an instance is still `undecided` if it has a match in a span, or if its verdict rests on an absence and its window ends in one. `DelayedEventsTest` has the marked test. These were weighed, and not built:

| way | trouble |
| --- | --- |
| Keep the events packed in bytes | By estimate four to six times as many would fit. But each is sent to every peer after a failover, and stored in checkpoints, so that cost would grow as much |
| A filter of keys for each span | It changes four formats. And in a backlog an instance's own key is in the filter |
| Make a span's epochs unknown, and judge again | A lookup that has its one match is no longer answered, so the instance would wait for good |
