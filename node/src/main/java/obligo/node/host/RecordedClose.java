package obligo.node.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.node.deployment.SiteLoss;
import obligo.storage.Journal;
import obligo.storage.Outcome;

/**
 * Keeps a node's close through the loss of its journal. Its ledger has gone by then, and verdicts
 * may rest on the close, so the control log records it too, and for a local journal so do its
 * {@link CloseWitnesses}.
 */
final class RecordedClose {
  private static final int PATIENCE_S = 2;

  private final JournalReplica replica;
  private final Journal journal;
  private final JournalEnds ends;
  private final CloseWitnesses witnesses;
  private volatile boolean isWitnessed;

  RecordedClose(
      JournalReplica replica, Journal journal, JournalEnds ends, CloseWitnesses witnesses) {
    this.replica = replica;
    this.journal = journal;
    this.ends = ends;
    this.witnesses = witnesses;
  }

  /** Call this about once a second. */
  void tend() {
    if (!replica.leading()) {
      return;
    }
    if (journal.savedHere().closed()) {
      var _ = ends.recordClose(openEpoch());
      var _ = tellWitnesses();
    } else if (replica.source().isEmpty()) {
      if (mayHaveLostIt() || journal.recovery().acceptedBefore() > 0) {
        var _ = ends.read();
      }
      closeIfDue();
    }
  }

  /** A local journal can be filled again before it has noticed its loss. */
  private boolean mayHaveLostIt() {
    return !journal.savedHere().closed() && (isLocal() || replica.lostEpochs().isPresent());
  }

  private boolean isLocal() {
    return replica.group().seats().size() == 1;
  }

  /** Why a journal that has lost its close may not take these batches. It may wait briefly. */
  Optional<Outcome> refusal(List<Batch> more) {
    if (mayHaveLostIt()) {
      ends.awaitFirstAnswer(PATIENCE_S).join();
      if (isLocal() && !witnesses.ask().join()) {
        return Optional.of(
            unavailable("it is asking the processes of the verdict log whether it had closed"));
      }
    }
    if (replica.lostEpochs().isPresent() && !ends.read()) {
      return Optional.of(unavailable("it is asking the control log whether it had closed"));
    }
    return lostClose()
        .filter(epoch -> more.stream().anyMatch(batch -> batch.next().epoch() > epoch))
        .map(
            epoch ->
                new Outcome.Refused(
                    "the node had closed at epoch " + epoch + " before its journal was lost",
                    journal.savedHere().next()));
  }

  /** The answer to a saved close, which waits for the record if one disk or site could take it. */
  CompletableFuture<Outcome> confirm(Outcome saved) {
    var seats = replica.cluster.seats();
    if (!isLocal()
        && !SiteLoss.couldTake(seats.of(replica.address.participant()), seats.deployment())) {
      return CompletableFuture.completedFuture(saved);
    }
    return ends.awaitClose(openEpoch())
        .thenCombine(
            tellWitnesses(),
            (_, areTold) ->
                areTold ? saved : unavailable("the verdict log has yet to hear of its close"))
        .completeOnTimeout(
            unavailable("the control log has yet to record its close"),
            PATIENCE_S,
            TimeUnit.SECONDS);
  }

  private CompletableFuture<Boolean> tellWitnesses() {
    return !isLocal() || isWitnessed
        ? CompletableFuture.completedFuture(true)
        : witnesses.tell(openEpoch()).thenApply(areTold -> isWitnessed = areTold);
  }

  private void closeIfDue() {
    Position next = journal.savedHere().next();
    if (lostClose().equals(Optional.of(next.epoch()))
        && replica.knowsTheRules()
        && replica.lostEpochs().isEmpty()
        && replica.review() instanceof JournalState.Sound) {
      var _ = journal.append(List.of(Batch.closing(next)));
    }
  }

  /** As ledgers count. An earlier release may have let the journal go on past it. */
  private Optional<Long> lostClose() {
    return ends.closedAt(witnesses.closedAt()).stream()
        .filter(epoch -> epoch >= openEpoch() && !journal.savedHere().closed())
        .mapToObj(epoch -> replica.cluster.offset().external(epoch))
        .findAny();
  }

  private long openEpoch() {
    return replica.cluster.offset().internal(journal.savedHere().next().epoch());
  }

  private Outcome unavailable(String why) {
    return new Outcome.Unavailable(replica.name() + ": " + why);
  }
}
