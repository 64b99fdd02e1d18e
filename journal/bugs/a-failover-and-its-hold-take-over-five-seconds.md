# A failover and a source's hold take over five seconds

**Still open.** D6 says that verdicts which needed a failed leader are back within 5 s. At a source whose writers are not exact, they are not. No verdict is lost or wrong. The way round is to use [exact writers](../../docs/sources.md#choose-a-kind), or a shorter `retry` if the writers allow it.

**How it shows.** `faultcheck/run --scenario pause --sources http --nodes 4 --rate 200 --lean --seed 27000` fails `back-in-time`. `LateSealsTest` shows the sum of the two waits in virtual time. These are single runs on four full cores.

| build | verdicts over 5 s | they came so long after a region's leader was paused | after a settlement's |
| --- | --- | --- | --- |
| `dacec842` | 125 | 5.9 s | 5.7 s |
| with the [patience for starved leaders](../leaders-under-overload.md) | 201 | 6.0 s | 8.1 s |

**Cause.** The system is at fault, and the check is right. A new leader seals nothing for `retry`, which is 3 s there, because posts that hung at the old one may still be sent again. That begins only after the election, and the new monitor's start comes on top.
The check failed [before](../writers-and-watermarks.md) the election became more patient. But a frozen leader now keeps its lead for 1.2 to 3 s, and at 3 s the election and the hold alone are over the limit.

**Why it was left.** A shorter hold would seal over posts that are on their way, and so give false verdicts. Less patience would bring back the elections under overload.
