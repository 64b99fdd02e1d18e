# W123: a damaged backup was called whole

Found by a model that tested backups at e2d2d397.

**How it showed.** One bad byte in a log's header or a state store's MANIFEST, at one leader, passed `backup` and `--verify`. The restore lost all of that journal or store.

**Cause.** The backup had a log reader of its own, which skipped the header, and checked only the store's tables. `--verify` compared only hashes that were taken of the damaged bytes.

**Fix.** Starts and backups share `SegmentReader`. Before it writes the manifest, `backup` reads every file back, decodes each snapshot and log, and opens each store read-only, through links in a scratch folder. RocksDB takes a MANIFEST that is cut short for a crash, so the store must also list every table that was copied. `--verify` does the same. Neither replays the entries.

**Test.** `BackupTest.whatAStartWouldDropIsNotCalledWhole`.

**Cost.** Each backup reads all its files on the backup's disk, and logs and stores twice.
