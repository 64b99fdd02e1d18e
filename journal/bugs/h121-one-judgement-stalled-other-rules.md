# H121: costly judgements stalled other rules

Found by a model that tested the heaps at e2d2d397. Another, which tested the new core later, found the second case.

## How it showed

An unrelated rule fell over 300 epochs behind, and `status` named no rule, beside any of these:

1. a global `distinct` over an hour, at 5,000 cards a second;
2. nested steps with `before` and `after`, at 20 triggers a second and with no match at all;
3. one instance with a step for each of 5,000 payments a second.

## The cause

1. Each judgement read its whole window again.
2. Each judged its body for very many stand-ins, and that counted as one unit of work.
3. Each gathers and judges all the steps that the instance has ever had in the heap.

## The fix

1. A summary slides with its window, and reads only the events that enter or leave it. The window's events are still in the heap, which is [H89](h89-one-instances-matches-have-no-bound.md).
2. Stand-ins count as work, so the rule takes turns and `status` names it. If an instance's first judgement is that costly, first judgements take turns too.
3. An instance [keeps only the steps that are open](../folding-matches-as-they-come.md), and in the heap takes at most 16,384 at a time.

On real processes, the unrelated rule was then at most 2 epochs behind in the first case, and 4 in the second. Without the turns of first judgements, it was up to 150 behind.

## What it costs

A `distinct`, `min` or `max` keeps a count of each value in its window. A slot with over 16,384 events keeps up to a fifteenth more than it reads.

## The tests

`LongWindowsTest`, and the simulator's `CostlyInstancesTest` and `FoldedInstancesTest`.

## Still open

One judgement of a stored instance reads all its open steps, and cannot be interrupted. Each 10,000 of them stall the node for 0.2 to 0.5 s at a time, and the store then rests for up to 0.2 s. `PileUpTest.andBesideTenTimesTheOpenStepsOfOneInstance` is expected to fail. A slow disk [no longer makes a step long](../what-piles-up.md#a-steps-time).
