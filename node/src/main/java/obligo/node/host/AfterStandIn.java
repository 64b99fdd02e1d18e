package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.storage.Journal;
import obligo.storage.Transport;

/**
 * Lets the journal of a lost site's node go on, on the new machines. Its {@link StandIn} has told
 * the verdict log that its epochs had no instances, so events that were sent for those would never
 * be judged. So the journal answers nothing until four things have happened, in this order:
 *
 * <ol>
 *   <li>every seat of its partition has said that it will stand in no more;
 *   <li>its monitor has had the lease, and with it the end of the stand-in's gap;
 *   <li>the control log has recorded that end;
 *   <li>it has saved that gap, and closed again if it had closed.
 * </ol>
 *
 * <p>The operator gave those epochs up with the site. If a successor has gone on before, the
 * journal has been lost again, and that is a {@link JournalLoss} like any other.
 */
final class AfterStandIn {
  private static final String ENDING =
      "its machines are new, and it is asking the control log and the verdict log how far a stand-in"
          + " had come";

  private final JournalReplica replica;
  private final Journal journal;
  private final LostProcesses lost;
  private final Transport transport;
  private final List<String> seats;
  private final int node;
  private final JournalEnds ends;

  /** The seats of its partition that have stopped standing in. */
  private final Set<String> stopped = ConcurrentHashMap.newKeySet();

  private CompletableFuture<?> ending = CompletableFuture.completedFuture(null);
  private volatile boolean isDone;

  /** Whether it has found that no earlier successor has gone on. */
  private volatile boolean isTheFirst;

  AfterStandIn(
      JournalReplica replica,
      Journal journal,
      LostProcesses lost,
      Transport transport,
      JournalEnds ends) {
    this.replica = replica;
    this.journal = journal;
    this.lost = lost;
    this.transport = transport;
    seats = replica.group().seats();
    node = replica.address.participant();
    this.ends = ends;
  }

  /** Call this about once a second. */
  void tend() {
    if (hasGoneOn()) {
      // An earlier release recorded no end of the gap. It lies no later than this.
      var _ = recordResumption(journal.savedHere().next().epoch());
    }
    if (lost.haveLostTheirMajority(seats)) {
      isDone = false;
      isTheFirst = false;
      stopped.clear();
    } else if (isPending() && count(lost::isSuccessor) > 0) {
      int generations = lost.generationsOf(seats);
      List<String> awaited = awaited();
      for (String seat : awaited) {
        var _ =
            HandoverCalls.ask(transport, seat, node, generations).thenRun(() -> stopped.add(seat));
      }
      if (awaited.isEmpty()) {
        lost.noteHandover(replica.name(), generations);
      }
    }
  }

  /** Whether its monitor may take a lease, which no stand-in would then take back. */
  boolean mayHearTheLog() {
    return !isPending() || (count(lost::isSuccessor) > 0 && awaited().isEmpty());
  }

  /**
   * Why the journal may not answer yet. Each call takes the next step, if one is due.
   *
   * @param leastEnd an epoch that the gap must reach, even if the stand-in's did not
   * @param unacceptedLoss says what is lost, unless an operator has accepted that
   */
  Optional<String> step(long leastEnd, Supplier<Optional<String>> unacceptedLoss) {
    return isPending() && replica.isElected()
        ? whyNotHandedOver().or(() -> endTheGap(leastEnd, unacceptedLoss))
        : Optional.empty();
  }

  /**
   * The first epoch, as ledgers count, whose events a source must not take for judged. Empty while
   * the source may not begin, since it would put events into the stand-in's gap.
   */
  OptionalLong firstUnjudgedEpoch() {
    boolean wasLost = 2 * gone() > seats.size();
    if (isPending() || (wasLost && !(replica.isElected() && ends.read()))) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(replica.cluster.offset().external(ends.lostFrom().orElse(0)));
  }

  private Optional<String> whyNotHandedOver() {
    return isPending()
            && replica.isElected()
            && count(lost::isSuccessor) > 0
            && !awaited().isEmpty()
        ? Optional.of(
            "its machines are new, and these must first run with the new deployment file: "
                + awaited())
        : Optional.empty();
  }

