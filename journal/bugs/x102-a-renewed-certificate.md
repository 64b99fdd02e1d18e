# X102: a certificate that had been renewed could not be revoked

Found by a model that tested deployments at e2d2d397.

**How it showed.** After `certs --renew c`, `--revoke c` said "revoked", and the first certificate went on leading its journal.

**Cause.** The list held the serial number of the certificate in the operator's folder, and a renewal wrote over that file.

**Options.** A record of all serial numbers cannot help a cluster that has renewed already. Revoking by date rests on the workstation's clock. We chose a count: the list says how often a process was revoked, and a serial number carries the count at its issue. All earlier certificates have 63 bits and so the count 0, which makes the first revocation withdraw every one of them.

**Clients.** They accepted a revoked key for its address. `Endpoints.trusting` now reads `revoked` beside `ca.crt`, with the class that processes use. Clients that are not ours still need a new authority.

**Tests.** `KeyringTest.revokingWithdrawsEveryCertificateThatTheProcessWasGiven`, `CertificatesTest.aClientThatHasTheRevocationsRefusesARevokedKey`.

**Cost.** e2d2d397 cannot read the new lines, so upgrade every process before revoking.
