package obligo.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Brokers;
import obligo.sources.topics.TopicPost.Message;
import obligo.sources.topics.TopicPost.Part;

/** A topic with one producer for each partition, and the connector that reads it for the node. */
final class SimulatedTopic {
  private static final long POLL_MS = 100;

  /** A little over the usual {@code max_outage}. */
  private static final long LONG_MS = 55_000;

  private static final int POSTS_TO_OFFER_ALL = 10;
  private static final String ID = "id";

  private final VirtualTime time;
  private final SimulatedCluster cluster;
  private final List<Producer> producers = new ArrayList<>();
  private final List<TopicPost> posts = new ArrayList<>();
  private final int mostMessagesOfAPart;
  private Optional<TopicPosition> saved = Optional.empty();
  private long brokersAreBackMs;
  private long connectorIsBackMs;
  private final List<SimulatedWriter.Sale> droppedInThisOutage = new ArrayList<>();
  private long troubleSeenFromMs = Long.MAX_VALUE;
  private long outages;

  /** What producers make of a sale's line as they write it. */
  UnaryOperator<String> form = line -> line;

  SimulatedTopic(VirtualTime time, SimulatedCluster cluster) {
    this.time = time;
    this.cluster = cluster;
    mostMessagesOfAPart = time.oneOf(20, 1000);
    time.after(POLL_MS, this::poll);
  }

  SimulatedWriter addPartition() {
    producers.add(new Producer(producers.size()));
    return producers.getLast();
  }

  void stopBrokersFor(long ms) {
    brokersAreBackMs = Math.max(brokersAreBackMs, time.nowMs() + ms);
    outages++;
  }

  /** Another takes over after so long. A producer's request hangs there until it times out. */
  void freezeTheLeaderFor(long ms) {
    stopBrokersFor(ms);
    producers.forEach(it -> it.hangsUntilMs = time.nowMs() + time.oneOf(0L, 30_000L, 55_000L));
  }

  /** A host whose clock is so far ahead writes some sales to a partition. */
  void writeStrays(int partition, long aheadMs) {
    for (long left = time.oneOf(1L, 30L); left > 0 && time.nowMs() >= brokersAreBackMs; left--) {
      producers.get(partition).writeAhead(aheadMs);
    }
  }

  void stopConnectorFor(long ms) {
    connectorIsBackMs = Math.max(connectorIsBackMs, time.nowMs() + ms);
  }

  /** A post that the connector had given up reaches the node after all. */
  void echo() {
    cluster.feed(posts.get((int) time.between(0, posts.size() - 1)), _ -> {});
  }

  private void poll() {
    if (time.nowMs() < connectorIsBackMs) {
      saved = Optional.empty();
      time.after(POLL_MS, this::poll);
      return;
    }
    posts.add(saved.map(this::fetch).orElse(TopicPost.saying("")));
    Brokers brokers = posts.getLast().brokers();
    cluster.feed(
        posts.getLast(),
        position -> {
          saved = position;
          position.ifPresent(_ -> noteWhatTheNodeHasSeen(brokers));
          time.after(POLL_MS, this::poll);
        });
  }

  /** What is dropped in an outage that the node has seen last long has no excuse. */
  private void noteWhatTheNodeHasSeen(Brokers brokers) {
    if (time.nowMs() >= brokersAreBackMs) {
      troubleSeenFromMs = Long.MAX_VALUE;
      droppedInThisOutage.clear();
    } else if (brokers.trouble() != TopicPost.Trouble.NONE) {
      troubleSeenFromMs = Math.min(troubleSeenFromMs, time.nowMs());
      if (time.nowMs() - troubleSeenFromMs > LONG_MS) {
        droppedInThisOutage.forEach(sale -> sale.mayGoUnnoticed = false);
        droppedInThisOutage.clear();
      }
    }
  }

