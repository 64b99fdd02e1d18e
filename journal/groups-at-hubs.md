# Groups at hubs, in the new core

**The problem.** An obligation about a group needs the silence of every member. To ask each costs obligations times members. The lean prototype's hub waited for all its nodes in
each round, and the asynchronous one stated coverage for each pair of nodes.

**The choice.** A hub forwards thin flows, merged over its owners. For a heavy one the members feed it their keys, and it joins those with the obligations in whatever order they come.
A feed is asked as an ordinary batch, so it has the same coverage and resumes after a restart in the same way. The prototype needed a second mechanism for that.
Coverage is one epoch and the late members. The hub waits 100 ms for a member once, and not again until that one has caught up.

Rejected unbuilt: to merge the members' epochs into one journal for an ordinary settler, since each match would wait for its round to close; and to feed only fingerprints
and then ask the members that fit, which takes two more legs. The second sends fewer bytes, and may yet be needed.

## Each change by itself

Single runs of `simulate --core new --cores Infinity --folder` on `ads`, with 40 nodes, 4 hubs, 2,000 rules and 100,000 events a second. Every verdict was right in each.

| change | bytes an event | also |
| --- | --- | --- |
| a rendezvous for each index and group, with equal shares of the room | 1,916 | 9.0 cores; p99 of 9 s |
| one for each index, which a node feeds once for all its groups; only the largest gives up room; no new one for epochs that were dropped for room | 118 | 2.5 cores; p99 of 164 ms |
| the codes of [frames-of-the-new-core.md](frames-of-the-new-core.md) | 67.5 | |
| a count that is judged once is due only at its end | 62.5 | answers with no match fell from 2.4 to 2.1 million |

The first was a wrong guess. Groups overlap, so the same events were fed many times. By the profile, each rendezvous then had too little room for its windows, and was replaced by one that was fed the past again.

The last was expected to remove most empty answers. Probably a batch has windows of so many lengths that one ends in nearly every epoch.

## A paused hub (H1)

With 48 nodes and slow processors, hubs that were paused for 60 s were still 83 s behind 150 s later. The router was suspected, but forwarded almost nothing. Owners parked what the busy hubs
had not answered within the grace, probed, and asked it all again, gaining one epoch each time. With no parking, all was on time within a minute. So an owner now waits 16 graces before it parks, while a peer has lately come back.

[Rounds and thin flows](rounds-and-thin-flows.md) goes on from here: feeds have since lost their fields, and coverage is stated once for each message.
