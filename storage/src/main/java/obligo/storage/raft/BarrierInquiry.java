package obligo.storage.raft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the answers for a replica's {@link RecoveryBarrier}. For a seat that gives none, there may
 * stand a {@linkplain Pledger pledge}, the replica's own {@link Floor}, or the operator's word.
 */
final class BarrierInquiry {
  private static final Logger LOG = LoggerFactory.getLogger(BarrierInquiry.class);

  private final Peers peers;
  private final Pledger pledger;
  private final Set<Integer> givenUp = ConcurrentHashMap.newKeySet();
  private final long beganNanos = System.nanoTime();

  BarrierInquiry(Peers peers, Pledger pledger) {
    this.peers = peers;
    this.pledger = pledger;
  }

  void giveUpOn(int seat) {
    givenUp.add(seat);
  }

  /** Asks until the replica has caught up, since a lower answer may let an election go ahead. */
  void review(Member running) {
    RecoveryBarrier barrier = running.barrier();
    if (barrier.covers(running.lastEntry()) && barrier.mayFollow(running.term())) {
      givenUp.clear();
      return;
    }
    boolean leaderless = running.status().leaderSeat().isEmpty();
    List<Integer> seats = barrier.isOpen() && leaderless ? peers.others() : barrier.unheard();
    seats.forEach(seat -> ask(barrier, seat));
    // If all are starting, the first election is better held with all three: see HeadStart.
    if (barrier.unheard().size() == 1
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos) > peers.patienceMs()) {
      tryTheFloor(running, barrier.unheard().getFirst());
    }
    if (barrier.isOpen() && !seats.isEmpty()) {
      // What it once saved together with a seat that has since lost its disk is only in its own
      // log.
      peers.floor().beginAt(barrier.floor().atLeast(running.standing(false)));
    }
  }

  private void ask(RecoveryBarrier barrier, int seat) {
    try {
      if (barrier.unheard().contains(seat)) {
        pledger.recall(seat);
      }
      barrier.heard(seat, Standing.ask(peers, seat));
    } catch (IOException e) {
      // It is asked again in the next round, and the status shows who waits at the barrier.
      Optional<Standing> pledged = pledger.floorWith(seat);
      if (pledged.isPresent() && barrier.unheard().contains(seat)) {
        barrier.heard(seat, pledged.get());
      } else if (givenUp.remove(seat)) {
        LOG.warn("{} goes on without seat {}, on the operator's word", peers, seat);
        barrier.heard(seat, Standing.NOTHING);
      }
    }
  }

  /** If neither log reaches the floor, it stays at the barrier, and the status says for whom. */
  private void tryTheFloor(Member running, int absent) {
    int witness = peers.thirdSeat(absent);
    Optional<Standing> floor = peers.floor().vouchedBy(witness);
    try {
      if (floor.isPresent()
          && running
                  .standing(false)
                  .atLeast(Standing.ask(peers, witness))
                  .last()
                  .compareTo(floor.get().last())
              >= 0) {
        LOG.info("{} goes on without seat {}, by its note in the machine's memory", peers, absent);
        running.barrier().heard(absent, floor.get());
      }
    } catch (IOException e) {
      LOG.debug("{} will ask seat {} again", peers, witness, e);
    }
  }
}
