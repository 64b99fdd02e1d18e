# Cases that had no test

Each was the remainder of a fixed bug, or was seen once. Most were found by reading, by the model that made the fix. None is open.

## Closed

- Moving two seats of one site while a source's writers are silent [leaves no gap](a-survivor-hid-a-lost-sites-time.md#without-lose-site).
- An event by `"arrival"` in a copy that outlives its site [is now judged](a-surviving-copy-stranded-its-unsealed-events.md).
- A slow control log [no longer keeps a new hub waiting](h101-a-new-hub-was-never-confirmed.md).
- Clients that are not ours [can now be given a list of revocations](the-python-client-accepted-a-revoked-key.md#clients-that-are-not-ours).
