# A large trigger was weighed once for each of its rules

Found by a model that ran the fault check's attacks on the new core at e2d2d397.

## How it showed

In `huge-texts`, seed 91334, 6,741 verdicts were not on time again after the restart. The slowest, of an ordinary rule, was 61 s late. `status` called that rule costly.

## The cause

An event of 8 MB starts 258 rules, whose instances share it. The room for open instances charged each with all of it, so 16 MB counted as 4 GB.
The whole slab was evicted, with the ordinary instances of its epochs. Their rules were then expected to take as much for each further instance, and got almost no room.
The others came back about 24 at a time, and each time their epoch was read again.

## The fix

A slab or a job counts a trigger once for the instances that share it. The same run then kept every promise, and its longest wait after the restart was 0.34 s.

## The test

`InstanceRoomTest.aLargeTriggerTakesItsRoomOnceHoweverManyRulesItStarts`.

## The cost

A slab weighs every trigger, where it weighed one instance in 17. The time for that was not measured.
