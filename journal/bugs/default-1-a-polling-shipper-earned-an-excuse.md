# default-1: a shipper that polls earned an excuse for a hole of any length

**Found by.** A model that tested the fix of [K2](k2-a-short-hole-was-sealed-as-empty.md), which caused it. No release had it.

**How it showed.** A shipper polled every 0.8 s, and posted its new lines one by one. After 35 s it dropped 15 s of them. No gap was left, and 15 of 34 paid sales were `broken`.

**Cause.** The first post of each flush came 0.7 s late, which `Holes` noted as a wait. Waits added up, the posts that caught up took nothing off, and the sum was taken off the next hole. A shipper that fell behind by 0.7 s with each post, and then dropped its backlog, was excused likewise.

**Fix.** What a writer catches up is taken off its wait. Waits of under the slack add up only while its time does not move, as when it repeats one post.

To note no short wait at all would have deleted more. But a writer that ticks each second and waits 2.6 s for one post would then get a gap.

**Tests.** `ShortHolesTest.aShipperThatPollsEarnsNoExcuse` and `norDoesOneThatFallsBehindAndDropsItsBacklog`.

**Cost.** None is known. A writer whose posts each wait for longer than the slack still seems to stand still, though it may be dropping lines.