  private synchronized Optional<String> endTheGap(
      long leastEnd, Supplier<Optional<String>> unacceptedLoss) {
    // Until the control log has been heard, it may be no successor at all.
    if (2 * gone() <= seats.size() || !ending.isDone() || !ends.read()) {
      return Optional.of(ENDING);
    }
    Optional<Long> unlogged = replica.firstUnloggedEpoch();
    // Two seats that were lost and replaced in turn had no stand-in, and took nothing with them.
    boolean wasLost =
        gone() == seats.size() || ends.lostFrom().isPresent() || replica.lostEpochs().isPresent();
    if (unlogged.filter(epoch -> !wasLost || ends.recordLoss(epoch)).isEmpty()) {
      return Optional.of(ENDING);
    }
    Optional<JournalLoss.Epochs> missing = replica.lostEpochs();
    if (!replica.knowsTheRules() || !replica.leading()) {
      return Optional.of(ENDING); // Nothing seems to be missing if the monitor has just stopped.
    }
    Position next = journal.savedHere().next();
    boolean mayLackMore = wasLost && leastEnd > 0 && !journal.savedHere().closed();
    long end =
        missing
            .map(gap -> Math.max(leastEnd, gap.last()) + 1)
            .orElse(mayLackMore ? Math.max(leastEnd + 1, next.epoch()) : next.epoch());
    long closedAt = replica.cluster.offset().external(ends.closedAt().orElse(0));
    if (ends.resumedAt().isEmpty()) {
      isTheFirst = true;
    }
    if (!recordResumption(ends.closedAt().isPresent() ? Math.max(end, closedAt) : end)) {
      return Optional.of(ENDING);
    }
    Optional<String> secondLoss =
        missing
            .filter(it -> !isTheFirst || it.last() >= resumedAt())
            .flatMap(_ -> unacceptedLoss.get());
    if (secondLoss.isPresent()) {
      return secondLoss;
    }
    List<Batch> batches = new ArrayList<>();
    if (next.epoch() < resumedAt()) {
      batches.addAll(GapJournal.gaps(next, Math.max(leastEnd, resumedAt() - 1)));
    }
    // A later close is a successor's, whose epochs may be sent again.
    if (ends.closedAt().isPresent() && closedAt <= resumedAt() && !journal.savedHere().closed()) {
      batches.add(Batch.closing(batches.isEmpty() ? next : batches.getLast().next()));
    }
    isDone = batches.isEmpty();
    if (!isDone) {
      ending = journal.append(batches);
    }
    return Optional.of(ENDING).filter(_ -> !isDone);
  }

  private boolean recordResumption(long epoch) {
    return ends.recordResumption(replica.cluster.offset().internal(epoch));
  }

  private long resumedAt() {
    return replica.cluster.offset().external(ends.resumedAt().orElse(0));
  }

  /** What a journal that lost all its seats has ended as a gap, once it takes events again. */
  Optional<JournalLoss.Epochs> gap() {
    return hasGoneOn() && ends.lostFrom().isPresent() && ends.resumedAt().orElse(0) > 0
        ? Optional.of(
            new JournalLoss.Epochs(replica.cluster.offset().firstEpoch(), resumedAt() - 1))
        : Optional.empty();
  }

  private boolean hasGoneOn() {
    return replica.leading() && gone() == seats.size() && !isPending();
  }

  private long gone() {
    return count(seat -> lost.isSuccessor(seat) || lost.isLost(seat));
  }

  /** A seat that is itself still lost never runs again. */
  private List<String> awaited() {
    return lost.wasHandedOver(replica.name(), lost.generationsOf(seats))
        ? List.of()
        : replica.cluster.seats().ofStandIn(node).stream()
            .filter(seat -> !stopped.contains(seat) && !lost.isLost(seat))
            .toList();
  }

  /** If all the seats were lost, the journal can have had its first epoch only as that gap. */
  boolean isPending() {
    if (isDone || lost.areKnownToBeNone()) {
      return false;
    }
    long gone = gone();
    if (2 * gone > seats.size()) {
      return gone < seats.size() || isEmpty() || replica.lostEpochs().isPresent();
    }
    // A journal with several seats may have its epochs from one that survived.
    return 2 * count(lost::mayBeSuccessor) > seats.size() && (seats.size() > 1 || isEmpty());
  }

  private boolean isEmpty() {
    return journal.savedHere().wholeEpochs() == replica.cluster.offset().firstEpoch();
  }

  private long count(Predicate<String> test) {
    return seats.stream().filter(test).count();
  }
}
