package obligo.cli.cluster;

import static obligo.cli.Words.counted;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import obligo.client.Ledger;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.formats.Vocabulary;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * Sends a folder's trace to a cluster. Each node has a thread, so one that is away delays no other.
 */
public final class Feed {
  private static final Duration EPOCH = Duration.ofMillis(100);
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofDays(1);
  private static final Ledger.Options BUFFERS = Ledger.Options.DEFAULT.withBufferBytes(4 << 20);

  /** About so many saved batches and events are compared at a time. */
  private static final int GROUP_SIZE = 10_000;

  /** One node's batches, of which the first has been read. */
  private record Trace(int node, @Nullable Batch first, Iterator<Batch> rest) {
    /**
     * Whether this position shows that its first batch is saved. It never shows that of a close, or
     * of an empty batch that begins there.
     */
    boolean beginsWithSaved(Position position) {
      return first != null
          && !first.close()
          && position.isAfter(first.start())
          && !first.next().isAfter(position);
    }

    Trace withoutFirst() {
      return begin(node, rest);
    }
  }

  private final Connection connection;
  private final WorkloadFolder folder;
  private final boolean pace;
  private final boolean close;
  private final LongAdder events = new LongAdder();
  private @Nullable Vocabulary readUnder;
  private @Nullable Clock started;

  /** With {@code pace}, an epoch is sent every 100 ms. With {@code close}, each node is closed. */
  public Feed(Connection connection, WorkloadFolder folder, boolean pace, boolean close) {
    this.connection = connection;
    this.folder = folder;
    this.pace = pace;
    this.close = close;
  }

  /**
   * Returns once these nodes have saved all their batches.
   *
   * @param watchdog runs now and then, and throws to give up
   * @param onStart is given the clock that paces the feed
   */
  public void run(List<Integer> nodes, Runnable watchdog, Consumer<Clock> onStart)
      throws IOException, InterruptedException, ExecutionException {
    var operator = new Operator(connection.any());
    Vocabulary vocabulary = operator.vocabulary();
    if (!vocabulary.topology().nodes().containsAll(folder.topology().nodes())) {
      throw new BadInput("the cluster's nodes are not those of " + folder.path());
    }
    while (true) {
      try {
        feed(vocabulary, nodes, watchdog, onStart);
        break;
      } catch (ExecutionException failure) {
        // A field that was added meanwhile has been read as payload, so the trace is read again.
        int known = vocabulary.schema().addedFields();
        if (failure.getCause() instanceof Refused refused
            && refused.status() == HttpURLConnection.HTTP_BAD_REQUEST) {
          vocabulary = operator.confirmedVocabulary();
        }
        if (vocabulary.schema().addedFields() <= known) {
          throw failure;
        }
        events.reset();
      }
    }
    System.err.println(
        counted(events.sum(), "event") + " saved at " + counted(nodes.size(), "node"));
  }

  private void feed(
      Vocabulary vocabulary, List<Integer> nodes, Runnable watchdog, Consumer<Clock> onStart)
      throws IOException, InterruptedException, ExecutionException {
    readUnder = vocabulary;
    try (var files = new TraceFiles(folder, vocabulary)) {
      List<Iterator<Batch>> all = files.ledgers();
      List<Trace> traces = nodes.stream().map(node -> begin(node, all.get(node))).toList();
      long firstEpoch =
          traces.stream()
              .mapToLong(trace -> trace.first() == null ? Long.MAX_VALUE : trace.first().epoch())
              .min()
              .orElse(0);
      if (started == null) {
        started = new Clock(System.nanoTime(), firstEpoch);
        onStart.accept(started);
      }
      Clock clock = started;
      runAll(
          traces.stream().<Callable<Trace>>map(trace -> () -> send(trace, clock)).toList(),
          watchdog);
    }
  }

  private static Trace begin(int node, Iterator<Batch> batches) {
    return new Trace(node, batches.hasNext() ? batches.next() : null, batches);
  }

