# H306: a trickle of bad records kept an exact source's journal from being trimmed

**Fixed.** A model found it at 67d68aa7.

**How it showed.** With one bad record every 5 s, verdicts came on time, but the journal kept everything. The digests of posts piled up too.

**Cause.** Each refusal stopped, for `retry`, the clock by which ids expire. That is for writers whose repeats only an id can tell.

**Fix.** A refusal does not stop that clock at an exact source. A repeat that is too old gets status 409 there, and is never saved twice. At other sources the same refusals hold the seals, which `status` names.

**Cost.** None.

**Test.** `ExactWritersTest.aTrickleOfRefusalsKeepsNoOldPostInTheJournal`.
