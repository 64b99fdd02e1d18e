# A successor counted instances by the first rules

Found by a model that tested the core at 32e096cd.

**How it showed.** Just after a failover, a legal batch got status 413 for a rule that had been removed long before. A batch that was over the limit by a later rule was saved.

**Cause.** A journal takes batches before its monitor has heard the rules, and the rules that it had not heard were taken to be the first.

**Fix.** Until it has heard them, a batch that seems to be over `max_epoch_instances` gets 503, and what was counted is not remembered. An epoch that 5,000 rules could put over the limit waits for the rules, for up to 5 s.

**Second fix.** After that wait it still counted by the first rules, since ledgers must be served without the log. It now counts by the newest rules that any replica in its process has heard of, which `KnownSources` followed already where there were sources.

**Tests.** Each unmarked test of `LimitsAfterAFailoverTest` fails without its fix.

**Cost, and what is left.** If the log is away during a failover, epochs of over 800 events are refused for 5 s more. A process that has itself started since the log went away knows only the first rules, unless the cluster has sources, so there the limit may be exceeded. `evenIfThatProcessHasRestartedSince` shows that, as **K93-rest**.
