# A starved leader broke off its own handover

**Fixed.** A model found it in the logs of a run at full size. A hub whose host took 60 to 79% of its cores began to hand over, was itself elected five seconds later, and led for 80 s more. Its partition's verdicts were up to 30 s late.

**Cause,** which is inferred for that run. Ratis takes no entries during a handover, so the leader's term of work ends with its next command. Within 200 ms the watchdog then had it step down, since it led in vain.
A starved leader needs longer than that to bring its heir the last entries, and had only 900 ms in any case. In the election that followed, its followers waited for it as for any slow leader.

**Fix.** It does not step down during a handover, which may last as long as it waits for a slow follower.

**Test.** `SlowHandoverTest`.

**Cost.** If the heir dies in the midst of a handover, the group has no leader for 2.1 s where it was 0.9, and for up to 16 s if one of its processes is starved.
