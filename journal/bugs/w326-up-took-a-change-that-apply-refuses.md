# W326: `up` took a change of a source that `rules apply` refuses

Found by a model that tested sources at 67d68aa7.

**How it showed.** After an edit of `id` and a restart with `up`, a refund that was sent again counted twice.

**Cause.** Until a source had been applied, `up` copied any edited `sources.json` over the cluster's own. Journals do not notice that, so a change that needs a gap got none either.

**Fix.** `up` asks `SourceChange`, as `apply` does. It copies the file only if every change is one that needs no gap, or is of the topic, which the offsets notice. Otherwise it resumes with the cluster's own sources and says so, as it does for edited rules. It does not refuse, since `apply` needs a running cluster.

The same edit in a machine's `workload/sources.json` had the same effect, and that is the file which a restored cluster's `up` is given. So each data folder keeps the text that its process last ran with, and the process asks the same question at its start. It refuses, since ignoring the file would also ignore a new `lost_until`. A process with an empty folder has nothing to compare with.

**Tests.** `DataFolderTest.aSourceIsNotChangedInAWayThatApplyRefusesOrCoversWithAGap`, and `FirstSourcesTest`.

**Cost.** Such a change now takes `rules apply`. One more small file in each data folder, which earlier releases ignore.
