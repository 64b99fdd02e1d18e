package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import obligo.client.Endpoints;
import obligo.client.Unavailable;
import obligo.formats.Cursor;
import obligo.formats.CursorRefused;
import obligo.formats.Json;
import obligo.kafka.VerdictBlocks.Block;
import obligo.model.BadInput;
import obligo.sources.Sink;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private final Sink sink;
  private final Clients clients;
  private final CursorTopic cursors;
  private final Endpoints cluster;
  private final LocalLeader watcher;
  private String problem = "";

  VerdictWriter(Sink sink, Path folder, Endpoints cluster, LocalLeader watcher) {
    this.sink = sink;
    this.clients = new Clients(sink.topic(), folder);
    this.cursors = new CursorTopic(clients);
    this.cluster = cluster;
    this.watcher = watcher;
  }

  @Override
  public void run() {
    try {
      while (true) {
        try {
          if (report()) {
            writeWhileWatched();
          }
        } catch (CursorRefused e) {
          note(
              "its cursor is refused. To begin again with all that the log keeps, delete the topic %s. The log says: %s"
                  .formatted(cursors.name(), e.getMessage()));
        } catch (KafkaException | BadInput | Unavailable e) {
          note(clients.describe(e));
        }
        Thread.sleep(BETWEEN_REPORTS);
      }
    } catch (InterruptedException _) {
      // That is how it is stopped.
    }
  }

  private void writeWhileWatched() throws InterruptedException {
    cursors.createBoth();
    Producer<byte[], byte[]> producer = clients.producer();
    try {
      producer.initTransactions();
      var query = cursors.read().map(sink.query()::after).orElse(sink.query());
      try (var blocks = new VerdictBlocks(cluster, query)) {
        copy(blocks, producer);
      }
    } finally {
      producer.close(Clients.TIME_TO_CLOSE);
    }
  }

  private void copy(VerdictBlocks blocks, Producer<byte[], byte[]> producer)
      throws InterruptedException {
    long reportedNanos = System.nanoTime();
    long committedNanos = System.nanoTime();
    for (int reports = 0; ; ) {
      Optional<Block> first = blocks.next(BETWEEN_REPORTS);
      if (first.isPresent()
          && (first.get().lines().length > 0 || hasPassed(BETWEEN_BARE_CURSORS, committedNanos))) {
        commit(first.get(), blocks, producer);
        committedNanos = System.nanoTime();
        note("");
      }
      if (hasPassed(BETWEEN_REPORTS, reportedNanos)) {
        // A cursor that is refused would have shown by the second.
        note(++reports > 1 ? "" : problem);
        if (!report()) {
          return;
        }
        reportedNanos = System.nanoTime();
      }
    }
  }

  private void commit(Block first, VerdictBlocks more, Producer<byte[], byte[]> producer)
      throws InterruptedException {
    long beganNanos = System.nanoTime();
    producer.beginTransaction();
    Cursor after = first.after();
    for (Optional<Block> block = Optional.of(first); block.isPresent(); ) {
      send(block.get().lines(), producer);
      after = block.get().after();
      block =
          hasPassed(LONGEST_TRANSACTION, beganNanos) ? Optional.empty() : more.next(Duration.ZERO);
    }
    var _ = producer.send(cursors.recordOf(after));
    producer.commitTransaction();
  }

  /** A send that fails makes the commit fail. */
  private void send(byte[] lines, Producer<byte[], byte[]> producer) {
    for (int from = 0, at = 0; at < lines.length; at++) {
      if (lines[at] == '\n') {
        var _ =
            producer.send(
                new ProducerRecord<>(sink.topic().name(), Arrays.copyOfRange(lines, from, at)));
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
