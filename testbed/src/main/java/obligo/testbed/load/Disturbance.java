package obligo.testbed.load;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.model.BadInput;
import obligo.transport.Address;

/**
 * Something that a cluster under load must recover from.
 *
 * @param second when it begins, counted from the start of epoch 0
 * @param seconds how long it lasts. For a loss, how long until another replica leads
 * @param targets nodes, and hubs as {@code hub-0}. With none, a pause takes the busiest node, a
 *     loss the busiest hub, and a slowdown all
 */
public record Disturbance(Kind kind, int second, int seconds, List<String> targets) {
  /** What happens. */
  public enum Kind {
    /** Ledgers send at three times their rate. */
    SURGE,
    /** Monitors take no turns, and then go on. Their ledgers do not stop. */
    PAUSE,
    /** Monitors lose all that is not saved, and other replicas take over. */
    LOSS,
    /** Monitors take five times as long over everything, as new processes do until compiled. */
    SLOWDOWN
  }

  int firstEpoch() {
    return second * EPOCHS_PER_SECOND;
  }

  int endSecond() {
    return second + seconds;
  }

  Surge surge() {
    return kind == Kind.SURGE ? new Surge(firstEpoch(), seconds * EPOCHS_PER_SECOND) : Surge.NONE;
  }

  List<Integer> namedIn(VirtualCluster cluster) {
    int participants = cluster.plan().layout().participants();
    return targets.stream()
        .map(
            name ->
                IntStream.range(0, participants)
                    .filter(it -> nameOf(cluster, it).equals(name))
                    .findFirst()
                    .orElseThrow(() -> new BadInput("--target: no node or hub is called " + name)))
        .toList();
  }

  /** One word, so that it can be given on a command line. */
  static String nameOf(VirtualCluster cluster, int participant) {
    return cluster.nameOf(participant).replace(' ', '-');
  }

  void hit(int participant, VirtualCluster cluster, VirtualTime time) {
    VirtualMonitor leader = cluster.leader(participant).orElseThrow();
    if (kind == Kind.PAUSE) {
      leader.pause(seconds * 1000L);
    } else if (kind == Kind.SLOWDOWN) {
      leader.slowDown(Capacity.COLD_SLOWNESS, seconds * 1000L);
    } else if (kind == Kind.LOSS) {
      leader.stop();
      if (cluster.plan().layout().isHub(participant)) {
        cluster.partitionOf(participant).endTerm(0);
      }
      time.after(seconds * 1000L, () -> cluster.lead(new Address(participant, 1), 1));
    }
  }
}
