# The manual

**Problem.** At `718aee42`, `docs/` had about 65,000 words. They recorded every mechanism and limit, but an operator could not act on them. The steps for one failure were spread over several pages, no alert led to any of them, and many sentences used words that only the code defined.

**Choice.** The manual is arranged by what the reader wants to do: a tutorial, tasks, a runbook by symptom, reference, and one page of design. It has about a third of the words.

- Shortening the pages on internals was rejected, because it would have lost invariants that are written nowhere else. They moved whole to [mechanisms/](mechanisms), marked with the commit that they describe, and the runs moved to [results.md](results.md).
- "Group" meant both a set of nodes and three replicas. The manual calls the second a replica set.
- An alert's `runbook` annotation is a path in the release and not a URL, because the manual has no public address.
- `DocumentLinksTest` fails on a dead link or anchor, in a page or in code, and on an alert that the runbook lacks.
