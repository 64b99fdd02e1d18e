# States of a group cost a match for each gap and stored instance

Found by a model that measured [the closes of a large group](../one-frontier-for-a-group.md). **It is open.**

**How it shows.** An owner had 164 stored instances of `always[0,900] not recalled(id == s.id) at all`. When 35 members closed that took 37,000 units of work, and 1,424,000 when 350 did. The verdicts were right.

**Cause.** A gap or a restatement sets all keys of a state at once. A keeper tells each row its new value, so a row gets a match for each member from each keeper. It is judged again, with all of those, for each piece of news.

**What would mend it.** The keeper could tell such a reset once, for all rows, as it tells a gap of events. A state would then have to read as unknown from the gaps alone. But some gaps keep states, and an owner joins gaps that touch, so this needs a new kind of stored fact.
A reset that was missed would read as "off", and give false verdicts. We did not try it.

**Test.** `ClosingGroupTest` (states of a group).
