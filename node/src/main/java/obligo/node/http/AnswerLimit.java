package obligo.node.http;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets only a few answers of one kind be made at once, since their memory is not counted until they
 * are whole. A client that is slow to read its answer holds up nobody.
 */
final class AnswerLimit {
  private static final int USUAL_AT_ONCE = 4;
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(5);

  private final Semaphore making;
  private final Duration patience;
  private final String refusal;

  /** A request that does not get its turn within {@code patience} gets a 429 with this detail. */
  AnswerLimit(int atOnce, Duration patience, String refusal) {
    this.making = new Semaphore(atOnce, true);
    this.patience = patience;
    this.refusal = refusal;
  }

  /** For answers that are quickly made, and may be as large as the rules. */
  static AnswerLimit of(String subject) {
    return new AnswerLimit(
        USUAL_AT_ONCE, USUAL_PATIENCE, "too many requests for " + subject + " are under way");
  }

  void json(Request request, Supplier<String> json) throws IOException {
    answer(() -> request.prepareJson(json.get()));
  }

  void answer(Supplier<Request.Prepared> make) throws IOException {
    inTurn(make).send();
  }

  <T> T inTurn(Supplier<T> make) {
    awaitTurn();
    try {
      return make.get();
    } finally {
      making.release();
    }
  }

  private void awaitTurn() {
    try {
      if (!making.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS)) {
        throw Problem.busy(refusal);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Problem.unavailable("this process is stopping");
    }
  }
}
