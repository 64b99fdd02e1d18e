# A starved third seat excused a pause

**Fixed.** A model met it as a failure of `ChoiceOfHeirTest.aSeatThatWakesFromAPauseIsNotHandedTheLeadAtOnce`, which then failed six runs of eight.

**How it showed.** A seat that had been paused for 12 s got its lead back 1.5 s after it woke.

**Cause.** A long silence counts against a seat, but the limit grew with the slowdown of the group's slowest process. In the test that is the third, so the limit was 30 s.

**Fix.** The limit goes by the leader's slowdown and that seat's alone.

**Cost.** None was seen.
