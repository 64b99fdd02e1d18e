# W152, W158: `find` left events out in silence

Found by models that tested the clients and the language at e2d2d397.

**How it showed.** `find` denied a source's saved event until its epoch was sealed. It filled its limit from a closed node's old journal and passed over a newer broken instance. It missed a long key once its type had another text.

**Cause.** Unsealed posts are in no epoch yet. The log was not asked once the limit was full. Evidence is cut by the number of texts that its type had when it was logged.

**Fix.** A note names the nodes whose unsealed events were not searched: they have no index, and so no instance, to show. The log is asked for all that is newer than the oldest hit. A key is tried in every cut that its type can have had.

**Tests.** `AnswersAgreeWithTheLogTest`.
