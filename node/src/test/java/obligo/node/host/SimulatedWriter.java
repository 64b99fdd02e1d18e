package obligo.node.host;

import static obligo.node.host.VirtualTime.START_MS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import obligo.node.host.SimulatedCluster.Reply;
import obligo.node.host.SimulatedCluster.Request;

/** A service with its log, and the network between it and the cluster. */
abstract class SimulatedWriter {
  /** A record, and what its writer knows of it. */
  static final class Sale {
    final long n;
    final long timeMs;

    /** When it was acknowledged, or 0. A restore takes that back. */
    long acknowledgedMs;

    /** It had been acknowledged, and so has changed its state, but a restore took that back. */
    boolean wasTakenBack;

    /** It was held up or dropped with none of the signs that the manual names. */
    boolean mayGoUnnoticed;

    /** It was sent again later than the source's {@code repeats_within}. */
    boolean mayBeForgotten;

    Sale(long n, long timeMs) {
      this.n = n;
      this.timeMs = timeMs;
    }

    @Override
    public String toString() {
      return "sale %d of %d ms".formatted(n, timeMs);
    }
  }

  /** Each writer's sales are numbered from its rank times this. */
  static final long NUMBERS = 1_000_000;

  final int rank;
  final String name;
  final List<Sale> sales = new ArrayList<>();
  final VirtualTime time;
  final SimulatedCluster cluster;

  /** Its next post has a line that no node can read. */
  boolean hasABadLine;

  /** Its times are rounded down to this where they may be, so that many are equal. */
  long grainMs = 1;

  /** When it was last cut off or paused. */
  long outageFromMs;

  private int process;
  private long cutUntilMs;
  private long deafUntilMs;
  private long pausedUntilMs;

  SimulatedWriter(VirtualTime time, SimulatedCluster cluster, int rank) {
    this.time = time;
    this.cluster = cluster;
    this.rank = rank;
    name = "w" + rank;
    process = (int) time.between(0, SimulatedCluster.PROCESSES - 1);
  }

  int process() {
    return process;
  }

  /** The answers to posts that are under way are lost too. */
  void cutOffFor(long ms) {
    outageFromMs = time.nowMs();
    cutUntilMs = Math.max(cutUntilMs, time.nowMs() + ms);
    loseAnswersFor(ms);
  }

  void loseAnswersFor(long ms) {
    deafUntilMs = Math.max(deafUntilMs, time.nowMs() + ms);
  }

  /** Its service goes on writing the log. */
  void pauseFor(long ms) {
    outageFromMs = time.nowMs();
    pausedUntilMs = Math.max(pausedUntilMs, time.nowMs() + ms);
  }

  /** The whole length of the cut that it is in, or 0. */
  long cutMs() {
    return time.nowMs() < cutUntilMs ? cutUntilMs - outageFromMs : 0;
  }

  /** The whole length of its latest cut or pause. */
  long outageMs() {
    return Math.max(cutUntilMs, pausedUntilMs) - outageFromMs;
  }

  long pauseLeftMs() {
    return Math.max(0, pausedUntilMs - time.nowMs());
  }

  boolean isPaused() {
    return pauseLeftMs() > 0;
  }

  /** What was acknowledged after a backup need not be there after its restore. */
  void forgiveLossesSince(long backupMs) {
    for (Sale sale : sales) {
      if (sale.acknowledgedMs > 0 && sale.acknowledgedMs >= backupMs) {
        sale.acknowledgedMs = 0;
        sale.wasTakenBack = true;
      }
    }
  }

  /** Up to a few new sales, from that time to now. */
  List<Sale> sell(long sinceMs, int least) {
    int first = sales.size();
    for (long left = time.between(least, 3); left > 0; left--) {
      long timeMs = time.between(sinceMs, time.nowMs());
      long roundMs = timeMs - timeMs % grainMs;
      sales.add(new Sale(rank * NUMBERS + sales.size(), roundMs >= sinceMs ? roundMs : timeMs));
    }
    return List.copyOf(sales.subList(first, sales.size()));
  }

  static String lines(List<Sale> sales) {
    return sales.stream().map(it -> line("sale", it.n, it.timeMs)).collect(Collectors.joining());
  }

  static String line(String type, long n, long timeMs) {
    return "{\"type\": \"" + type + "\", \"n\": " + n + ", \"ts\": " + (START_MS + timeMs) + "}\n";
  }

  /** Tries once. No answer within the timeout is a reason to try again, at another process. */
  void attempt(Request request, long timeoutMs, Consumer<Reply> then) {
    if (isPaused()) {
      time.after(pauseLeftMs(), () -> attempt(request, timeoutMs, then));
      return;
    }
    int tried = process;
    var isOver = new AtomicBoolean();
    Consumer<Reply> end =
        reply -> {
          if (!isOver.getAndSet(true)) {
            if (reply.equals(Reply.TRY_AGAIN) && process == tried) {
              process = (tried + 1) % SimulatedCluster.PROCESSES;
            }
            then.accept(reply);
          }
        };
    time.after(timeoutMs, () -> end.accept(Reply.TRY_AGAIN));
    if (time.nowMs() >= cutUntilMs) {
      cluster.send(
          tried,
          request,
          reply -> {
            if (time.nowMs() >= deafUntilMs) {
              time.after(time.between(1, 5), () -> end.accept(reply));
            }
          });
    }
  }

  /** The same post as it is refused, if it is the one with the bad line. */
  Request perhapsSpoilt(Request post) {
    if (!hasABadLine) {
      return post;
    }
    hasABadLine = false;
    return new Request(
        name, post.body() + "{\"type\": ", post.seq(), post.untilMs(), post.isGap(), post.key());
  }
}
