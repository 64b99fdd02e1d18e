# Old checks, and the manual's contradictions

A model listed the checks that were wrong, weak or flaky at 0.3.0, and the places where the manual contradicted itself. Another model went through both lists. A third read the four changes of checks below and ran their unit tests, but no fault run. Only `on-time-again` excuses more than before, and only until the proof that is left was saved.

## Checks that were mended

| check | what was wrong | now | shown by |
| --- | --- | --- | --- |
| the chore `describe` | It stopped at an exact writer's position, which its cluster lacked | That example must get 404 there, and 200 in the second cluster, which has such a writer | The chore holds, to its end |
| `on-time-again` | It dated a verdict by a proof that a declared loss had taken | In a spell after the loss, the verdict is owed from the proof that is left. Earlier spells, and gaps that spare the proof, excuse nothing | `test_lost_proofs.py`. `loss-gap --loans 30`, seed 90102, holds. The old check fails that same record 11 times, for 7 verdicts that each came by the time that their second proof was saved |
| `no-monitor-fails` | The death of a closing replica's thread is logged as INFO, so only a null pointer or the like was seen | Any such death counts, unless the run harms a disk | `test_checks.py`. The three runs of this page had no such line |
| `lanes-start` | One lane anywhere was enough | Every router of each number that was set must start | `test_lanes.py`. In `hubs --lanes 2,1,4,0`, seed 209306, all 14 did |

That run of `hubs` **failed** `on-time-again` and `undecided-in-time` in one spell, by waits of about 9 s, and no other check. Its 12 processes shared three full cores with a simulation and a build. It was not repeated.

## Checks that stay as they are

- **Keepers.** A process gives no sign that it is one, so the fault check still cannot assert that it reached them. In one run of `crash --nodes 9 --loans 10`, seed 515784, a histogram of a region's heap had a keeper's streams from all nine members. So that load does reach them.
- **One starved leader** has `StarvedLeaderTest`, and still no fault run.
- **The five marked races** may pass, or fail by the assertion that they name. Anything else fails the build, as it should. `HubRecoveryTest` and `CrossedTest` run in virtual time, so they are races only between builds. `GzipTest` has one assertion. `TooManyFaultsTest` waits up to 60 s at each step, and took 13 s in all on full cores.
- **The lossy load of `SimulatorTest`** is the exception. It draws fresh seeds, and one that takes over 300 s is left running in the tests' JVM. In one run that JVM had grown to 11 GB by then, with no limit set on its heap. With a small heap or few cores, that could fail other tests. Pinned seeds would test less, and to stop the thread needs a change of the simulator.
- **`SinkHistoryTest`** did not throw `InvalidTxnStateException` again in two runs of `./verify`. The test that once did shared its topic and transactional id with a later one, and now has its own. That cannot have been the first cause, which is still unknown.
- **`SourceJournalTest`, `SilentLedgerTest` and `PostsUnderFaultsTest`** were changed on inferred causes. They passed whenever the last three runs of `./verify` reached them, on a busy machine, which does not prove those causes.

## The manual

The worst find was in neither list. The upgrade's page allowed one machine at a time unless the changelog forbade it, and the changelog did not, though two formats between processes have changed since 0.3.0. The page now goes by the format level.

Most contradictions were a plain claim on one page and its exception on another. Each such claim now names or links its exception: a restore and "never taken back", a seal and "never guessed", two replicas of three, exact counts, Kafka's "exactly once", waiting, a late bad record, a silent node, and the rule that `status` names. `accept-loss --give-up` and the description of `journals_kept_for` now say what the code does.

The table of promises that are not kept lacked several that the known issues break, the first of them V1. It also claimed to list every promise, and about thirty details of single pages have no id. They were not added.

Fixes allowed two claims to be stronger: `accept-loss` keeps most open instances of short rules too, and no open bug is known to break V16, on reasons. The other weakenings rest on assumptions or bugs that remain, and stay.
