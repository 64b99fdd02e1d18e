# A costly rule can delay others on the new core

**Still open.** A rule that compares the events of one hot key with each of its triggers can make others late, above all if that key is at a group. It is worst once its instances are stored. A way round: remove the rule.

On a tenth of a core, other rules took up to 0.7 s, and on two seeds of five over a second. The busy member is sent each obligation up to three times: as usual, patiently, and for the store. Reading those takes most of its time.
With the key at the rule's own node the slowest take about 0.5 s.

[Hostile inputs on the new core](../hostile-inputs-on-the-new-core.md#what-is-left) has the background, and [Folding matches as they come](../folding-matches-as-they-come.md) what has been tried since.
`HostileInputTest.aHotKeyAtHomeOrAtAGroupDelaysNoCanary` is expected to fail.

**Nested long windows no longer reproduce it.** That attack had delayed another rule on three seeds of four. Seeds 4, 19, 34 and 49 now hold, perhaps since [H121](h121-one-judgement-stalled-other-rules.md). `HostileInputTest.norDoNestedWindows` keeps the shortest.
