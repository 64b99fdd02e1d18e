package obligo.kafka;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;

/**
 * Keeps Kafka's clients away from deposed brokers, which give them no error. Its clients begin at
 * brokers that are up to date, and so never hear of one that was out of service by then. What they
 * learn between two checks counts only if the second says so.
 */
final class TrustedBrokers implements AutoCloseable {
  /** In an ordinary election, the old leader hears of it sooner. */
  private static final long DEPOSED_FOR_GOOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Its clients may be stuck at such a broker, and must be replaced. */
  static final class Deposed extends KafkaException {
    private Deposed(String message) {
      super(message);
    }
  }

  private final MetadataClient metadata;
  private final Clients clients;

  /** The brokers that its clients may have heard of. */
  private final Set<Integer> known = new HashSet<>();

  private Leaders last;
  private long untaintedNanos = System.nanoTime();

  TrustedBrokers(Clients anywhere, List<String> topics) throws InterruptedException {
    metadata = anywhere.metadata(topics);
    try {
      last = metadata.ask();
    } catch (RuntimeException | InterruptedException e) {
      metadata.close();
      throw e;
    }
    known.addAll(last.newest().listed().keySet());
    clients = anywhere.beginningAt(last.current());
  }

  Clients clients() {
    return clients;
  }

  /** As of the last check. */
  Leaders leaders() {
    return last;
  }

  /**
   * Returns whether only true leaders can have answered its clients since the last check.
   *
   * @throws Deposed if that cannot be so again
   */
  boolean check() throws InterruptedException {
    Leaders before = last;
    last = metadata.ask();
    known.addAll(last.newest().listed().keySet());
    if (!isTainted(last) || !isTainted(before)) {
      untaintedNanos = System.nanoTime();
    } else if (System.nanoTime() - untaintedNanos > DEPOSED_FOR_GOOD_NANOS) {
      throw new Deposed(aboutDeposed());
    }
    return last.isSure() && last.areThoseOf(before) && !isTainted(before) && !isTainted(last);
  }

  /** As {@link #check}, but it throws in place of returning false. */
  void requireSound() throws InterruptedException {
    if (!check()) {
      throw new KafkaException(doubt().isEmpty() ? "the brokers have changed a leader" : doubt());
    }
  }

  private boolean isTainted(Leaders leaders) {
    return !Collections.disjoint(leaders.deposed(), known);
  }

  /** For an operator. Empty if all is well. */
  String doubt() {
    if (!last.deposed().isEmpty()) {
      return aboutDeposed();
    } else if (!last.silent().isEmpty()) {
      return "the brokers %s have replicas and count as in service, but do not answer"
          .formatted(last.silent());
    }
    return last.isAgreed() ? "" : "the brokers disagree about the topic";
  }

  private String aboutDeposed() {
    return "the brokers %s act as leaders though others have replaced them, so producers may be stuck there. Mend their links to Kafka's controller, or stop them"
        .formatted(last.deposed());
  }

  @Override
  public void close() {
    metadata.close();
  }
}
