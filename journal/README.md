# The journal

Each entry records one decision, run or bug: what the problem was, what was tried, and why one way was chosen. An entry describes the program as it was then. The [manual](../README.md#the-manual) describes the present.

Entries about bugs are in [bugs/](bugs). The [known issues](../docs/known-issues.md) link to those that are still open.

In these entries, the *old core* or *default core* is the module `monitor`, which [has been deleted](the-switch.md), and the *new core* is `engine`. The *contract* is what Obligo [promises](../docs/promises.md) its clients. A *prototype* is a small program that was written to try a design, and was not kept.

## Rules and their logic

- [The front end for money, order, sagas and durations](language-front-end.md)
- [Parsing rules in every process](rule-parsing.md)
- [Forecasts as signals, and residuals by folding](logic-forecasts.md)
- [Aggregates, order and bound events in the new core](logic-bound-events.md)
- [Where knowledge is summarised](where-knowledge-is-summarised.md)
- [Folding matches as they come](folding-matches-as-they-come.md)
- [Trigger trees, and the choice of keys](planner-triggers-and-keys.md)

## Getting events in

- [The binary forms of batches and verdicts](batch-and-verdict-forms.md)
- [How a ledger notices that its node has moved](client-failover.md)
- [The HTTP port: Netty, and what a client may hold](http-on-netty.md)
- [Plain events over HTTP](events-over-http.md)
- [Exact writers in Python](python-exact-writers.md)
- [A clean stop](a-clean-stop.md)
- [Needless gaps](needless-gaps.md)
- [Simulating sources](simulating-sources.md)
- [The identity of a record](record-identity.md)
- [From records to events](mapping-records.md)
- [Kafka, in and out](kafka.md)
- [Bookmarks: a topic's offsets in the verdict log](bookmarks.md)
- [Attacking the Kafka connector](attacking-the-kafka-connector.md)
- [Seals that were guesses](seals-that-were-guesses.md)
- [Writers and watermarks](writers-and-watermarks.md)
- [Attacking the writers](attacking-the-writers.md)
- [Signs of loss](signs-of-loss.md)
- [Who is locked out?](who-is-locked-out.md)
- [Spreading the revocations of tokens](spreading-revocations.md)
- [A hole across a hold](a-hole-across-a-hold.md)
- [Unsafe defaults](unsafe-defaults.md)
- [Attacking late matches, dropped posts and topics](attacking-late-matches-and-signs-of-loss.md)
- [Limits at ingest, and bounded evidence](limits-at-ingest.md)
- [One ledger's clock, and the first epoch](one-ledgers-clock.md)

## The old core

- [The first version, and later ones against it](first-version.md)
- [Obligations, routers and settlers](obligations-and-routers.md)
- [What an obligation is](what-an-obligation-is.md)
- [Keys, routes and flushing: from 35% to 9%](keys-routes-and-flushing.md)
- [Keys at a group, or at any node](keys-at-a-group.md)
- [The last two points: from 8.9% to 6.9%](the-last-two-points.md)
- [When a subformula should travel](travelling-subformulas.md)
- [A rendezvous that answers, and hubs that send in rounds](a-rendezvous-that-answers.md)
- [Routers on threads](routers-on-threads.md)
- [The engine's speed](engine-speed.md)
- [A node's processor time](a-nodes-processor-time.md)
- [How much one node can take](one-busy-node.md)
- [A node on several cores](a-node-on-several-cores.md)
- [A busy node at full size](a-busy-node-at-full-size.md)
- [Costly rules, hot keys and long absences](costly-rules-and-absences.md)
- [Long absences](long-absences.md)
- [Recovering from overload](recovering-from-overload.md)
- [Dividing the heap](dividing-the-heap.md)
- [What was left of hostile input](what-was-left-of-hostile-input.md)

## The new core

- [How the new core is laid out, and what it lacks](new-core-layout.md)
- [The choice of core](the-choice-of-core.md)
- [Where the new core stands at the gate](the-gate.md)
- [Making the new core the default, and deleting the old one](the-switch.md)
- [Taking over a cluster of the old core](taking-over-a-cluster-of-the-old-core.md)
- [Samples of the old core](samples-of-the-old-core.md)
- [The new core on real processes](new-core-on-real-processes.md)
- [The live path, and rules that are late alone](the-live-path.md)
- [A flat owner, and bundles](a-flat-owner.md)
- [Catch-up in the new core](catch-up-in-the-new-core.md)
- [Clearing a backlog](clearing-a-backlog.md)
- [One index of the past](one-index-of-the-past.md)
- [Naming busy keys](naming-busy-keys.md)
- [A slow peer is not an absent one](a-slow-peer-is-not-absent.md)
- [A window for searches](a-window-for-searches.md)
- [A backlog behind slow settlers](a-backlog-behind-slow-settlers.md)
- [A gate for ledgers](a-gate-for-ledgers.md)
- [Attacks on stored instances, backlogs and the gate](attacks-on-stored-instances-and-backlogs.md)
- [This core against the old one, on fresh workloads](one-core-against-the-old.md)
- [Room for open instances](room-for-open-instances.md)
- [Settling by what is owed](settling-by-what-is-owed.md)
- [A settler that pays by the match](a-settler-that-pays-by-the-match.md)
- [Costly obligations, and why no part of a rule travels whole](costly-obligations-and-hot-keys.md)
- [Rules of `on epoch` and `on start` in the new core](global-rules-in-the-new-core.md)
- [Groups at hubs, in the new core](groups-at-hubs.md)
- [A hub's tables, time and bytes](tables-and-time-at-hubs.md)
- [Hostile inputs on the new core](hostile-inputs-on-the-new-core.md)
- [The attack `dense-windows` on the new core](dense-windows-on-the-new-core.md)
- [Two checks that the new core is too slow for](two-checks-that-the-new-core-is-too-slow-for.md)
- [An owner's backlog in the new core](an-owners-backlog.md)

## The new core's traffic

- [Bytes of the new core](bytes-of-the-new-core.md)
- [The new core's bytes and messages at full size](bytes-at-full-size.md)
- [What the old core's tests found in hubs and settlers](heaps-of-hubs-and-settlers.md)
- [One account of the heap](one-account-of-the-heap.md)
- [An instance that outgrows the heap](an-instance-that-outgrows-the-heap.md)
- [Rounds and codes for the new core's frames](frames-of-the-new-core.md)
- [Flat codecs for the new core](flat-codecs-of-the-new-core.md)
- [Short keys in the new core](short-keys-in-the-new-core.md)
- [Rounds, thin flows and coverage in the new core](rounds-and-thin-flows.md)
- [A late reply that waited behind a new round](a-late-reply-behind-a-new-round.md)
- [When nodes write records, and write to each other](when-nodes-write.md)
- [What a wait is worth: the stages of a verdict's delay, and the packets of quiet nodes](what-a-wait-is-worth.md)

## Deadlines of days

- [Instances that stay open for days](the-durable-path.md)
- [Making every rule durable](every-rule-durable.md)
- [What piles up, and a step's time](what-piles-up.md)
- [Trimming each journal by its own claims](trimming-each-journal.md)
- [The state store on real processes](the-state-store-on-real-processes.md)
- [A backlog of lasting instances](a-backlog-of-lasting-instances.md)
- [Storing a part of an epoch](storing-a-part-of-an-epoch.md)
- [What a long deadline costs on the wire](the-cost-of-a-long-deadline.md)
- [Filtered feeds for keepers](filtered-feeds.md)
- [One frontier for a group](one-frontier-for-a-group.md)
- [The figures for deadlines of days](the-figures-for-days.md)

## Storage and recovery

- [Verdict records: from 27 bytes a payment to 2.5](verdict-records.md)
- [Verdict records on irregular workloads: a dictionary of lists of rules](rule-list-dictionary.md)
- [An index of the verdict log](an-index-of-the-log.md)
- [What an append costs](replication-cost.md)
- [Packed copies](packed-copies.md)
- [Old, empty and damaged disks](gate-and-damaged-disks.md)
- [Where the time of a takeover went](taking-over.md)
- [Leaders under overload](leaders-under-overload.md)
- [A starved leader](a-starved-leader.md)
- [A lead moves when that helps](a-lead-moves-when-that-helps.md)
- [A lease overtakes a backlog](a-lease-overtakes-a-backlog.md)
- [What a successor replays](what-a-successor-replays.md)
- [Pipelining a ledger's backlog](pipelining-a-backlog.md)
- [Cursors that name their history](cursors-that-name-their-history.md)
- [Format versions, and records that cannot be read](format-versions.md)
- [Backups](backups.md)
- [Rare faults of storage](rare-faults-of-storage.md)
- [What storage must assume](what-storage-must-assume.md)
- [Instances that outlive their partition](instances-that-outlive-their-partition.md)
- [Attacking trimming, salvage and the index on disk](attacking-trimming-and-salvage.md)
- [Rules after a restore](rules-after-a-restore.md)
- [Reading a topic's message by the settings of its time](reading-by-the-settings-of-its-time.md)
- [Pipelining appends](pipelining-appends.md)
- [Narrow links](narrow-links.md)
- [A floor in the machine's memory](a-floor-in-memory.md)
- [Catching up in the room that running needs](catching-up-in-place.md)
- [The fixed cost of replication](the-fixed-cost-of-replication.md)
- [Checking packed and pipelined replication](checking-replication.md)
- [Losing a site](losing-a-site.md)

## Changing a running cluster

- [Changing rules at one epoch everywhere](changing-rules.md)
- [One control log](one-control-log.md)
- [Adding nodes, fields and states to a running cluster](live-change.md)
- [Changing sources through the control log](changing-sources.md)
- [Journals promise to wait for a change](promises-to-a-change.md)
- [Attacking changed sources and mappings](attacking-changes-and-mappings.md)
- [Starting rules without their history](starting-rules-now.md)
- [What added nodes and states broke](what-added-nodes-broke.md)
- [Moving replicas](moving-replicas.md)
- [Changing certificates with no outage](changing-certificates.md)

## Processes and links

- [The HTTP server, and what an idle process costs](process-footprint.md)
- [Starting many small JVMs](many-small-jvms.md)
- [Starting at the full rate](cold-start.md)
- [A start without waste](a-start-without-waste.md)
- [What a packet costs on the wire](link-bytes.md)
- [Datagrams between monitors](datagrams.md)
- [Lost last packets](lost-last-packets.md)
- [Cheaper handshakes](cheaper-handshakes.md)

## Watching and explaining

- [From verdicts to alerts](alert-delivery.md)
- [What watching costs](cost-of-watching.md)
- [Shares and delay on a running cluster](live-estimates.md)
- [Filtering for many subscribers](filtering-subscriptions.md)
- [Explaining instances](explaining-instances.md)
- [Explaining on the new core](explaining-on-the-new-core.md)
- [Predicting traffic from a sample](predicting-traffic.md)
- [A quick command line](a-quick-command-line.md)

## Testing and review

- [Testing the monitors in virtual time](simulator.md)
- [Giving the simulator a processor and a link](finite-capacity.md)
- [A simulator as harsh as life](a-harsher-simulator.md)
- [Crossing rules and paths in the simulator](crossing-rules-and-paths.md)
- [Leads on wrong answers](leads-on-wrong-answers.md)
- [Checks after 0.3.0](checks-after-0-3-0.md)
- [Old checks, and the manual's contradictions](old-checks-and-contradictions.md)
- [Faults and overload at full size](faults-at-full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [Full size after 0.3.0](full-size-after-0-3-0.md)
- [The release at full size](the-release-at-full-size.md)
- [What one fault costs at full size, after 0.3.0](faults-after-0-3-0.md)
- [Four thousand nodes](four-thousand-nodes.md)
- [A hub whose members lag](many-laggards.md)
- [A router that is behind](a-router-that-is-behind.md)
- [Attacking totals, the gate and a hub's laggards](attacking-totals-the-gate-and-laggards.md)
- [Relaying between hubs](relaying-between-hubs.md)
- [Lanes of a hub](lanes-of-a-hub.md)
- [Attacking lanes, workers and leaner replication](attacking-lanes-and-workers.md)
- [Three hostile seeds, and a late commit](three-hostile-seeds-and-a-late-commit.md)
- [The owner that seemed stuck](the-owner-that-seemed-stuck.md)
- [Late verdicts with nothing failing](late-in-the-simulator.md)
- [Generating Meridian, and judging it at five million verdicts a second](synthetic-workload.md)
- [Checking and timing every verdict of any workload](checking-any-folder.md)
- [A harder simulator, and the new core's guards](guards-of-the-new-core.md)
- [The old core's tests on the new core](old-tests-on-the-new-core.md)
- [The tests that went with the old core](tests-that-went-with-the-old-core.md)
- [A fault check that can fail](a-fault-check-that-can-fail.md)
- [Checking grants, sites and the store from outside](checking-grants-sites-and-the-store.md)
- [A test waited for a refusal that the documents rule out](a-test-let-a-ledger-fall-silent.md)
- [Running the tests side by side](testing-side-by-side.md)
- [An independent review of the code](outside-review.md)
- [The manual](the-manual.md)
- [Checking sums, sources and growth from outside](checking-sums-sources-and-growth.md)
- [Checking restores, moves and surviving copies](checking-restores-moves-and-survivors.md)
- [Moving late matches to their own epochs](moving-late-matches.md)
- [Attacking late triggers, the control log and the console's counts](attacking-late-triggers-and-the-control-log.md)
- [Attacking relays, resumed sessions, repeats and `accept-loss`](attacking-relays-sessions-and-repeats.md)
- [Attacking filtered feeds](attacking-filtered-feeds.md)

## Runs and results

- [Results](results.md)
- [What broke first at full size](first-full-size-runs.md)
- [The slowest verdicts](delay-tail.md)
- [1,200 processes on separate machines](beyond-meridian.md)
- [Growth to 4,000 nodes](growth.md)
- [Workloads that it was not tuned for](unseen-workloads.md)
- [Irregular workloads on real machines](irregular-workloads-on-machines.md)
- [Running for hours](running-for-hours.md)
- [Against a Flink job](against-flink.md)
- [0.3.0 against earlier versions, and against Flink](0-3-0-against-earlier-versions.md)
- [What the fixes since 79f4c43 cost](what-the-fixes-cost.md)
- [Full size, on separate machines](the-new-core-at-full-size.md)
- [Earlier runs of the fault check](earlier-fault-runs.md)
- [Runs of the fault check before the last check](fault-runs-before-the-last-check.md)
- [The last check](the-last-check.md)
- [The last check after 0.2.0](the-last-check-after-0-2-0.md)
- [The last check before 0.3.0](the-last-check-before-0-3-0.md)
- [The last check before 0.4.0](the-last-check-before-0-4-0.md)
- [The check at half way](the-check-at-half-way.md)
- [Searches since 0.2.0, and what the fixes cost](searches-since-0-2-0.md)
- [Reviewing the checks](reviewing-the-checks.md)
- [Where the new core's time goes at full size](the-new-cores-time-at-full-size.md)
- [A leaner monitor](a-leaner-monitor.md)
- [Attacking floors, full disks and accepted losses](attacking-floors-and-accepted-losses.md)
- [Attacking workers and balances](attacking-workers-and-balances.md)
- [Attacking first triggers, posts' keys and starved leaders](attacking-first-triggers-and-starved-leaders.md)

## How each mechanism works

- [The benchmark harness](mechanisms/benchmark-harness.md)
- [The control log](mechanisms/control-log.md)
- [Inside the default core](mechanisms/default-core.md)
- [Instances that stay open for days](mechanisms/durable-path.md)
- [Limits, the heap and clocks](mechanisms/limits-and-heap.md)
- [Keys and settlers in the new core](mechanisms/new-core-keys-and-heaps.md)
- [Placement, fencing, sources and explanations](mechanisms/operations.md)
- [The simulator](mechanisms/simulator.md)
- [Storage](mechanisms/storage.md)
- [How verdicts reach the log](mechanisms/verdict-records.md)
