package obligo.kafka;

import java.util.List;
import java.util.Optional;
import obligo.model.BadInput;
import obligo.node.report.ReportJson;
import obligo.sources.settings.Source;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Trouble;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a topic's messages to one node, whenever a process of this machine leads it. */
final class TopicReader implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicReader.class);
  private static final long STAND_BY_MS = 250;
  private static final long AFTER_A_FAILURE_MS = 1000;

  /** The first posts of a reading come before anything is fetched. */
  private static final int POSTS_TO_PROVE_IT_WORKS = 8;

  private final String node;
  private final Source source;
  private final long beginningMs;
  private final Clients clients;
  private final BrokerWatch watch;
  private final LocalLeader leader;
  private String problem = "";
  private boolean isRehearsed;

  /** The node's clock had reached that time by this moment, or is not known. */
  private long nodesMs;

  private Moment heard = Moment.now();

  /** {@code beginningMs} is when the cluster's first epoch began. */
  TopicReader(String node, Source source, long beginningMs, BrokerWatch watch, LocalLeader leader) {
    this.node = node;
    this.source = source;
    this.beginningMs = beginningMs;
    this.clients = watch.clients();
    this.watch = watch;
    this.leader = leader;
  }

  @Override
  public void run() {
    try {
      for (Trouble trouble = Trouble.NONE; ; ) {
        try {
          Optional<TopicPosition> position = post(TopicPost.saying(problem, trouble));
          trouble = Trouble.NONE;
          if (position.isPresent()) {
            readWhileLedHere(position.get());
          } else if (!isRehearsed && watch.watchedForMs() > 0) {
            rehearse();
          }
          Thread.sleep(STAND_BY_MS);
        } catch (KafkaException | BadInput e) {
          note(clients.describe(e));
          trouble = troubleOf(e);
          tellTheWatch(trouble);
          Thread.sleep(AFTER_A_FAILURE_MS);
        }
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }

  private Trouble troubleOf(RuntimeException failure) {
    return failure instanceof TimeoutException && watch.watchedForMs() == 0 && !wasBrieflyPaused()
        ? Trouble.SILENCE
        : troubleShownBy(failure);
  }

  /**
   * Of a failure that is no timeout. A broker whose certificate has expired, or that cannot check
   * passwords, lets no producer in either. One that refuses a right serves others.
   */
  static Trouble troubleShownBy(RuntimeException failure) {
    return switch (failure) {
      case AuthenticationException _ -> Trouble.SILENCE;
      case TrustedBrokers.Deposed _ -> Trouble.DEPOSED_LEADER;
      case TopicFacts.Uncopied _ -> Trouble.UNWRITABLE;
      default -> Trouble.NONE;
    };
  }

  /**
   * If the brokers are silent, the next timeout says so. A longer pause could hide a long outage.
   */
  private boolean wasBrieflyPaused() {
    return watch.pauses().explainATimeout(Moment.now(), source.requireKafka().maxOutageMs() / 2);
  }

  private void rehearse() throws InterruptedException {
    isRehearsed = true;
    try (var reading = new TopicReading(clients, source, beginningMs, watch)) {
      reading.rehearse();
    }
    var _ =
        ReportJson.read(ReportJson.write(new TopicPosition(0, "", List.of())), TopicPosition.class);
  }

  private void readWhileLedHere(TopicPosition first) throws InterruptedException {
    try (var reading = new TopicReading(clients, source, beginningMs, watch)) {
      var at = Optional.of(first);
      for (long posts = 0; at.isPresent(); posts++) {
        note(posts < POSTS_TO_PROVE_IT_WORKS ? problem : "");
        at = post(reading.next(at.get(), problem));
        if (reading.isSpent()) {
          return;
        }
      }
      note("its node did not take a post: " + leader.trouble());
    }
  }

  /** It may have missed this trouble, and must vouch for no time across it. */
  private void tellTheWatch(Trouble trouble) {
    if (trouble != Trouble.NONE) {
      watch.spells().noteTrouble();
    }
  }

  private Optional<TopicPosition> post(TopicPost post) {
    tellTheWatch(post.brokers().trouble());
    OpenSpells spells = watch.spells();
    long calmAtMs =
        spells
            .lastCalm(source.timing().retryMs())
            .filter(_ -> nodesMs > 0)
            .map(calm -> Math.max(0, nodesMs + calm.leastMsAfter(heard)))
            .orElse(0L);
    byte[] body = post.withSightings(calmAtMs, spells.backForMs(Moment.now())).toBytes();
    Optional<TopicPosition> position =
        leader
            .post(TopicPost.CONTENT_TYPE, body)
            .map(text -> ReportJson.read(text, TopicPosition.class));
    if (position.isPresent()) {
      nodesMs = position.get().nowMs();
      heard = Moment.now();
    }
    return position;
  }

  private void note(String now) {
    if (!now.equals(problem)) {
      LOG.info("{}, from {}: {}", node, clients.topic().name(), now.isEmpty() ? "reading" : now);
    }
    problem = now;
  }
}
