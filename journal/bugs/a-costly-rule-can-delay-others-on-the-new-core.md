# A costly rule can delay others on the new core

**Still open.** Under the new core, a costly rule can make others late if its hot key is at its own node or at a group. A way round: remove the rule.

[Hostile inputs on the new core](../hostile-inputs-on-the-new-core.md#what-is-left) has the background.
`HostileInputTest.aHotKeyAtHomeOrAtAGroupDelaysNoCanaryOnTheNewCore` is expected to fail.

**Nested long windows no longer reproduce it.** That attack had delayed another rule on three seeds of four. Seeds 4, 19, 34 and 49 now hold, perhaps since [H121](h121-one-judgement-stalled-other-rules.md). `HostileInputTest.norDoNestedWindows` keeps the shortest.
