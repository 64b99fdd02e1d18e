package obligo.kafka;

import java.util.stream.IntStream;
import obligo.model.BadInput;
import obligo.sources.topics.TopicPost;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking whether a topic is open to producers, whoever leads the nodes that read it. So a
 * reader that takes over can show that the failover was no outage of the brokers.
 */
final class BrokerWatch implements Runnable {
  private static final long BETWEEN_QUESTIONS_MS = 200;
  private static final long AFTER_A_FAILURE_MS = 1000;

  private static final long LONGEST_EXCUSED_PAUSE_MS = 25_000;

  /** Answers with no outage between them. */
  private record Run(Moment firstAnswered, Moment lastAsked) {}

  private final Clients clients;
  private final OpenSpells spells = new OpenSpells();
  private final OwnPauses pauses = new OwnPauses();
  private volatile @Nullable Run run;

  BrokerWatch(Clients clients) {
    this.clients = clients;
  }

  Clients clients() {
    return clients;
  }

  OwnPauses pauses() {
    return pauses;
  }

  OpenSpells spells() {
    return spells;
  }

  /** For how long, up to now, the brokers have been seen to answer without a break. */
  long watchedForMs() {
    Moment now = Moment.now();
    return Math.max(0, now.steadyMs() - unbrokenSince(now).steadyMs());
  }

  private Moment unbrokenSince(Moment now) {
    Run last = run;
    return last != null && now.mostMsAfter(last.lastAsked) <= TopicPost.MOST_MS_BETWEEN_ANSWERS
        ? last.firstAnswered
        : now;
  }

  @Override
  public void run() {
    Thread ticking = Thread.ofPlatform().daemon().name("own pauses").start(pauses);
    try {
      while (true) {
        try (var facts = new TopicFacts(clients)) {
          while (true) {
            ask(facts);
            Thread.sleep(BETWEEN_QUESTIONS_MS);
          }
        } catch (KafkaException | BadInput e) {
          // The run is broken by the silence, and the topic's reader reports the same trouble.
          if (!(e instanceof TimeoutException
              && pauses.explainATimeout(Moment.now(), LONGEST_EXCUSED_PAUSE_MS))) {
            spells.noteTrouble();
          }
          Thread.sleep(AFTER_A_FAILURE_MS);
        }
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    } finally {
      ticking.interrupt();
    }
  }

  private void ask(TopicFacts facts) throws InterruptedException {
    Moment asked = Moment.now();
    TopicFacts.State state = facts.describe();
    var ends = facts.copiedEnds(IntStream.range(0, state.topic().partitions()).boxed().toList());
    if (state.brokers().trouble() != TopicPost.Trouble.NONE) {
      spells.noteTrouble();
    } else if (ends.isPresent()) {
      run = new Run(unbrokenSince(Moment.now()), asked);
      spells.noteAnswer(asked, Moment.now());
    }
  }
}
