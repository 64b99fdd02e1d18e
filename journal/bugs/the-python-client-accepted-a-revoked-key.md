# The Python client accepted a revoked key

Found by a model that read the manual at e2d2d397.

**How it showed.** After `certs --revoke`, the Python client still sent its token to whoever had the old key, and believed its answers.

**Cause.** Only the Java client read `revoked`.

**Fix.** The Python client reads that file beside `ca_file` too, and refuses during the handshake, before it sends anything. A file that is cut within a line is an error.

**Tests.** `CertificatesTest.aClientThatHasTheRevocationsRefusesARevokedKey` fails without the fix.

**What is left.** `curl`, browsers and log shippers are not ours, and read no such file. A thief's server will not tell them, so only a new authority shuts it out, as the manual says.
