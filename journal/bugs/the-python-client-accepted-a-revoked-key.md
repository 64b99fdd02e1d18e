# The Python client accepted a revoked key

Found by a model that read the manual at e2d2d397.

**How it showed.** After `certs --revoke`, the Python client still sent its token to whoever had the old key, and believed its answers.

**Cause.** Only the Java client read `revoked`.

**Fix.** The Python client reads that file beside `ca_file` too, and refuses during the handshake, before it sends anything. A file that is cut within a line is an error.

**Tests.** `CertificatesTest.aClientThatHasTheRevocationsRefusesARevokedKey` fails without the fix.

## Clients that are not ours

`curl` and the like read no `revoked`, and accepted the old key until the authority was replaced.

**Fix.** `certs` also writes `revoked.crl`, a standard list with a part for each trusted authority. Such a list must name each serial number, and we had kept none, so `issued` now records every certificate. A list that may lack one is never written. That is so for an authority of an earlier release, which may not sign lists either, after the loss of `issued`, and for a revocation between the last two steps of a rotation. The command then says to replace the authority.

One serial number for all of a process's certificates would have needed no record, but the standard forbids that, and some browsers refuse it.

**Tests.** `RevocationListTest`, with the JDK's standard validator. `curl --crlfile` was tried by hand, before, during and after a rotation.

**Why no design can protect a client that reads nothing new.** Take two runs in which a client with the same files dials the same address. In the first, the honest process answers. In the second its key was stolen and revoked, and the thief answers, doing just what that process would. The thief can also drop whatever else the client sends. So the client has the same inputs in both runs. It must accept in the first, or it could not work while only that process is within reach, and so accepts in the second.
Short-lived certificates would only bound that time, and need the authority's key to be always in use. So [O19 assumes](../../docs/promises.md#what-is-assumed) that a client is given `revoked`, `revoked.crl` or a new authority.
