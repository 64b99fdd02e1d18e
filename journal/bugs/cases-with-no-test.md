# Open cases that have no test

Each is the remainder of a fixed bug, or was seen once. Most were found by reading, by the model that made the fix. None has a marked test.

## Sources

- If one copy of a journal outlives its site, an event that it had taken by `"arrival"` and not yet sealed can get no verdict ([stranded events](a-surviving-copy-stranded-its-unsealed-events.md)).
- If two of a source's three seats share a site, moving both while its writers are silent leaves a needless gap ([survivor](a-survivor-hid-a-lost-sites-time.md)).

## Others

- A control log that takes over 3 s for every commit can keep a new hub waiting ([H101](h101-a-new-hub-was-never-confirmed.md)).
- Clients that are not ours, such as `curl`, [accept a revoked certificate](the-python-client-accepted-a-revoked-key.md) until the authority is replaced.
