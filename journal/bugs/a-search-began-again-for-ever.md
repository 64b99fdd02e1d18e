# A search of a busy past began again for ever

Found by the crossed simulator, in seed 76120428, which a model ran. The code is that of 0.3.0.

**How it showed.** A settler asked itself about the same five rows without end, and no later stored instance of that owner was answered.

**Cause.** A search that finds too much begins again with a quarter of its rows. But it never divides an instance. With one instance of one row and another of four, two rows became five again.
With the usual limits this takes over 130,000 matches in the past of those instances.

**Fix.** The next limit is a quarter of the last limit, if that is less.

**Test.** `BusyPastOfUnequalInstancesTest`, which does not end without the fix.
