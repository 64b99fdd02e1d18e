package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.formats.Cursor;
import obligo.formats.CursorRefused;
import obligo.formats.Json;
import obligo.formats.LogPosition;
import obligo.formats.VerdictQuery;
import obligo.kafka.VerdictBlocks.Block;
import obligo.model.BadInput;
import obligo.sources.settings.Sink;
import obligo.storage.state.ScratchMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Writes verdicts to a topic, in transactions that also hold the cursor after them. After any
 * failure it begins again from the cursor in Kafka, and that fences every earlier writer.
 */
final class VerdictWriter implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(VerdictWriter.class);
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);
  private static final Duration LONGEST_TRANSACTION = Duration.ofMillis(200);

  /** Else the cursor of a sink that selects little would fall out of the log's retention. */
  private static final Duration BETWEEN_BARE_CURSORS = Duration.ofSeconds(10);

  private static final Duration BETWEEN_MARKS = Duration.ofSeconds(10);

  /** What one attempt writes through. */
  private record Output(
      CursorTopic cursors, SinkHistory history, Producer<byte[], byte[]> producer) {
    void commit(Cursor after) throws InterruptedException {
      CursorStamp stamp = cursors.stamp(after);
      cursors.send(stamp, producer);
      history.commit(stamp);
    }

    void mark(Cursor committed) throws InterruptedException {
      history.mark(cursors.stamp(committed));
    }
  }

  private final Sink sink;
  private final SinkHistory.Origin origin;
  private final Clients clients;
  private final Path scratchFolder;
  private final Supplier<Endpoints> cluster;
  private final LocalLeader watcher;
  private String problem = "";

  /** It then tries no more, since each attempt would fence its successor. */
  private boolean isSuperseded;

  private boolean mayKeepNames = true;

  VerdictWriter(
      Sink sink,
      SinkHistory.Origin origin,
      Path folder,
      Path scratchFolder,
      Supplier<Endpoints> cluster,
      LocalLeader watcher) {
    this.origin = origin;
    this.sink = sink;
    this.scratchFolder = scratchFolder;
    this.clients = new Clients(sink.topic(), folder);
    this.cluster = cluster;
    this.watcher = watcher;
  }

  @Override
  public void run() {
    try {
      while (true) {
        try {
          if (report() && !isSuperseded) {
            writeWhileWatched();
          }
        } catch (CursorRefused e) {
          note(
              "its cursor is refused. To begin again with all that the log keeps, delete the topic %s. The log says: %s"
                  .formatted(CursorTopic.nameFor(sink.topic().name()), e.getMessage()));
        } catch (KafkaException | BadInput | Unavailable | JacksonException e) {
          note(clients.describe(e));
          mayKeepNames &= !NamesTopic.warnIfRefused(sink.topic().name(), e);
        }
        Thread.sleep(BETWEEN_REPORTS);
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }

  private void writeWhileWatched() throws InterruptedException {
    String name = sink.topic().name();
    var all = new ArrayList<>(List.of(name, CursorTopic.nameFor(name), SinkHistory.nameFor(name)));
    if (mayKeepNames) {
      all.add(NamesTopic.nameFor(name));
    }
    try (var brokers = new TrustedBrokers(clients, all)) {
      Admin admin = brokers.clients().admin();
      try {
        writeThrough(brokers, new SinkTopics(new WrittenTopic(brokers.clients(), admin, name)));
      } finally {
        admin.close(Clients.TIME_TO_CLOSE);
      }
    }
  }

  private void writeThrough(TrustedBrokers brokers, SinkTopics topics) throws InterruptedException {
    var cursors = new CursorTopic(topics);
    var _ = topics.compacted(SinkHistory.nameFor(sink.topic().name()));
    Optional<NamesTopic> names = mayKeepNames ? NamesTopic.among(topics) : Optional.empty();
    Producer<byte[], byte[]> producer = brokers.clients().producer(origin.sinks());
    try (var scratch = new ScratchMap(scratchFolder)) {
      producer.initTransactions();
      var _ = brokers.check();
      resume(
          new Output(cursors, historyOf(topics.verdicts(), names, producer, scratch), producer),
          brokers);
    } finally {
      producer.close(Clients.TIME_TO_CLOSE);
    }
  }

  private SinkHistory historyOf(
      WrittenTopic topic,
      Optional<NamesTopic> names,
      Producer<byte[], byte[]> producer,
      ScratchMap scratch)
      throws InterruptedException {
    var resealed =
        new ResealedEpochs(
            origin.sourceNodes(),
            origin.topicNodes(),
            () -> new Operator(cluster.get()).get("/v1/status"));
    var bases = RuleBases.of(watcher::seats);
    return new SinkHistory(
        topic, names, origin, new Instances(scratch, resealed, bases, origin.first()), producer);
  }

  private void resume(Output out, TrustedBrokers brokers) throws InterruptedException {
    SinkHistory history = out.history;
    isSuperseded = history.isSuperseded();
    if (isSuperseded) {
      throw new BadInput(
          "a cluster that was restored from a backup has taken this one's topic over. Stop this one, since what it acknowledges is not in the other");
    }
    Optional<Cursor> saved = out.cursors.read(history);
    brokers.requireSound();
    if (saved.isEmpty()) {
      history.beginAgain();
    }
    Cursor from = saved.orElse(Cursor.notBegun(origin.partitions()));
    out.mark(from);
    while (true) {
      try (var blocks = new VerdictBlocks(cluster.get(), sink.query().after(from))) {
        copy(from, blocks, out);
        return;
      } catch (CursorRefused e) {
        from = history.rewind(this::isInTheLog).orElseThrow(() -> e);
        brokers.requireSound();
        out.producer.beginTransaction();
        out.commit(from);
        LOG.info("The log was restored, so {} goes on from {}", sink.topic().name(), from);
      }
    }
  }

  /** A read that does not follow gives nothing until every partition has taken its cursor. */
  private boolean isInTheLog(Cursor cursor) {
    var query = VerdictQuery.ALL.after(begun(cursor));
    try (var subscriber = new Subscriber(cluster.get(), query, LOG::warn)) {
      subscriber.forEachBlock((_, _) -> subscriber.close());
      return true;
    } catch (CursorRefused _) {
      // That is the answer to the question.
      return false;
    }
  }

  /** One that the log refuses if it has dropped any verdict after it. */
  private static Cursor begun(Cursor cursor) {
    return Cursor.of(
        IntStream.range(0, cursor.partitions())
            .mapToObj(partition -> cursor.position(partition).orLater(LogPosition.START))
            .toArray(LogPosition[]::new));
  }

  private void copy(Cursor from, VerdictBlocks blocks, Output out) throws InterruptedException {
    long reportedNanos = System.nanoTime();
    long committedNanos = System.nanoTime();
    long markedNanos = System.nanoTime();
    Cursor committed = from;
    for (int reports = 0; ; ) {
      Optional<Block> first = blocks.next(BETWEEN_REPORTS);
      if (first.isPresent()
          && (first.get().lines().length > 0 || hasPassed(BETWEEN_BARE_CURSORS, committedNanos))) {
        committed = commit(first.get(), blocks, out);
        committedNanos = System.nanoTime();
        note("");
      }
      if (hasPassed(BETWEEN_MARKS, markedNanos)) {
        out.mark(committed);
        markedNanos = System.nanoTime();
      }
      if (hasPassed(BETWEEN_REPORTS, reportedNanos)) {
        out.cursors.requireUndeleted();
        // A cursor that is refused would have shown by the second.
        note(++reports > 1 ? "" : problem);
        if (!report()) {
          return;
        }
        reportedNanos = System.nanoTime();
      }
    }
  }

  private Cursor commit(Block first, VerdictBlocks more, Output out) throws InterruptedException {
    long beganNanos = System.nanoTime();
    out.producer.beginTransaction();
    Cursor after = first.after();
    for (Optional<Block> block = Optional.of(first); block.isPresent(); ) {
      send(block.get().lines(), out.history);
      after = block.get().after();
      block =
          hasPassed(LONGEST_TRANSACTION, beganNanos) ? Optional.empty() : more.next(Duration.ZERO);
    }
    out.commit(after);
    return after;
  }

  private static void send(byte[] lines, SinkHistory history) {
    for (int from = 0, at = 0; at < lines.length; at++) {
      if (lines[at] == '\n') {
        history.write(Arrays.copyOfRange(lines, from, at));
        from = at + 1;
      }
    }
  }

  /** Returns whether this machine is the one to write. */
  private boolean report() {
    String body =
        Json.write(
            out -> out.writeStartObject().writeStringProperty("problem", problem).writeEndObject());
    return watcher.post("application/json", body.getBytes(UTF_8)).isPresent();
  }

  private void note(String now) {
    if (!now.equals(problem)) {
      LOG.info("Verdicts to {}: {}", sink.topic().name(), now.isEmpty() ? "writing" : now);
    }
    problem = now;
  }

  private static boolean hasPassed(Duration span, long sinceNanos) {
    return System.nanoTime() - sinceNanos >= span.toNanos();
  }
}
