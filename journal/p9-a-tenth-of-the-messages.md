# P9: messages are over a tenth where nodes are not busy

**Open. No fix has been tried yet.**

**How it showed.** At `79f4c43`, messages were 28% of central forwarding's on Meridian at 250 events a second for each node, and 11% on `orders` at 1,250. Bytes were 21 to 84% on all workloads but Meridian.

**Cause.** Each node sends some packets in every epoch, however few its events.

**What to try.** Find the packets that carry nothing new, and work out the rate below which no design can keep both this promise and the five epochs.

**Test.** `DelayAndTrafficTest.messagesStayBelowATenthWhereNodesAreNotBusy` is expected to fail.
