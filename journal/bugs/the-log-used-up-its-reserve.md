# The log used up its disks' reserve, and ingest went on

**Fixed.** [P54](p54-the-log-filled-its-disk.md) recorded that nothing slows an owner. A model then tried e2d2d397 with each of the log's processes on a tmpfs of 310 MiB, no retention, and 3,000 broken instances an epoch.

**How it showed.** The log wrote through its reserve of 256 MiB, down to 13 MiB. One partition lost its leader, and 210,711 instances had no verdict, while the ledger still got status 200.

**Cause.** Only a journal looked at the reserve, and only at that of its own disks.

**Fix.** While its leader or both followers lack the reserve, a partition tells its owners so every second. Their nodes refuse new events with status 503 for the next 5 s, and still end epochs. The log itself goes on, so that saved events get their verdicts.

A retention is applied only when the log takes a snapshot, which is after so many entries. The refusal would have held back those entries, so a partition that is short also logs an empty command every 25 ms.

In the same run, events were now refused at 254 MiB free, and all 240,000 saved ones had their verdicts. In another, three minutes after a lower retention was set, two of the three replicas had freed their space and events were saved again.

**Cost.** Nodes stop taking events although their journals have room. A backlog or a global rule could still use up the reserve: see [K98](k98-a-backlog-used-up-the-reserve.md). A partition with no leader warns nobody, so events then wait in the journals, as in any outage of the log.

**Test.** `DiskRoomTest.eventsWaitWhileOnlyTheLogsDisksAreShort`, on both cores.
