# U7: a chain that has travelled waits for its first node

**Gone with [the old core](../the-switch.md).** `ChainTest.aChainIsFinishedByItsSecondNode` guards against it. As it was last described: A chain that has travelled to its first node waits while that node is away, though the second could decide it. A way round: set `subformulas` to `NEVER`.

Found by the review of `79f4c43`.

**Open.** `ChainTest.aChainThatHasTravelledIsFinishedByItsSecondNode` shows it, and is expected to fail.

**How it shows.** A chain is sent to its first node, which takes its step and then stops. The second node's event would decide the instance, but the verdict waits. Had the owner asked for
atoms, it would have had the first step already. The verdict is late and never wrong: it comes as soon as any replica leads the first node again, which the same test class checks.

**Cause.** Only the truth of a subformula comes back. Until then, the first node alone knows of its step.

**What was considered.** None of this was built.
- The owner could ask for the atoms once the first node is late. But that node would not answer those either.
- The first node could send the residual back, once that reads only other nodes. That would fix it. It needs residuals on the wire, through routers, and in place of a placeholder at the owner.
- Chains could stay with their owners. They travel only where their atoms would cost over 120 bytes an instance, so that would give up the saving where it is largest. `subformulas: never` does it for one deployment.

**Why the residual does not simply go back.** This too was only worked out on paper.
- If the first node gave the chain up with its residual, the owner would have to ask the second node afresh. An event there that is on its way at that moment would then take two more round trips, and miss five epochs with nothing failing.
- So the first node must go on, and the owner must keep the residual in reserve until that node is late. But no watermark is due for a subformula, so the owner cannot tell. It would have to ask for one, for each such chain.
- A first node that stops before it has sent the residual would still hold the verdict up.