  private TopicPost fetch(TopicPosition at) {
    if (time.nowMs() < brokersAreBackMs) {
      return new TopicPost(
          "no broker answers",
          at.id(),
          new TopicPost.Description("t", "", 0, false),
          new Brokers(TopicPost.Trouble.SILENCE, 0),
          0,
          0,
          0,
          List.of(),
          List.of());
    }
    boolean cutsIdle = Objects.requireNonNull(cluster.source.kafka()).cutsIdle();
    List<Part> parts = new ArrayList<>();
    List<Long> ends = new ArrayList<>();
    for (int number = 0; number < at.partitions().size(); number++) {
      TopicPosition.Partition partition = at.partitions().get(number);
      List<Message> log = producers.get(number).log;
      int from = (int) partition.offset();
      if (from == TopicPost.NO_OFFSET) {
        parts.add(Part.leap(number, from, 0, false));
        continue;
      }
      ends.add((long) log.size());
      int next = Math.min(log.size(), from + mostMessagesOfAPart);
      if (!partition.waits() || posts.size() % POSTS_TO_OFFER_ALL == 0) {
        long idleAtMs = next == log.size() && cutsIdle ? at.nowMs() : 0;
        parts.add(
            new Part(number, from, next, 0, false, idleAtMs, List.copyOf(log.subList(from, next))));
      }
    }
    return new TopicPost(
        "",
        at.id(),
        new TopicPost.Description("t", ID, producers.size(), false),
        new Brokers(TopicPost.Trouble.NONE, outages),
        ends.isEmpty() ? 0 : at.nowMs(),
        time.nowMs() - Math.max(brokersAreBackMs, connectorIsBackMs),
        0,
        ends,
        parts);
  }

  /** It writes in order, with ticks, and drops what it has kept for a minute. */
  private final class Producer extends SimulatedWriter {
    private static final long PATIENCE_MS = 60_000;

    private record Kept(List<Sale> sales, long sinceMs) {}

    final List<Message> log = new ArrayList<>();
    private final Deque<Kept> kept = new ArrayDeque<>();
    long hangsUntilMs;

    /** Until then another host shares its partition, so its own delays count as lateness. */
    private long sharesUntilMs;

    Producer(int partition) {
      super(SimulatedTopic.this.time, SimulatedTopic.this.cluster, partition);
      long periodMs = time.oneOf(200L, 500L);
      time.tell("%s writes every %d ms".formatted(name, periodMs));
      time.every(periodMs, this::flush);
    }

    private void flush() {
      long disorderMs = cluster.source.timing().latenessMs() / 3;
      kept.add(new Kept(sell(Math.max(200, time.nowMs() - disorderMs), 0), time.nowMs()));
      if (time.nowMs() < sharesUntilMs && (cutMs() > 0 || isPaused())) {
        kept.forEach(it -> it.sales.forEach(sale -> sale.mayGoUnnoticed = true));
      }
      while (time.nowMs() - kept.element().sinceMs > PATIENCE_MS) {
        // The node sees a long outage of the brokers, or else only a long hole.
        boolean isInAnOutage = time.nowMs() < brokersAreBackMs;
        List<Sale> dropped = kept.remove().sales;
        dropped.forEach(sale -> sale.mayGoUnnoticed |= outageMs() < PATIENCE_MS + LONG_MS);
        if (isInAnOutage) {
          droppedInThisOutage.addAll(dropped);
        }
      }
      while (!kept.isEmpty()
          && time.nowMs() >= Math.max(brokersAreBackMs, hangsUntilMs)
          && cutMs() == 0
          && !isPaused()) {
        Kept next = kept.remove();
        next.sales.forEach(sale -> sale.acknowledgedMs = time.nowMs());
        (lines(next.sales) + line("tick", 0, next.sinceMs)).lines().forEach(this::append);
      }
    }

    private void writeAhead(long aheadMs) {
      var sale = new Sale(rank * NUMBERS + sales.size(), time.nowMs() + aheadMs);
      sales.add(sale);
      sharesUntilMs = Math.max(sharesUntilMs, sale.timeMs);
      sale.acknowledgedMs = time.nowMs();
      append(line("sale", sale.n, sale.timeMs).strip());
    }

    private void append(String line) {
      long stampMs = VirtualTime.START_MS + time.nowMs();
      log.add(new Message(log.size(), 0, stampMs, false, form.apply(line).getBytes(UTF_8)));
    }
  }
}
