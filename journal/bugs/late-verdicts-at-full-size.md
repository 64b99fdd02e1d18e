# Late verdicts at full size

**Still open.** In the only run of 400 real nodes since `9527d58`, which was on the new core, every verdict was right, but over half were late, by up to 26 s. The cause is not known, and may lie outside the core. No test shows it.

[Full size, on separate machines](../the-new-core-at-full-size.md) has the background.
