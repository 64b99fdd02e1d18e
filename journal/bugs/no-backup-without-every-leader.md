# No backup without every leader

**Still open.** No backup can be made while any group lacks a leader, as when a site's journals are away. A way round: `--journal sites`.

[Backups](../backups.md#still-open) has the background.
