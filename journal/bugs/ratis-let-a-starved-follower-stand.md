# Ratis's timer let a starved follower stand first

**Fixed.** A model met it as a rare failure of `ChoiceOfHeirTest.aFollowerThatIsStarvedLeavesTheElectionToOneWithRoom`.

**How it showed.** The starved seat won 7 elections of 96, though the other follower had room.

**Cause.** Only the `ElectionTimer` left the election to the better seat. Ratis's own timer runs out after 1 to 1.5 timeouts, and the better seat may stand only after 1.25.

**Fix.** Whichever timer asks, such a follower seeks no votes for 1.75 timeouts. It then won none of 96. One run of the test misses the bug 13 times in 14.

**Cost.** If the better seat cannot win, Ratis's timer no longer shortens that wait by chance. That was not measured.
