# Open cases that have no test

Each is the remainder of a fixed bug, or was seen once. Most were found by reading, by the model that made the fix. None has a marked test.

## Sources

- If two of a source's three seats share a site, moving both while its writers are silent leaves a needless gap ([survivor](a-survivor-hid-a-lost-sites-time.md)).

## Closed

- An event by `"arrival"` in a copy that outlives its site [is now judged](a-surviving-copy-stranded-its-unsealed-events.md).
- A slow control log [no longer keeps a new hub waiting](h101-a-new-hub-was-never-confirmed.md).
- Clients that are not ours [can now be given a list of revocations](the-python-client-accepted-a-revoked-key.md#clients-that-are-not-ours).
