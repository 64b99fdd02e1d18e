# One full disk of the log made nodes refuse events for five seconds

**Fixed.** A model's run of the fault check found it at 67d68aa7: `--scenario full --nodes 5 --rate 1000 --change-rules --seed 62871 --crowded`.

**How it showed.** The disk of a partition's leader was filled. It handed over within 0.2 s, and yet that partition's nodes answered 503 for 5 s. Verdicts of other nodes that needed their epochs came after 5.4 s, where 5 are allowed.

**Cause.** A leader that is short of room [warns its owners](the-log-used-up-its-reserve.md), which then refuse events for 5 s. It did so even when it was about to hand over to two followers with room. It was a race between its next step and the handover. The new leader could do the same, if the full follower's answer came before the other's.

**Fix.** A partition warns only if no two of its replicas have room. A follower that has yet to say counts as having room, until it answers or its call fails.

**Cost.** A leader that is short, and whose two followers have room but are unfit to lead, uses its reserve until one is fit.

**Test.** `ShortOfDiskTest`.
