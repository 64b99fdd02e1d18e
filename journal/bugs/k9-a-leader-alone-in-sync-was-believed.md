# K9: a deposed broker was believed if it alone was in sync by its own view

**Found by.** A model, by reading [the fix of W208](w208-a-deposed-broker.md). It was not seen in a run.

**Cause.** Only the replicas in the leader's own list had to vouch for it. The controller may have taken a follower back into sync, and then elected it, without the leader hearing of either.

**Fix.** A leader asks for that only for a broker that it knows to be in service. So each replica that it lists as in service must now answer. An unclean election can still choose a replica that is neither, and the manual says to leave those off.

**The same elsewhere.** Only brokers with a replica were asked. So a topic's sole broker looked healthy after the controller had put it out of service, while producers that asked any other found no leader. At least three brokers are now asked, if there are so many.

**Tests.** `LeadersTest.butMayNotHaveHeardThatOneInServiceIsBackInSync`, and the topic `alone` in `TwoBrokersTest`.

**Cost.** Up to two more requests for each post, which nothing waits for. A replica that is in service and out of the connector's reach stops the reading, even while it is out of sync.
