# W56: a ledger's clock put an effect before its cause

**Problem.** With one `WallClockLedger`'s clock 20 ms behind, 141 of 1,000 paid sales were `broken`, though each payment was recorded after the sale's `record` had returned.
And a clock that stepped ahead turned up to 28 hours into a gap that cannot be taken back.

| way to keep the order | verdict |
| --- | --- |
| pass the epoch along with the business's own messages, as a hybrid clock does | exact at any skew, but every service would have to carry it |
| widen every window by an epoch | changes what rules mean |
| wait out the bound after every event | 25 ms on each call |
| **wait only until the epoch is as old as the bound** | built. Only the epoch must be ordered, and not the time |

The default bound is 25 ms. With epochs of 100 ms, a quarter of evenly spread calls then wait, 12.5 ms on average, and one thread can record for three quarters of its time. That is arithmetic, not a measurement.
The wait is outside the ledger's lock, or it would move other threads' events, as in W46. It is timed once an epoch by the monotonic clock, or a clock that was set back would make every call wait.

**Leaps.** A pause and a leap look alike on the wall clock, but only a pause moves the monotonic one. A lead of over 10 s halts the ledger. A smaller limit would halt it on an ordinary correction.
The halt ends when the clock is set back. A final failure would invite a restart, and `start` has nothing to hold the clock against. It has since been given [its node's](../seals-that-were-guesses.md).
A suspended machine looks like a leap, and its ledger must be started again.