  private void runAll(List<Callable<Trace>> senders, Runnable watchdog)
      throws InterruptedException, ExecutionException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var finished = new ExecutorCompletionService<Trace>(threads);
      try {
        List<Future<Trace>> started = senders.stream().map(finished::submit).toList();
        for (int left = started.size(); left > 0; ) {
          Future<Trace> one = finished.poll(BETWEEN_REPORTS.toMillis(), TimeUnit.MILLISECONDS);
          if (one == null) {
            watchdog.run();
            System.err.printf(
                "%s sent; %s to finish%n", counted(events.sum(), "event"), counted(left, "node"));
          } else {
            one.get();
            left--;
          }
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private Trace send(Trace trace, Clock clock) throws InterruptedException {
    sendRest(resendSaved(trace, clock), clock);
    return trace;
  }

  /**
   * Sends the batches that the node has already, so that it refuses any that differ, and gives the
   * others. Those that the node no longer keeps are passed over.
   */
  private Trace resendSaved(Trace trace, Clock clock) throws InterruptedException {
    Position saved;
    try (Ledger ledger = open(trace)) {
      saved = ledger.position();
    }
    Trace left = trace;
    boolean keepsAll = true;
    while (left.beginsWithSaved(saved)) {
      List<Batch> group = new ArrayList<>();
      for (long size = 0; size < GROUP_SIZE && left.beginsWithSaved(saved); ) {
        group.add(take(Objects.requireNonNull(left.first()), clock));
        size += 1 + group.getLast().events().size();
        left = left.withoutFirst();
      }
      keepsAll &= resendKept(trace, group);
    }
    Batch next = left.first();
    if (next != null && straddles(next, saved)) {
      keepsAll &= resendKept(trace, List.of(take(partBefore(saved, next), clock)));
      left = new Trace(left.node(), partFrom(saved, next), left.rest());
    }
    if (!keepsAll) {
      System.err.printf(
          "%s no longer keeps its first epochs, so those are not compared%n", nameOf(trace));
    }
    return left;
  }

  /** One that cannot be cut there contradicts the node, and is left for that to refuse. */
  private static boolean straddles(Batch batch, Position at) {
    int reach = batch.epoch() == at.epoch() ? batch.offset() + batch.events().size() : 0;
    return at.isAfter(batch.start()) && batch.next().isAfter(at) && at.offset() <= reach;
  }

  private static Batch partBefore(Position at, Batch batch) {
    if (batch.epoch() < at.epoch()) {
      return new Batch(
          batch.epoch(),
          batch.offset(),
          batch.events(),
          batch.end(),
          at.epoch() - 1,
          batch.restate(),
          false,
          batch.marks());
    }
    List<Event> events = batch.events().subList(0, at.offset() - batch.offset());
    return new Batch(at.epoch(), batch.offset(), events, Batch.End.MORE, at.epoch(), false, false);
  }

  private static Batch partFrom(Position at, Batch batch) {
    boolean isSameEpoch = batch.epoch() == at.epoch();
    int from = isSameEpoch ? at.offset() - batch.offset() : batch.events().size();
    List<Event> events = batch.events().subList(from, batch.events().size());
    return new Batch(
        at.epoch(),
        at.offset(),
        events,
        batch.end(),
        batch.through(),
        isSameEpoch && batch.restate(),
        batch.close(),
        isSameEpoch ? batch.marks() : Batch.Marks.NONE);
  }

  /** Returns whether the node keeps them all. It refuses a request whole, so they are halved. */
  private boolean resendKept(Trace trace, List<Batch> batches) {
    Ledger ledger = open(trace);
    try {
      batches.forEach(
          batch -> {
            var _ = ledger.send(batch);
          });
      ledger.flush();
      return true;
    } catch (Refused refused) {
      long firstEpoch = connection.deployment().settings().timetable().firstEpoch();
      if (!refused.isExpired() || batches.getFirst().epoch() < firstEpoch) {
        throw refused;
      }
    } finally {
      ledger.abort();
    }
    int half = batches.size() / 2;
    return half > 0
        && resendKept(trace, batches.subList(half, batches.size()))
        && resendKept(trace, batches.subList(0, half));
  }

  private void sendRest(Trace trace, Clock clock) throws InterruptedException {
    Ledger ledger = open(trace);
    try {
      boolean closed = false;
      for (Trace left = trace; left.first() != null; left = left.withoutFirst()) {
        var _ = ledger.send(take(left.first(), clock));
        closed |= left.first().close();
      }
      if (close && !closed) {
        var _ = ledger.closeNode();
      }
      ledger.flush();
    } finally {
      ledger.abort();
    }
  }

  /** Waits for a batch's turn, and counts its events. */
  private Batch take(Batch batch, Clock clock) throws InterruptedException {
    if (pace) {
      clock.awaitEndOf(batch.epoch());
    }
    events.add(batch.events().size());
    return batch;
  }

  private Ledger open(Trace trace) {
    int node =
        connection.deployment().names().number(folder.topology().name(trace.node())).orElseThrow();
    var replicas = connection.replicasOf(node).withPatience(PATIENCE);
    Ledger ledger = Ledger.open(replicas, nameOf(trace), BUFFERS);
    ledger.dropsMembersUnknownTo(Objects.requireNonNull(readUnder));
    return ledger;
  }

  private String nameOf(Trace trace) {
    return folder.topology().nodes().get(trace.node());
  }

  /** The clock starts at the first epoch of the trace, which need not be epoch 0. */
  public record Clock(long startNanos, long firstEpoch) {
    public void awaitEndOf(long epoch) throws InterruptedException {
      Duration due = EPOCH.multipliedBy(epoch - firstEpoch + 1);
      Thread.sleep(due.minusNanos(System.nanoTime() - startNanos));
    }

    /** The last epoch that has ended. */
    public long epoch() {
      return firstEpoch + (System.nanoTime() - startNanos) / EPOCH.toNanos() - 1;
    }
  }
}
