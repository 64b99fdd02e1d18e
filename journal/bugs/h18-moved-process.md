# H18: a process that moved led its groups, and no client accepted it

Found by the review of `79f4c43`.

**How it showed.** An operator changed a process's host in the deployment file and restarted it, as the docs said. It took its leads back, and then its node took no batch. `certs` said that every process had a certificate.

**Cause.** A certificate names its host. Clients check that and peers do not, and `certs` made only the certificates that were missing.

**Fix.** `certs` also renews a certificate that is for another host. With `client_tls`, a process refuses to start with one, and says what to run. Its other replicas serve meanwhile.

**Tests.** `SecretsTest.aProcessThatHasMovedIsCertifiedAgainAndOnlyOnce` and `ServerTest.aProcessThatNoClientWouldAcceptDoesNotStart`.

**Cost.** Moving a process takes one more step.
