package obligo.node.host;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import obligo.model.Position;
import obligo.storage.Journal;
import obligo.storage.KnownFields;
import obligo.storage.Outcome;

/**
 * Has a journal's leader save its {@link KnownFields}, once nothing that lacks them is under way.
 */
final class FieldsNote {
  private final Journal journal;
  private final Set<CompletableFuture<?>> requests = ConcurrentHashMap.newKeySet();
  private CompletableFuture<?> noting = CompletableFuture.completedFuture(false);

  FieldsNote(Journal journal) {
    this.journal = journal;
  }

  /** Runs a request, from before it looks up the declarations until its batches are saved. */
  @SuppressWarnings("UndefinedEquals") // Each request is known by identity.
  <T> T during(Supplier<T> request) {
    var done = new CompletableFuture<Boolean>();
    requests.add(done);
    try {
      return request.get();
    } finally {
      requests.remove(done);
      done.complete(true);
    }
  }

  /**
   * Every request that begins from now on knows the fields with this digest.
   *
   * @param heldBefore no record that a source has taken so far belongs to this epoch or a later one
   */
  void tend(long digest, LongSupplier heldBefore) {
    if (!noting.isDone() || journal.knownFields().digest() == digest) {
      return;
    }
    noting =
        CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
            .thenCompose(_ -> journal.position())
            .thenCompose(
                outcome ->
                    outcome instanceof Outcome.Saved(Position next)
                        ? journal.save(
                            new KnownFields.Step(
                                digest, Math.max(next.firstUnbegunEpoch(), heldBefore.getAsLong())))
                        : CompletableFuture.completedFuture(false));
  }
}
