# W1: a restarted node passed an old state off as a later one

Found by the review of `79f4c43`.

**How it showed.** One `kill -9` turned 188 of 200 `met` into `broken`, with default settings. The restart of a closed node gave false `met`.
The rule read a state at a group, through a rendezvous.

**Cause.** A settler told a key's present value as its value at the start of a window that it had not reached, and corrected that if the key
changed. That was harmless only while no watermark covered the window. A successor that replayed its journal fed the keys of long ago, the
rendezvous forwarded the waiting obligations from their start, and the owner took the old value under the old process's watermark.

**Fix.** Each of these would stop the wrong verdict.

- A settler reads a state's value when it reaches the window (`UpcomingWindows`). It feeds no keys of a state before the feed's first epoch.
- A rendezvous forwards an obligation that a watermark covers only from the epoch after that watermark.
- Owners and routers drop a match under a watermark that they hold. It is logged, counted in `obligo_late_matches_total` and raises
  `ObligoLateMatch`. This cannot take back a verdict that rested on a false watermark, so it is an alarm and no cure.

[internals.md](../mechanisms/default-core.md#watermarks) says what a watermark vouches for.

**Tests.** `WatermarkPromiseTest` has the open and the closed node, `UpcomingWindowsTest` the settler, and `ObligationSourceTest` the late
match. Every run of the simulator checks `WATERMARKS_ARE_KEPT`. Without the first two fixes, seeds 388 and 491 of the first 1,000 of the mode `groups` broke it.

**Cost.** A settler keeps one more entry of a set for each obligation whose state's window is yet to begin, and an asker compares each match with a
watermark. Neither was timed. No format changed.
