# A successor counted instances by the first rules

Found by a model that tested the core at 32e096cd.

**How it showed.** Just after a failover, a legal batch got status 413 for a rule that had been removed long before. A batch that was over the limit by a later rule was saved.

**Cause.** A journal takes batches before its monitor has heard the rules, and the rules that it had not heard were taken to be the first.

**Fix.** Until it has heard them, a batch that seems to be over `max_epoch_instances` gets 503, and what was counted is not remembered. An epoch that 5,000 rules could put over the limit waits for the rules, for up to 5 s.

**Second fix.** After that wait it still counted by the first rules, since ledgers must be served without the log. It now counts by the newest rules that any replica in its process has heard of, which `KnownSources` followed already where there were sources.

**Third fix (K93-rest).** A process that had itself started since the log went away knew only the first rules, unless the cluster had sources. Every process now keeps its `applied-rules`, as those of such clusters did.

**Tests.** Each test of `LimitsAfterAFailoverTest` fails without its fix.

**Cost.** If the log is away during a failover, epochs of over 800 events are refused for 5 s more. Each process writes one file for each change of the rules, and reads it at its start. One that has never heard of a change still counts by the rules before it, as it must while the log is away.
