# P9: messages are over a tenth where nodes are not busy

**Still open.** Messages are over a tenth below about 700 events a second for each node on Meridian (26% at 250), and below about 1,150 on irregular workloads. No design can keep it below 20. Bytes are under a tenth only on a busy Meridian, and 21 to 84% elsewhere.

[Relays between hubs](../relaying-between-hubs.md#quiet-nodes) have since cut a quiet Meridian's messages by nearly a third.

Found by the review of `79f4c43`.

**Partly fixed.** `orders` at 1,250 events a second for each node now keeps the promise. Slower nodes still do not, and bytes are as they were.

**How it showed.** At `79f4c43`, messages were 28% of central forwarding's on Meridian at 250 events a second for each node, and 11% on `orders` at 1,250. Bytes were 21 to 84% on all workloads but Meridian.

**What the packets were.** We counted them by what they held, on `orders` with 40 nodes and 1,000 rules. Of 5,330 messages a second, 1,890 went from node to node, 2,620 between nodes and hubs,
and 600 copied the log. Only 105 were bare acknowledgements and receipts, and about 150 held nothing but watermarks or notices, which the silence of a node needs. So almost every packet carried
something new. The waste was news that could have shared a packet.

**Causes, and the fixes.**

1. A router marked every watermark that it sent as too late to wait, whatever its age. So a node sent its record at once, in a packet of its own, and that one took other news along out of turn.
   `Router` now gives the true age: that of the round, or of the oldest news that has just come or was held back, if that is older. So what is late is still hurried.
2. `Routes` sent a flow direct from six obligations an epoch, which is where it saves bytes. But a direct flow takes about a packet an epoch, so in a mesh such flows alone were over a tenth.
   A node with fewer than 30 events an epoch for each of them now relays flows of up to twelve. Busier nodes choose as before.

In the simulator, with 40 nodes and four hubs. No verdict was wrong, and none took over 412 ms.

| workload | events a second for each node | messages, before | after | bytes, before | after |
| --- | --- | --- | --- | --- | --- |
| Meridian | 250 | 27.9% | 23.6% | 31.0% | 26.9% |
| Meridian | 500 | 15.3% | 12.9% | 19.7% | 18.4% |
| Meridian | 700 | 11.4% | 9.8% | 15.5% | 15.1% |
| Meridian | 5,000 | 1.8% | 1.7% | 5.6% | 5.5% |
| `orders` | 1,250 | 11.2% | 8.5% | 24.6% | 24.4% |
| `parcels` | 1,250 | 10.0% | 9.2% | 63.0% | 60.5% |
| `ads` | 1,250 | 9.4% | 8.7% | 37.2% | 36.4% |
| `grid` | 1,250 | 8.4% | 7.2% | 57.3% | 52.2% |

**The floor.** Take a node whose events decide some instance in every epoch. Each verdict must be in a replicated log within five epochs, so the node must send a message at least every five epochs,
whatever the design. That is two a second, and a tenth of **20 events a second**. If its instances also read another node, one more message must pass between the two in that time, and if each must be acknowledged, the floor is about 80.
Both figures give the network and the disks no time, and leave out the log's copies.

**What is left.** Obligo is some ten times above that. A node trades one or two packets an epoch with its own hub, and more with every hub that asks it about a group. The hubs' own packets and the
log's copies add 500 to 700 a second. So with 40 nodes it keeps the promise from about **700** events a second for each node on Meridian, and by the table from about **1,150** on the others. Eight nodes
with four hubs need about 1,150 on Meridian too. To send less often, each leg would need time that the five epochs do not have.

A record is often due a few milliseconds before its node's epoch ends, and then takes a packet of its own. Letting it wait would save about 7% of Meridian's messages at 250, but would take
up to 20 ms from the margin that real processes need ([P8](p8-five-epochs.md)). We left it.

**Tests.** In `DelayAndTrafficTest`, `verdictsThatAHubsWatermarkProvesShareThePacketsOfTheirNode` and `quietNodesThatAllAskEachOtherGoThroughTheirHubs` fail without the fixes.
`messagesStayBelowATenthWhereNodesAreNotBusy` is still expected to fail. So is `bytesStayBelowATenthWhereRulesSearchAGroup`, at 14 to 15%. Its eight nodes stay under a tenth if holds name their node, so it does not show the 10.04% of Meridian at full size.

**Cost.** The median delay is 15 to 35 ms longer, since such records now use the time that they are allowed. The longest is about the same. A hub of quiet nodes relays more: on `orders`, up to a fifth more work.

The horizon and the other later fixes have raised the figure for Meridian at 250 to 25.8% of messages and 28.8% of bytes. The rates from which the promise holds were not measured again, and are probably a little higher.

**With uneven saves, `orders` at 1,250 does not keep the promise.** The figures above are of even ones. With the simulator's present default its messages are 15%, and 8.9% at 2,500 ([the last check](../the-last-check-before-0-3-0.md#messages-are-over-a-tenth-at-1250-events-a-second)).

**A later attempt failed.** [The packets of 400 quiet nodes were counted by kind](../what-a-wait-is-worth.md#quiet-nodes), and five ways to send fewer were measured. Each saved under a fifth, and would make some verdicts later.
