package obligo.node.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import obligo.node.host.SimulatedCluster.Reply;
import obligo.node.host.SimulatedCluster.Request;

/**
 * A writer whose progress the node must guess. It keeps to the manual: while all is well no record
 * is later than the lateness, and it sends a post again within the source's retry.
 */
final class SimulatedShipper extends SimulatedWriter {
  /**
   * How it ships.
   *
   * @param isSeldom whether it posts only when something happens, about once in each period
   * @param keepsOrder whether a post waits for the one before. Otherwise each has its own timer
   * @param dropsBadPosts whether it gives up a post that gets status 400. Otherwise the line is
   *     corrected in the end
   * @param ticks whether it says that time has passed with a record, and not with {@code until}
   */
  record Habits(
      long periodMs, boolean isSeldom, boolean keepsOrder, boolean dropsBadPosts, boolean ticks) {}

  private record Chunk(List<Sale> sales, long madeMs) {}

  private record Delivery(Request corrected, List<Sale> sales, long firstTriedMs) {}

  /** It gives a post up once a process has said 503. */
  boolean dropsRefusedPosts;

  /** Its next post has a bad line with the time of a good one, which it will leave out. */
  boolean hasABadTwin;

  private final Habits habits;
  private final long disorderMs;
  private final Deque<Chunk> waiting = new ArrayDeque<>();
  private int underWay;
  private long posts;
  private long lastRecordMs;

  /** Between two of its records. */
  private long longestPauseMs;

  private long dropsUntilMs;
  private boolean dropsUnnoticed;
  private long lastHeldUpUnnoticedMs = Long.MIN_VALUE / 2;

  SimulatedShipper(VirtualTime time, SimulatedCluster cluster, int rank, Habits habits) {
    super(time, cluster, rank);
    this.habits = habits;
    disorderMs = time.oneOf(0L, cluster.source.timing().latenessMs() / 3);
    time.tell("%s has %s, and a disorder of %d ms".formatted(name, habits, disorderMs));
    time.after(time.between(200, 1000), this::flush);
  }

  /** Only a hole in the times of a steady writer shows this, and {@code until} makes none. */
  void dropAllFor(long ms, boolean wasSteady) {
    dropsUntilMs = Math.max(dropsUntilMs, time.nowMs() + ms);
    long pauseMs = habits.periodMs * 11 / 10 + disorderMs;
    long spreadMs = disorderMs == 0 ? habits.periodMs / 5 : pauseMs;
    long longHoleMs = Math.max(2000, 3 * (pauseMs + spreadMs)) + habits.periodMs + disorderMs;
    dropsUnnoticed = !wasSteady || habits.isSeldom || !habits.ticks || ms < longHoleMs;
  }

  private void flush() {
    List<Sale> sales = sell(Math.max(200, time.nowMs() - disorderMs), habits.isSeldom ? 1 : 0);
    // To its node, a loss that goes unnoticed is one of its pauses.
    boolean seemsToPause = time.nowMs() < dropsUntilMs && dropsUnnoticed;
    if (!seemsToPause && (habits.ticks || !sales.isEmpty())) {
      longestPauseMs =
          Math.max(longestPauseMs, lastRecordMs == 0 ? 0 : time.nowMs() - lastRecordMs);
      lastRecordMs = time.nowMs();
    }
    if (time.nowMs() < dropsUntilMs) {
      sales.forEach(sale -> sale.mayGoUnnoticed = dropsUnnoticed);
    } else {
      waiting.add(new Chunk(sales, time.nowMs()));
    }
    ship();
    long jitterMs = habits.periodMs / (habits.isSeldom ? 2 : 10);
    time.after(habits.periodMs + time.between(-jitterMs, jitterMs), this::flush);
  }

