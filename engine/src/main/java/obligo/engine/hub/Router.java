package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.planner.Plan;
import obligo.protocol.Answerer;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;

/**
 * Answers obligations about groups. Batches that arrive close together are routed in one
 * <b>round</b>, which asks each member once for all of them. No round waits for a member.
 */
public final class Router implements Answerer {
  /** The least time between two rounds. */
  static final long ROUND_MS = 30;

  /** Batches that begin so many epochs apart are not merged, lest an old one delay a new one. */
  private static final int ERA_EPOCHS = 256;

  private record Arrival(Obligations batch, Reply reply) {}

  /** What batches have in common if they are forwarded together. */
  private record Destination(IntList members, long era, boolean lastsLong) {
    static Destination of(Obligations batch) {
      long first = batch.firstEpoch();
      return new Destination(
          IntList.of(batch.nodes()), first / ERA_EPOCHS, batch.lastEpoch() - first > ERA_EPOCHS);
    }
  }

  private final Peers peers;
  private final Agenda agenda = new Agenda();
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private long nextRoundMs = Long.MIN_VALUE;

  /** The router of one of so many partitions. */
  public Router(Peers peers, int partition, int partitions) {
    this.peers = peers;
  }

  /** Learns a version of the rules. */
  public void addPlan(Plan plan) {}

  /** A hub's answers do not outlive its session, so nothing has been answered before. */
  @Override
  public void accept(Obligations batch, long answeredThrough, Reply reply) {
    arrivals.add(new Arrival(batch, reply));
  }

  /**
   * Routes about so many new obligations, and sends the answers that are due.
   *
   * @return when to call again if nothing arrives: {@code nowMs} if work is left
   */
  public long step(long nowMs, int budget) {
    if (!arrivals.isEmpty() && nowMs >= nextRoundMs) {
      route(budget);
      nextRoundMs = arrivals.isEmpty() ? nowMs + ROUND_MS : nowMs;
    }
    return Math.min(agenda.answer(nowMs), arrivals.isEmpty() ? Long.MAX_VALUE : nextRoundMs);
  }

  /** A running count: about one unit for each obligation, match and answer. */
  public long workDone() {
    return agenda.workDone();
  }

  private void route(int budget) {
    Map<Destination, Forwarding> round = new LinkedHashMap<>();
    for (long routed = 0; routed < budget && !arrivals.isEmpty(); ) {
      Arrival arrival = arrivals.remove();
      if (arrival.reply.isCancelled()) {
        continue;
      }
      routed += arrival.batch.size();
      var batch = new RoutedBatch(arrival.batch, arrival.reply);
      arrival.reply.onCancel(() -> agenda.wake(batch));
      agenda.wake(batch);
      IntList rest = IntArrayList.toList(IntStream.range(0, arrival.batch.size()));
      if (!rest.isEmpty()) {
        round
            .computeIfAbsent(
                Destination.of(arrival.batch), _ -> new Forwarding(arrival.batch.nodes(), agenda))
            .add(batch, rest);
      }
    }
    round.values().forEach(forwarding -> forwarding.send(peers));
  }
}
