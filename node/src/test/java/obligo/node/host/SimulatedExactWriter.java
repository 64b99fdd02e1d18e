package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import obligo.node.host.SimulatedCluster.Reply;
import obligo.node.host.SimulatedCluster.Request;

/**
 * A writer that numbers its posts and states {@code until}, and is otherwise as unruly as it can
 * be: it has several posts under way, waits as long as it likes, and sends old posts again.
 */
final class SimulatedExactWriter extends SimulatedWriter {
  /** A time whose records it has said may be lost. */
  record Loss(long fromMs, long untilMs) {}

  final List<Loss> losses = new ArrayList<>();

  private final long periodMs = time.oneOf(100L, 400L, 1000L, 8000L);
  private final long disorderMs = time.oneOf(0L, 300L, 5000L);
  private final int window = time.oneOf(1, 1, 3, 8);
  private final long longestPauseMs = time.oneOf(100L, 1000L, 10_000L);
  private final List<Sale> unsent = new ArrayList<>();
  private final List<Request> posts = new ArrayList<>();

  /** No later sale is before this. */
  private long soldUntilMs = 200;

  private long statedMs = soldUntilMs;
  private boolean hasLostSales;
  private int underWay;

  SimulatedExactWriter(VirtualTime time, SimulatedCluster cluster, int rank) {
    super(time, cluster, rank);
    time.tell("%s posts every %d ms, up to %d at once".formatted(name, periodMs, window));
    time.after(
        soldUntilMs,
        () -> {
          post(List.of());
          time.every(periodMs, this::flush);
        });
  }

  /** It loses what it has not yet sent, and says so in its next post. */
  void crash() {
    if (!posts.isEmpty()) {
      unsent.clear();
      soldUntilMs = time.nowMs() + 1;
      hasLostSales = true;
    }
  }

  /** The network delivers some earlier post once more. */
  void echo() {
    if (!posts.isEmpty()) {
      attempt(posts.get((int) time.between(0, posts.size() - 1)), 1000, _ -> {});
    }
  }

  private void sendAgainFrom(long seq, long before) {
    if (seq < before) {
      attempt(
          posts.get((int) seq - 1),
          2000,
          reply -> sendAgainFrom(reply.equals(Reply.SAVED) ? seq + 1 : before, before));
    }
  }

  private void flush() {
    unsent.addAll(sell(Math.min(soldUntilMs, time.nowMs()), 0));
    unsent.removeIf(sale -> hasLostSales && sale.timeMs < soldUntilMs);
    soldUntilMs = Math.max(soldUntilMs, time.nowMs() - disorderMs);
    if (underWay < window && !isPaused()) {
      post(List.copyOf(unsent));
      unsent.clear();
    }
  }

  private void post(List<Sale> sales) {
    if (hasLostSales) {
      losses.add(new Loss(statedMs, soldUntilMs));
    }
    var post = new Request(name, lines(sales), posts.size() + 1L, soldUntilMs, hasLostSales, "");
    posts.add(post);
    statedMs = soldUntilMs;
    hasLostSales = false;
    underWay++;
    deliver(perhapsSpoilt(post), post, sales);
  }

  private void deliver(Request sent, Request corrected, List<Sale> sales) {
    attempt(
        sent,
        2000,
        reply -> {
          if (reply.status() == 409 && reply.next() < sent.seq()) {
            // It is ahead of one that is under way, or that a restore has lost.
            sendAgainFrom(reply.next(), sent.seq());
          }
          if (reply.equals(Reply.SAVED) || reply.next() > sent.seq()) {
            sales.forEach(sale -> sale.acknowledgedMs = time.nowMs());
            underWay--;
          } else {
            time.after(
                time.between(10, longestPauseMs), () -> deliver(corrected, corrected, sales));
          }
        });
  }
}
