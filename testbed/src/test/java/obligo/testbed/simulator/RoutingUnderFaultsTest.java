package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.backtest.Completion;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.session.SessionMeter;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Feed;
import obligo.protocol.Obligations;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Instance;
import obligo.transport.Address;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two hubs answer for groups whose members ask too. The rates change, so that a rendezvous opens
 * and closes, while nodes lag, lose their journals and are cut off, and hubs restart. Each trigger
 * states its true answer, so a match that is missed, repeated or false breaks an instance. {@code
 * -Drouting.seeds=N} runs more cases.
 */
class RoutingUnderFaultsTest {
  private static final int SEEDS = Integer.getInteger("routing.seeds", 4);
  private static final int NODES = 4;
  private static final int HUBS = 2;
  private static final int EPOCHS = 120;
  private static final int KEYS = 40;

  /** A trigger states no higher answer. */
  private static final int MOST = 4;

  private static final int CAPTURE = 0;
  private static final int FREEZE = 1;
  private static final int THAW = 2;
  private static final int ASK = 3;

  private static final Topology TOPOLOGY =
      new Topology(
          List.of("n0", "n1", "n2", "n3"),
          Map.of("three", List.of("n0", "n1", "n2"), "two", List.of("n1", "n2")));

  private enum Measure {
    ANY,
    COUNT,
    FROZEN_NODES
  }

  /** A question about the epochs {@code first..last} around its trigger's. */
  private record Shape(Measure measure, int first, int last, String place) {
    String formula(int answer) {
      String count = "count[%d,%d](capture(k == q.k) at %s)".formatted(first, last, place);
      return switch (measure) {
        case ANY -> count + (answer == 0 ? " == 0" : " >= 1");
        case COUNT -> count + (answer == MOST ? " >= " : " == ") + answer;
        case FROZEN_NODES ->
            "once[%d,%1$d] nodes(frozen(k == q.k) at %s) == %d".formatted(-first, place, answer);
      };
    }

    int mostAnswer() {
      return measure == Measure.ANY ? 1 : measure == Measure.COUNT ? MOST : members().length;
    }

    int[] members() {
      return place.equals("three")
          ? new int[] {0, 1, 2}
          : place.equals("two") ? new int[] {1, 2} : new int[] {0};
    }
  }

  private static final List<Shape> SHAPES =
      Stream.of("three", "two", "n0")
          .flatMap(
              place ->
                  Stream.of(
                      new Shape(Measure.ANY, 0, 4, place),
                      new Shape(Measure.ANY, -25, 0, place),
                      new Shape(Measure.COUNT, -3, 8, place),
                      new Shape(Measure.FROZEN_NODES, -2, 0, place)))
          .toList();

  private static final RuleSet RULES = compile();

  /** With fingerprints of two bits, one key in four is taken for any other. */
  @ParameterizedTest(name = "{0} bits, faults of about {1} epochs, hubs of {2} KiB")
  @CsvSource({
    "-1, 3, 3145728",
    "0, 3, 3145728",
    "2, 3, 3145728",
    "5, 3, 3145728",
    "-1, 30, 3145728",
    "2, 30, 3145728",
    "-1, 30, 1000",
    "2, 3, 1000"
  })
  void noMatchIsMissedRepeatedOrFalse(int bits, int faultEpochs, long hubKib) {
    long feeds =
        IntStream.range(0, SEEDS)
            .parallel()
            .mapToLong(seed -> new Case(seed, bits, faultEpochs, hubKib << 10).play())
            .sum();

    assertThat(feeds).as("feeds of a rendezvous").isPositive();
  }

  private static RuleSet compile() {
    var text =
        new StringBuilder(
            """
            event capture(k: int) event freeze(k: int) event thaw(k: int)
            event ask(k: int, shape: int, answer: int)
            state frozen(k) from freeze to thaw
            """);
    for (int shape = 0; shape < SHAPES.size(); shape++) {
      for (int answer = 0; answer <= SHAPES.get(shape).mostAnswer(); answer++) {
        text.append(
            "rule r%d_%d on q: ask(shape == %1$d, answer == %2$d) at all expect %s\n"
                .formatted(shape, answer, SHAPES.get(shape).formula(answer)));
      }
    }
    return Rules.compile(text.toString(), TOPOLOGY);
  }

  private static final class Case implements Conditions, SessionMeter {
    private final String name;
    private final Dice dice;
    private final int faultEpochs;
    private final long hubBytes;
    private final VirtualCluster cluster;

    /** By node and epoch, without the triggers. */
    private final List<List<List<Event>>> facts = new ArrayList<>();

    private final List<List<Batch>> trace = new ArrayList<>();
    private final int[] stalledUntil = new int[NODES];
    private final int[] cutOffUntil = new int[NODES];
    private final Set<Instance> met = new HashSet<>();
    private final List<String> defects = new ArrayList<>();
    private int asked;
    private int present;
    private long hubTerm;
    private long feeds;

    Case(int seed, int bits, int faultEpochs, long hubBytes) {
      this.name = "seed " + seed;
      this.dice = new Dice(31L * seed + 7L * bits + faultEpochs);
      this.faultEpochs = faultEpochs;
      this.hubBytes = hubBytes;
      var layout = new Layout(List.of(0, 1, 0, 1), HUBS);
      cluster =
          new VirtualCluster(
              new VirtualCluster.Plan(RULES, layout, new Tuning(100, bits, 300), seed, false),
              new VirtualTime(),
              this,
              (rule, node, epoch, index, verdict, _) -> {
                var instance = new Instance(rule, node, epoch, index);
                if (verdict != Verdict.MET || !met.add(instance)) {
                  defects.add(instance.describe(RULES) + " is " + verdict);
                }
              });
    }

