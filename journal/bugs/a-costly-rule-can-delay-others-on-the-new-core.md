# A costly rule can delay others on the new core

**Still open.** Under the new core, a costly rule can make others late if its hot key is at its own node or at a group, or if it nests long windows. A way round: remove the rule.

[Hostile inputs on the new core](../hostile-inputs-on-the-new-core.md#what-is-left) has the background.
