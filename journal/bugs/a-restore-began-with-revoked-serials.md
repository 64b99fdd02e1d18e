# Clients took a restored cluster's certificates for revoked ones

Found by a model that tested the operator's tools at 00813cf4.

**How it showed.** After any `certs --revoke` and a later `restore`, both clients refused the new certificates of the processes that had been revoked.

**Cause.** A serial number counts its process's revocations, and a restore counted from 0 again. Clients kept the old cluster's list.

**Fix.** A restore counts on from the Unix time in tens of seconds, which is above any earlier count. It cannot use the backup's counts, since revocations may have followed the backup.

**Tests.** `BackupTest.whatIsTornPartialOrMixedIsRefused`.

**Cost.** A restored cluster has a file `secrets/revoked` from the start. If a second restore's clock is behind the first's, clients need that file. By reading, so they do if a node that was added and revoked after the backup is added again.