    /** Returns how many feeds the hubs asked for. */
    long play() {
      drawTheTrace();
      cluster.useLocalJournals();
      cluster.start();
      cluster.runFor(1_000);
      var completion = new Completion(cluster);
      for (; present < 10 * EPOCHS && !completion.reached(); present++) {
        for (int node = 0; node < NODES; node++) {
          if (present < EPOCHS) {
            strike(node);
          }
          send(node);
        }
        cluster.runFor(Ledger.EPOCH_MS);
      }
      assertThat(defects.stream().limit(5)).as(name).isEmpty();
      assertThat(met.size()).as("%s: %s", name, completion.whatIsLeft()).isEqualTo(asked);
      return feeds;
    }

    private void strike(int node) {
      switch (dice.below(20 * faultEpochs)) {
        case 0, 1 -> stalledUntil[node] = present + dice.below(2 * faultEpochs);
        case 2, 3 -> cutOffUntil[node] = present + dice.below(2 * faultEpochs);
        case 4 -> cluster.lead(new Address(node, 0), 0);
        case 5 -> {
          cluster.loseDisk(node);
          cluster.lead(new Address(node, 0), 0);
        }
        case 6 -> {
          int hub = cluster.plan().layout().hubOf(node);
          cluster.partitionOf(hub).endTerm(0);
          cluster.lead(new Address(hub, 0), ++hubTerm);
        }
        default -> {}
      }
    }

    /** A ledger that is behind catches up over several epochs, so its node is asked meanwhile. */
    private void send(int node) {
      for (int left = present < stalledUntil[node] ? 0 : 10; left > 0; left--) {
        long next = cluster.journal(node).position().epoch();
        if (next <= present && !cluster.journal(node).closed()) {
          cluster.save(node, trace.get(node).get((int) next));
        }
      }
    }

    /** Noise is of keys that nobody asks about, and makes a feed cost more than it saves. */
    private void drawTheTrace() {
      int[] mostAsks = new int[EPOCHS];
      int[] noise = new int[EPOCHS];
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        boolean changes = epoch == 0 || dice.below(20) == 0;
        mostAsks[epoch] = changes ? dice.oneOf(2, 60) : mostAsks[epoch - 1];
        noise[epoch] = changes ? dice.oneOf(0, 0, 200) : noise[epoch - 1];
      }
      for (int node = 0; node < NODES; node++) {
        facts.add(Stream.generate(this::someFacts).limit(EPOCHS).toList());
      }
      for (int node = 0; node < NODES; node++) {
        List<Batch> own = new ArrayList<>();
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
          List<Event> events = new ArrayList<>(facts.get(node).get(epoch));
          IntStream.range(0, noise[epoch]).forEach(i -> events.add(event(CAPTURE, KEYS + i)));
          boolean isInside = epoch >= 2 && epoch < EPOCHS - 10;
          for (int left = isInside ? dice.below(mostAsks[epoch]) : 0; left > 0; left--, asked++) {
            int key = dice.below(KEYS);
            int shape = dice.below(SHAPES.size());
            events.add(event(ASK, key, shape, answer(SHAPES.get(shape), key, epoch)));
          }
          own.add(Batch.sealed(epoch, events));
        }
        own.add(Batch.closing(new Position(EPOCHS, 0)));
        trace.add(own);
      }
    }

    private List<Event> someFacts() {
      List<Event> events = new ArrayList<>();
      for (int left = dice.below(7); left > 0; left--) {
        events.add(event(dice.oneOf(CAPTURE, CAPTURE, CAPTURE, FREEZE, THAW), dice.below(KEYS)));
      }
      return events;
    }

    private long answer(Shape shape, int key, int epoch) {
      long sum = 0;
      for (int node : shape.members()) {
        if (shape.measure == Measure.FROZEN_NODES) {
          int lastTurn =
              typesOf(key, node, 0, epoch + shape.first)
                  .reduce(THAW, (turn, type) -> type == CAPTURE ? turn : type);
          sum += lastTurn == FREEZE ? 1 : 0;
        } else {
          sum +=
              typesOf(key, node, Math.max(0, epoch + shape.first), epoch + shape.last)
                  .filter(type -> type == CAPTURE)
                  .count();
        }
      }
      return Math.min(sum, shape.mostAnswer());
    }

    private IntStream typesOf(int key, int node, int first, int last) {
      return facts.get(node).subList(first, last + 1).stream()
          .flatMap(List::stream)
          .filter(event -> event.words()[0] == key)
          .mapToInt(Event::type);
    }

    private static Event event(int type, long... words) {
      return new Event(type, words, Event.NO_TEXTS);
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      if (!isCutOff(from) && !isCutOff(to)) {
        arriveAfterMs.accept(dice.between(1, 20));
      }
    }

    private boolean isCutOff(Address seat) {
      return seat.participant() < NODES && present < cutOffUntil[seat.participant()];
    }

    @Override
    public Budget budgetOf(Address seat) {
      return seat.participant() < NODES ? Budget.DEFAULT : Budget.forHeap(hubBytes);
    }

    @Override
    public SessionMeter listenerOf(Address seat) {
      return this;
    }

    @Override
    public void wroteObligations(Obligations batch, boolean isToAHub, int bytes) {
      feeds += Feed.isFeed(batch) ? 1 : 0;
    }

    @Override
    public void lateMatch(String what) {
      defects.add(what);
    }
  }
}
