package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import obligo.storage.ReplicaStatus.Phase;

/**
 * Takes a replica out of its group before it is moved. An entry is committed once two seats have
 * it, and a successor begins empty, so it would leave some entries on one disk. A replica therefore
 * first stands aside, and waits until both others have all that it helped to commit. It still
 * answers at their {@link RecoveryBarrier}.
 */
record Departure(Replica replica) {
  private static final Duration FOR_A_HANDOVER = Duration.ofSeconds(3);
  private static final Duration POLL_EVERY = Duration.ofMillis(50);

  /** Returns whether the others were seen to have it all. It stands aside either way. */
  boolean run(Duration patience) throws InterruptedException {
    Peers peers = replica.peers();
    long beganNanos = System.nanoTime();
    replica.supervisor().setLeaving(true);
    while (replica.leaderTerm().isPresent() && isWithin(FOR_A_HANDOVER, beganNanos)) {
      Thread.sleep(POLL_EVERY);
    }
    peers.setAside(true);
    // One of the others leads only with all that is committed, if the third is in its term too.
    Standing leader = Standing.NOTHING;
    for (; isWithin(patience, beganNanos); Thread.sleep(POLL_EVERY)) {
      List<Standing> others = askBoth(peers);
      long term = others.getFirst().term();
      if (others.getLast().term() != term) {
        continue;
      } else if (leader.term() != term) {
        leader = others.stream().filter(it -> it.phase() == Phase.LEADING).findAny().orElse(leader);
      }
      long wanted = leader.last().getIndex();
      if (leader.phase() == Phase.LEADING
          && leader.term() == term
          && others.stream().allMatch(it -> it.applied() >= wanted)) {
        return true;
      }
    }
    return false;
  }

  private static List<Standing> askBoth(Peers peers) {
    List<Standing> answers = new ArrayList<>();
    for (int seat : peers.others()) {
      try {
        answers.add(Standing.ask(peers, seat));
      } catch (IOException _) {
        // It is asked again, and the caller reports it if no answer ever comes.
        answers.add(Standing.NOTHING);
      }
    }
    return answers;
  }

  private static boolean isWithin(Duration span, long sinceNanos) {
    return System.nanoTime() - sinceNanos < span.toNanos();
  }
}
