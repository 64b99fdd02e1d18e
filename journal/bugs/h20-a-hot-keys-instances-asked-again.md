# H20: a hot key's instances asked again, and their settler ran out of heap

Found in a run of the fault check.

**How it showed.** In one run of the fault check's `hot-key` on a single crowded core, the settler's process died of `OutOfMemoryError`, long after it had lost its lead.
Its monitor had stopped answering three minutes earlier, while it led and judged the hot rule's subformulas for an owner 36 epochs behind. That build lacked the fix of
[H4](h4-requests-about-a-hot-key-killed-its-settler.md).

**Cause.** Instances of one key share an obligation only if none of a later epoch has asked. When they ask again, each gets its own, with its own copy of the key's past: 2,000 an epoch here.
With the same rule, rates and heap in virtual time, a failover of the owner kills that build's settler within one step, with subformulas or with atoms.
The real run left no heap dump, and its owner did not fail over. So it is only likely that the same happened there, when a starved connection began anew.

**Fix.** That of H4, which bounds the sum of those copies. The settler then holds under 60 MiB in both cases. The instances [share again](h52-a-successors-instances-did-not-share.md) only since H52.

**Test.** `HotKeyFailoverTest`, which fails on the build that died.

**Cost.** None beyond H4's.