  /** One that keeps order puts several chunks of a backlog into a post. */
  private void ship() {
    while (!waiting.isEmpty() && !isPaused() && (underWay == 0 || !habits.keepsOrder)) {
      List<Sale> sales = new ArrayList<>();
      long madeMs = 0;
      for (int left = habits.keepsOrder ? 10 : 1; left > 0 && !waiting.isEmpty(); left--) {
        madeMs = waiting.element().madeMs;
        sales.addAll(waiting.remove().sales);
      }
      boolean saysTime = !habits.isSeldom;
      var post =
          new Request(
              name,
              lines(sales) + (saysTime && habits.ticks ? line("tick", 0, madeMs) : ""),
              0,
              saysTime && !habits.ticks && sales.isEmpty() && underWay == 0 ? madeMs : 0,
              false,
              cluster.source.shape().id() == null && !sales.isEmpty() ? name + "-" + ++posts : "");
      if (!post.body().isEmpty() || post.untilMs() > 0) {
        underWay++;
        deliver(
            hasABadTwin && !sales.isEmpty() ? withABadTwin(post, sales) : perhapsSpoilt(post),
            new Delivery(post, sales, time.nowMs()));
      }
    }
  }

  private Request withABadTwin(Request post, List<Sale> good) {
    hasABadTwin = false;
    var twin = new Sale(rank * NUMBERS + sales.size(), good.getFirst().timeMs);
    sales.add(twin);
    String bad = line("sale", twin.n, twin.timeMs).replace("type", "kind");
    String body = time.oneIn(2) ? bad + post.body() : post.body() + bad;
    return new Request(name, body, 0, 0, false, post.key());
  }

  private void deliver(Request sent, Delivery delivery) {
    noteBrokenAssumptions(delivery);
    int tried = process();
    long halfMs = cluster.source.timing().retryMs() * 45 / 100;
    attempt(
        sent,
        halfMs,
        reply -> {
          boolean isSaved = reply.equals(Reply.SAVED);
          boolean isBad = reply.equals(Reply.BAD);
          boolean isDropped =
              isBad ? habits.dropsBadPosts : dropsRefusedPosts && cluster.hasRefused(sent);
          if (isSaved || isDropped) {
            delivery.sales.forEach(sale -> sale.acknowledgedMs = isSaved ? time.nowMs() : 0);
            underWay--;
            ship();
          } else {
            noteIfHeldUpUnnoticed(tried, delivery);
            Request next = isBad && time.oneIn(4) ? delivery.corrected : sent;
            time.after(time.between(20, halfMs), () -> deliver(next, delivery));
          }
        });
  }

  private void noteIfHeldUpUnnoticed(int process, Delivery delivery) {
    if (cluster.failsUnnoticed(process)) {
      lastHeldUpUnnoticedMs = time.nowMs();
      delivery.sales.forEach(sale -> sale.mayGoUnnoticed |= !habits.keepsOrder);
    }
  }

  /**
   * A node sees a hole in a writer's times only if that is longer than a few of its pauses, and
   * waits for the hole only for the retry.
   */
  private void noteBrokenAssumptions(Delivery delivery) {
    boolean isKeptBack = isPaused() || cutMs() > 0;
    boolean leavesNoHole =
        cutMs() > 0
            && cutMs() < Math.max(1000, 4 * (longestPauseMs + disorderMs)) + habits.periodMs;
    boolean missesItsRetry = isKeptBack && delivery.firstTriedMs < outageFromMs;
    noteIfHeldUpUnnoticed(process(), delivery);
    long waitedMs = time.nowMs() + pauseLeftMs() - delivery.firstTriedMs;
    for (Sale sale : delivery.sales) {
      sale.mayGoUnnoticed |= !habits.keepsOrder && (leavesNoHole || missesItsRetry);
      // By arrival, so are those that wait behind it.
      sale.mayGoUnnoticed |=
          cluster.source.isByArrival()
              && sale.timeMs < lastHeldUpUnnoticedMs + cluster.source.timing().retryMs();
      sale.mayBeForgotten |= waitedMs > cluster.source.timing().repeatsWithinMs();
    }
  }
}
