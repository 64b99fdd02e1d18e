package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.session.SessionMeter;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Obligations;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/**
 * A backlog of searches waits in the journal while a router is behind, and nothing else does. Each
 * shop has a few sales in each epoch. Depots ship most of them an epoch later, and a few twice.
 */
class SendWindowTest {
  private static final int SHOPS = 8;
  private static final int NODES = 24;
  private static final int OWN_HUB = NODES;
  private static final int OTHER_HUB = NODES + 1;
  private static final int SALES = 10;
  private static final int SALE = 0;
  private static final int SHIPPED = 1;
  private static final int EPOCHS = 500;
  private static final int SOLD = SHOPS * SALES * EPOCHS;
  private static final List<String> NAMES = List.of("sent", "once", "fresh", "local");
  private static final String RULES =
      """
      event sale(id: int)
      event shipped(id: int)
      rule sent on s: sale at shops expect eventually[0,5] shipped(id == s.id) at depots
      rule once on s: sale at shops expect count[0,10](shipped(id == s.id) at depots) <= 1
      rule fresh on s: sale at shops
        expect shipped(id == s.id) at depots or sale(id == s.id) at here
      rule local on s: sale at shops expect not shipped(id == s.id) at here
      """;

  private record Instance(int rule, long id) {}

  private final VirtualTime time = new VirtualTime();
  private final Map<Instance, Verdict> verdicts = new HashMap<>();
  private final List<Instance> repeated = new ArrayList<>();
  private final int[] counts = new int[NAMES.size()];
  private final int[] nextEpochs = new int[NODES];
  private final VirtualCluster cluster = start();
  private long askedOfRouters;
  private int now;

  /** The shops' verdicts go through their own hub, which keeps up. */
  @Test
  void aRouterThatIsFarTooSlowForAWhileIsSentNoBacklogAndAllDrains() {
    run(50);
    long usual = askedOfRouters / now;
    cluster.leader(OTHER_HUB).orElseThrow().slowDown(24, 40_000);
    long mostUnanswered = 0;
    while (now < 450) {
      run(10);
      mostUnanswered = Math.max(mostUnanswered, askedOfRouters / usual - epochsJudged("once"));
      assertThat(epochsJudged("local")).isGreaterThanOrEqualTo(now - 5);
    }
    assertThat(now - epochsJudged("once")).as("epochs of backlog").isGreaterThan(150);
    assertThat(mostUnanswered).as("epochs of questions in flight").isLessThan(50);

    run(150);
    assertThatAllAreRight();
    assertThat(askedOfRouters).as("nothing is asked twice").isLessThan(usual * EPOCHS * 11 / 10);
  }

  @Test
  void aSuccessorFindsWhatWasWaiting() {
    cluster.leader(OTHER_HUB).orElseThrow().slowDown(24, 40_000);
    run(300);
    IntStream.range(0, SHOPS).forEach(shop -> cluster.lead(new Address(shop, 0), 1));
    run(350);

    assertThatAllAreRight();
  }

  /** Each "fresh" is met by the sale itself, though it also asks the depots. */
  @Test
  void ledgersThatLagOrPauseCloseNoWindow() {
    while (now < EPOCHS) {
      run(10, epoch -> Math.min(epoch / 2, 150));
      assertThat(epochsJudged("fresh")).as("in epoch %d", now).isGreaterThanOrEqualTo(now - 5);
    }

    run(250);
    assertThatAllAreRight();
  }

  @Test
  void anAbsentRouterHoldsUpOnlyItsOwnKeys() {
    run(50);
    cluster.leader(OTHER_HUB).orElseThrow().pause(40_000);
    run(100);
    while (now < 440) {
      run(10);
      assertThat(epochsJudged("fresh")).isGreaterThanOrEqualTo(now - 5);
      assertThat(epochsJudged("once")).isGreaterThan(now * 2 / 5);
    }

    run(200);
    assertThatAllAreRight();
  }

