# The new core fails some of the default core's tests

**Still open.** Under the new core, some cases that the first release handled make verdicts late, take more than their share of a small heap, or keep journals from being trimmed. 29 tests fail with `-Dobligo.core=new`, and are not marked.

[The old core's tests on the new core](../old-tests-on-the-new-core.md) has the background.
