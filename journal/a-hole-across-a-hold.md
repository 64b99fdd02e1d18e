# A hole across a hold

**The problem.** A writer that blocks on a failed post writes no ticks meanwhile, so its times leap after an outage. To spare it a gap, every hold was taken off every hole. A failover holds a source for `retry`, so a writer could [drop 20 s of posts with no gap](bugs/dropped-posts-with-no-gap.md), and any length during an outage.

| option | outcome |
| --- | --- |
| take off the outage, but not the hold after it | Not built. What is dropped while no process listens would still go unseen |
| count every hole in full | Not built. A writer that blocks would get a gap from each outage of over 10 s |
| take off only a wait that the writer has shown | Kept |

A writer that blocked ends its silence with the post that it was stuck on, whose time is next to its last one. One that dropped its posts ends it with a leap. One whose buffer overflowed sends a longer backlog before the leap, which shows that it did not stand still.

At first the wait was not saved, so a second change of leader left [a needless gap](bugs/k45-a-successor-forgot-a-wait.md).

**A wrong guess.** The first fix left three of the new tests failing. An old post was taken for history and ended its writer's run, so a hole after a backlog had never been a gap, with or without a failover. Now neither a backlog nor a short leap during a hold ends a steady run.

**Checks.** Nine new cases of `DroppedPostsTest` failed before the fix, and so did 8 of the first 40 seeds of the simulator's new family, a hole in a long outage. The simulator no longer excuses the time of a hold.

On six real processes, 50 sales a second were each paid at two nodes with named writers. One writer dropped 16 s of payments, and the process that is meant to lead its node was killed 2 s into them. The other sent each post until it was saved. The 802 dropped payments gave 802 `undecided`, and the other 3,998 instances were `met`.

`DoubtsTest` had a writer that "stood still" through a stall of 30 s and sent nothing again. That is the very input of a writer that dropped 30 s, so the test now has it send the post that it waited with.

## What no design can know

In the legal run a writer ticks each second. Its post fails, and it blocks for 20 s until that is saved. Nobody pays meanwhile, and it then ticks on. Promise K1 demands the verdict of a run with no fault, which is `broken`.
In the other run it sends the same post again at the same moments, but drops a payment that came meanwhile. Every process gets the same requests at the same times. So it is assumed that a writer which sends a post again keeps what follows it.

## A refusal whose token is revoked

| option | outcome |
| --- | --- |
| sign the notice, and check that on the HTTP port | Not built. It would be a second way to prove a process's name, and that port reads no body without a token |
| send every notice on the copy port | Not built. A post that is passed on takes the HTTP port, and its notice should get through wherever it would |
| vouch on the copy port once a seat denies the token | Kept. A token that the process could not check is still never vouched for |

A process whose file of tokens is stale vouched for a revoked token too, so its holder could make a gap. That is [mended](bugs/k65-a-stale-file-kept-a-revoked-token.md).

## Checked by a model that did not write it

The proof holds. `SimulatedShipper` excuses less than it did. `DoubtsTest` demands the same of a narrower input: its old one now must be a gap, which `DroppedPostsTest` demands. So a writer that stands still with no post to send again, as on a machine that is paused together with its node, gets a gap unless it sends `until`.