  @Test
  void whileTheLogIsAwayItsRouterIsSentNoBacklog() {
    run(50);
    long usual = askedOfRouters / now;
    cluster.leader(OWN_HUB).orElseThrow().pause(40_000);
    run(390);
    assertThat(askedOfRouters / usual).isLessThan(100);

    run(160);
    assertThatAllAreRight();
  }

  private int epochsJudged(String rule) {
    return counts[NAMES.indexOf(rule)] / (SHOPS * SALES);
  }

  private void assertThatAllAreRight() {
    assertThat(repeated).isEmpty();
    assertThat(counts).containsOnly(SOLD);
    verdicts.forEach(
        (instance, verdict) -> {
          int shipments = shipmentsOf(instance.id);
          boolean isBroken =
              instance.rule == 0 ? shipments == 0 : instance.rule == 1 && shipments == 2;
          assertThat(verdict).as("%s", instance).isEqualTo(isBroken ? Verdict.BROKEN : Verdict.MET);
        });
  }

  private static int shipmentsOf(long id) {
    return id % 37 == 0 ? 0 : id % 41 == 0 ? 2 : 1;
  }

  private void run(int epochs) {
    run(epochs, epoch -> epoch);
  }

  /** The depots' ledgers have come as far as the function says. */
  private void run(int epochs, IntUnaryOperator ofDepots) {
    for (int end = now + epochs; now < end; now++) {
      for (int node = 0; node < NODES; node++) {
        int last = node < SHOPS ? now : ofDepots.applyAsInt(now);
        for (; nextEpochs[node] <= last; nextEpochs[node]++) {
          cluster.save(node, Batch.sealed(nextEpochs[node], eventsOf(node, nextEpochs[node])));
        }
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
  }

  private static List<Event> eventsOf(int node, int epoch) {
    List<Event> events = new ArrayList<>();
    for (int sale = 0; node < SHOPS && epoch < EPOCHS && sale < SALES; sale++) {
      events.add(new Event(SALE, new long[] {idOf(epoch, node, sale)}, Event.NO_TEXTS));
    }
    boolean ships = node >= SHOPS && epoch > 0 && epoch <= EPOCHS;
    for (long id = idOf(epoch - 1, 0, 0); ships && id < idOf(epoch, 0, 0); id++) {
      for (int copy = 0; copy < shipmentsOf(id); copy++) {
        if (SHOPS + (id + copy) % (NODES - SHOPS) == node) {
          events.add(new Event(SHIPPED, new long[] {id}, Event.NO_TEXTS));
        }
      }
    }
    return events;
  }

  private static long idOf(long epoch, int shop, int sale) {
    return (epoch * SHOPS + shop) * SALES + sale;
  }

  private VirtualCluster start() {
    List<String> nodes = IntStream.range(0, NODES).mapToObj("n%02d"::formatted).toList();
    var topology =
        new Topology(
            nodes, Map.of("shops", nodes.subList(0, SHOPS), "depots", nodes.subList(SHOPS, NODES)));
    var layout =
        new Layout(IntStream.range(0, NODES).mapToObj(node -> node < SHOPS ? 0 : 1).toList(), 2);
    var conditions =
        new Conditions() {
          @Override
          public Budget budget() {
            return new Budget(Budget.DEFAULT.heapBytes(), 20_000);
          }

          @Override
          public Capacity capacityOf(Address seat) {
            return seat.participant() == OTHER_HUB
                ? new Capacity(250_000, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE)
                : Capacity.UNLIMITED;
          }

          @Override
          public SessionMeter listenerOf(Address seat) {
            return new SessionMeter() {
              @Override
              public void asked(Obligations batch) {
                askedOfRouters += batch.size();
              }
            };
          }
        };
    var started =
        new VirtualCluster(
            new VirtualCluster.Plan(
                Rules.compile(RULES, topology), layout, Tuning.DEFAULT, 0, false),
            time,
            conditions,
            (rule, node, epoch, index, verdict, _) -> {
              var instance = new Instance(rule, idOf(epoch, node, index));
              counts[rule]++;
              if (verdicts.put(instance, verdict) != null) {
                repeated.add(instance);
              }
            });
    started.start();
    started.runFor(1_000);
    return started;
  }
}
