# H21: an instance was evicted as soon as it was opened

Found in the simulator.

**How it showed.** An owner opened and evicted the same instances a million times in 20 s of virtual time, in `./obligo simulate --mode starved --seed 206051`. An instance that took more than about
two fifths of the share got no verdict while an older one was open, and its node never came to rest.

**Cause.** The bug came with [eviction](h5-instances-were-charged-a-fixed-size.md). An owner opens instances while it is under its share, so the last may cross the line. Eviction took that one out again before any answer
could come, which left room to open it.

**Fix.** A group is evicted only if the others fill the share without it.

**Test.** `InstanceHeapTest.theInstanceThatFillsTheRoomStaysUntilItIsAnswered`.

**Cost.** Open instances can stay over their share by those of one event. No format changed.
