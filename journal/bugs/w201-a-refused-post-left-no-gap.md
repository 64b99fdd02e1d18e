# W201: a refused post that never returned left no gap

**Found by** a model that tested sources at 2ac8620d. Fluent Bit drops a post after status 400, and five of six paid sales were `broken`.

**Cause.** The node waited for `retry`, and then took the writer's silence for absence, though it had read the post's times.

**Fix.** The node reads what it can of a refused post, and saves its span of time as a [doubt](../writers-and-watermarks.md#doubts). That is withdrawn when the post's first and last good records are saved, so it may return in parts, and without its bad line.
A post with no good record was known by its times, and [is now always a gap](../signs-of-loss.md#a-bad-line). Of one that is too large, the first 16 KiB are read, also at a process that only passes posts on.

To save the good lines and refuse the bad one would have broken "all or none", on which writers rely when they send again.

**Cost.** A post in which nothing can be read leaves a gap of a lateness or more, even if it is corrected, since nothing shows that it has returned.

**Test.** `DoubtsTest`, and `RefusedPostsTest`.
