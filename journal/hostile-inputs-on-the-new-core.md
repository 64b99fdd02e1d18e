# Hostile inputs on the new core

## The problem

Four tests of `HostileInputTest` failed on the new core. Three run a harmful rule beside two ordinary ones, on a tenth of a core, and the ordinary ones were late.
We guessed that an owner's slow lanes were at fault. A trace of every long step showed mostly the durable path: three runs in four store an instance after at most three epochs, and there a hot key's obligations are not merged.

## What each needed

| input | cause | change |
| --- | --- | --- |
| a flood of failures | 12,000 went to the log at once, from the live path or the store | the old core's `FailureWindow`, for both. The lanes and the stored instances wait while it is full |
| dense matches | one epoch's join with a hot key's stored rows could not be interrupted, and nothing named the rule | the join takes several steps, and a rule is named if late news wakes 1,024 of its rows |
| the same, once the rule is removed | a job's first turn is never deferred, so 10,000 abandoned instances came before new epochs | those of an abandoned rule go to its lane |
| a hot key | its flow counted as one key, so it went through a hub | a repeated question counts again |
| | a hub that had heard of no epoch did not wait for its first replies | it waits |
| | a declined instance was declined once more in catch-up | it asks patiently at once |
| | the store's search of the past took 628 ms in one step | it is patient if 32 rows with arguments share a key |
| | costly work shared a step with the present, whose packets leave at the end | it gives way, and the durable path's steps shrink with `workAStep`. These two took 7 failures in 160 seeds to none |
| a tiny heap on a lossy network | a closed node still sent thin flows through a hub: four lossy hops for each instance | it asks directly. Of 36 runs, 3 had taken over 180 s, and now none takes 140 |

A node also takes its turn with the hubs while only costly or old work is left. Before, any work held the turn back.
The changes for a hot key were made one after another, and none was taken out again to see whether it is still needed.

Seed 542 then showed an older bug. A batch that a hub handed back just before it restarted was asked twice, which spoiled the session. No verdict was wrong.

## What is left

In `simulate --mode hostile`, `HOT_KEY_AT_HOME` and `HOT_KEY_AT_A_GROUP` still delay an ordinary rule beyond 500 ms on four seeds of four, and `NESTED_WINDOWS` on three.
The store still keeps a row for each obligation about a hot key, so such a rule delays the other stored rules of its nodes.
