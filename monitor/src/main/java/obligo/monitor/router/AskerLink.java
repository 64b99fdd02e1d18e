package obligo.monitor.router;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import obligo.model.BadInput;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.KeyDensity;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.ServedIndexes;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.protocol.Answerer;
import obligo.monitor.protocol.Session;
import obligo.monitor.time.FlushPolicy;

/**
 * A router's side of its session with one asker. It turns the router's ticks into that session's
 * messages.
 */
final class AskerLink implements ObligationHandler {
  /** Of a node that has been silent for longer than so many messages, nothing new is said. */
  private static final int REMEMBERED_MESSAGES = 256;

  private static final long FORGOTTEN = -1;

  private record Deadline(long message, long originMs) {}

  private final Router router;
  private final Session session;
  private final FlushPolicy policy;

  /** The tick of each message, after the first {@link #forgotten}. */
  private final LongArrayList ticks = new LongArrayList();

  private long forgotten;
  private final Queue<Deadline> deadlines = new ArrayDeque<>();

  /** The last message whose obligations have run out of time. */
  private long overdue;

  AskerLink(Router router, Session session, FlushPolicy policy) {
    this.router = router;
    this.session = session;
    this.policy = policy;
  }

  @Override
  public void admit(List<IncomingObligation> obligations, long message) {
    if (ticks.size() == 2 * REMEMBERED_MESSAGES) {
      ticks.removeElements(0, REMEMBERED_MESSAGES);
      forgotten += REMEMBERED_MESSAGES;
    }
    ticks.add(router.admit(obligations));
    if (!obligations.isEmpty()) {
      deadlines.add(new Deadline(message, policy.originMs()));
    }
  }

  @Override
  public Watermarks watermarks(long messages) {
    Watermarks merged = router.merged().watermarks();
    Watermarks told = session.answerer().told();
    long common = messagesBy(merged.messages(), 0);
    int[] nodes = new int[merged.nodes().length];
    long[] epochs = new long[nodes.length];
    long[] counts = new long[nodes.length];
    int listed = 0;
    for (int i = 0; i < nodes.length; i++) {
      nodes[listed] = merged.nodes()[i];
      epochs[listed] = merged.epochs()[i];
      long count = messagesBy(merged.counts()[i], FORGOTTEN);
      counts[listed] = count == FORGOTTEN ? told.messagesOf(nodes[listed]) : count;
      // Ticks are finer than one session's messages, so many an exception is none here.
      listed += epochs[listed] != merged.epoch() || counts[listed] != common ? 1 : 0;
    }
    return new Watermarks(
        merged.epoch(),
        common,
        Arrays.copyOf(nodes, listed),
        Arrays.copyOf(epochs, listed),
        Arrays.copyOf(counts, listed));
  }

  @Override
  public Map<Integer, Gaps> gaps() {
    return router.gaps();
  }

  @Override
  public KeyDensity density() {
    return KeyDensity.UNKNOWN;
  }

  @Override
  public ServedIndexes served() {
    return router.served();
  }

  @Override
  public Feed open(Feed.Terms terms) {
    throw new BadInput("A hub has no events to feed");
  }

  @Override
  public void close(Feed feed) {}

  /**
   * Has the watermarks sent if the asker lacks some that it should have by now.
   *
   * @return the origin of its next message that will run out of time, or {@code Long.MAX_VALUE}
   */
  long review(WatermarkMerger.Merged merged, long dueByMs) {
    long nextOriginMs = Long.MAX_VALUE;
    for (Deadline each : deadlines) {
      overdue = each.originMs <= dueByMs ? each.message : overdue;
    }
    deadlines.removeIf(each -> each.message <= overdue);
    for (Deadline each : deadlines) {
      nextOriginMs = Math.min(nextOriginMs, each.originMs);
    }
    Answerer answerer = session.answerer();
    if (answerer.hasObligations() && lacksSome(merged, answerer.told())) {
      answerer.review();
    }
    return nextOriginMs;
  }

  private boolean lacksSome(WatermarkMerger.Merged merged, Watermarks told) {
    Watermarks now = watermarks(0);
    if (told.epoch() < merged.requiredEpoch()
        || told.messages() < Math.min(overdue, now.messages())) {
      return true;
    }
    for (int[] listed : List.of(now.nodes(), told.nodes())) {
      for (int node : listed) {
        if (told.epochOf(node) < Math.min(merged.requiredOf()[node], now.epochOf(node))
            || told.messagesOf(node) < Math.min(overdue, now.messagesOf(node))) {
          return true;
        }
      }
    }
    return false;
  }

  private long messagesBy(long tick, long ifForgotten) {
    int count = ticks.size();
    while (count > 0 && ticks.getLong(count - 1) > tick) {
      count--;
    }
    return count == 0 && forgotten > 0 ? ifForgotten : forgotten + count;
  }
}
