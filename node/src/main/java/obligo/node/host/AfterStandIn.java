package obligo.node.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import obligo.model.Position;
import obligo.storage.Journal;

/**
 * Lets the journal of a lost site's node go on, on the new machines. Its {@link StandIn} has told
 * the verdict log that its epochs had no instances, so events that were sent for those would never
 * be judged. The journal therefore ends them as a gap before it answers its ledger.
 */
final class AfterStandIn {
  private static final String WAITING =
      "its machines are new, and it is ending the epochs that were lost with its site as a gap."
          + " That needs the verdict log, and the new deployment file there";

  private static final String UNACCEPTED =
      "its journal was lost with its site. Run './obligo accept-loss', and it ends the lost epochs as a gap";

  private final JournalReplica replica;
  private final Journal journal;
  private final LostProcesses lost;
  private final List<String> seats;
  private CompletableFuture<?> ending = CompletableFuture.completedFuture(null);
  private boolean isDone;

  AfterStandIn(JournalReplica replica, Journal journal, LostProcesses lost) {
    this.replica = replica;
    this.journal = journal;
    this.lost = lost;
    seats = replica.group().seats();
  }

  /** Why the journal may not answer yet. Each call takes the next step, if one is due. */
  synchronized Optional<String> step(BooleanSupplier isLossAccepted) {
    if (isDone || !mayHaveHadAStandIn()) {
      return Optional.empty();
    } else if (replica.knowsTheRules() && ending.isDone() && count(lost::isSuccessor) > 0) {
      Optional<JournalLoss.Epochs> missing = replica.lostEpochs();
      isDone = missing.isEmpty() && replica.knowsTheRules();
      if (missing.isPresent() && !isLossAccepted.getAsBoolean()) {
        return Optional.of(UNACCEPTED);
      }
      missing.ifPresent(this::endAsAGap);
    }
    return Optional.of(WAITING).filter(_ -> !isDone && replica.leading());
  }

  private void endAsAGap(JournalLoss.Epochs missing) {
    Position next = journal.savedHere().next();
    ending = journal.append(List.of(GapJournal.gap(next.epoch(), next.offset(), missing.last())));
  }

  /** If all the seats were lost, the journal can have had its first epoch only as that gap. */
  private boolean mayHaveHadAStandIn() {
    boolean isEmpty = journal.savedHere().wholeEpochs() == replica.cluster.offset().firstEpoch();
    long gone = count(seat -> lost.isSuccessor(seat) || lost.isLost(seat));
    long unknown = isEmpty ? count(lost::mayBeSuccessor) : 0;
    return 2 * Math.max(gone, unknown) > seats.size() && (isEmpty || gone < seats.size());
  }

  private long count(Predicate<String> test) {
    return seats.stream().filter(test).count();
  }
}
