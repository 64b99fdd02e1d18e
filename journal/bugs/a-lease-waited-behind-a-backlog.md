# A lease waited behind a backlog

A model found it in a run at full size. After a site's return, four new monitors waited 16 to 18 s for their leases, and so did every verdict that needed them.

**Cause.** A lease needed up to three commands of its partition in a row, and each queued behind all the records that a starved state machine had yet to apply. It also waited for five or six steps of its hub. This is inferred, and reproduced in the simulator.

**Fix.** [A lease overtakes a backlog](../a-lease-overtakes-a-backlog.md), and needs one command.

**Tests.** `LeaseBehindABacklogTest`, `LeaseAtABusyHubTest` and `PaceTest`. Every other hub of `ExactlyOnceTest` holds records back.
