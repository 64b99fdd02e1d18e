package obligo.kafka;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import obligo.model.BadInput;
import obligo.sources.TopicPost;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking whether a topic is open to producers, whoever leads the nodes that read it. So a
 * reader that takes over can show that the failover was no outage of the brokers.
 */
final class BrokerWatch implements Runnable {
  private static final long BETWEEN_QUESTIONS_MS = 200;
  private static final long AFTER_A_FAILURE_MS = 1000;

  /** By both clocks, since the steady one may stand still while a machine is suspended. */
  private record Moment(long steadyMs, long wallMs) {
    static Moment now() {
      return new Moment(
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), System.currentTimeMillis());
    }

    boolean isSoonAfter(Moment earlier) {
      return Math.max(steadyMs - earlier.steadyMs, wallMs - earlier.wallMs)
          <= TopicPost.MOST_MS_BETWEEN_ANSWERS;
    }
  }

  /** Answers with no outage between them. */
  private record Run(Moment firstAnswered, Moment lastAsked) {}

  private final Clients clients;
  private volatile @Nullable Run run;

  BrokerWatch(Clients clients) {
    this.clients = clients;
  }

  Clients clients() {
    return clients;
  }

  /** For how long, up to now, the brokers have been seen to answer without a break. */
  long watchedForMs() {
    Moment now = Moment.now();
    return Math.max(0, now.steadyMs - unbrokenSince(now).steadyMs);
  }

  private Moment unbrokenSince(Moment now) {
    Run last = run;
    return last != null && now.isSoonAfter(last.lastAsked) ? last.firstAnswered : now;
  }

  @Override
  public void run() {
    try {
      while (true) {
        try (var facts = new TopicFacts(clients)) {
          while (true) {
            ask(facts);
            Thread.sleep(BETWEEN_QUESTIONS_MS);
          }
        } catch (KafkaException | BadInput _) {
          // The run is broken by the silence, and the topic's reader reports the same trouble.
          Thread.sleep(AFTER_A_FAILURE_MS);
        }
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }

  private void ask(TopicFacts facts) throws InterruptedException {
    Moment asked = Moment.now();
    TopicFacts.State state = facts.describe();
    var _ = facts.ends(IntStream.range(0, state.topic().partitions()).boxed().toList());
    if (state.brokers().trouble() == TopicPost.Trouble.NONE) {
      run = new Run(unbrokenSince(Moment.now()), asked);
    }
  }
}
