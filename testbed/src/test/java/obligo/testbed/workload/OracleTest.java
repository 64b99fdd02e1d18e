package obligo.testbed.workload;

import static obligo.model.VerdictSink.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Oracle.Ruling;
import obligo.testbed.oracle.Trace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds the workload's quick oracles to the naive evaluator, which reads the rules' text. */
class OracleTest {
  private static final int NODES = 5;
  private static final int REGIONS = 3;
  private static final int EPOCHS = 80;

  private final Random random = new Random(1);
  private final Map<Instance, Ruling> rulings = new HashMap<>();

  @ParameterizedTest
  @EnumSource
  void agreesOnEveryInstanceAndOnWhenItIsDecidable(Variant variant) {
    Meridian workload = workload(variant);
    compare(
        workload,
        node -> Stream.generate(workload.ledger(node)::next).limit(EPOCHS).toList(),
        workload.globalOracle());
  }

  /** The workload's own faults are too rare to break every family in a short run. */
  @ParameterizedTest
  @EnumSource(names = {"MERIDIAN", "UNADDRESSED", "MERIDIAN_MONEY"})
  void agreesWhenEventsAreLostRepeatedMovedAndChanged(Variant variant) {
    Meridian workload = workload(variant);
    List<Entry> handovers = Stream.generate(this::anyHandover).limit(60).sorted(byEpoch()).toList();
    List<Entry> all = new ArrayList<>(handovers);
    for (int number = 0; number < 600; number++) {
      all.addAll(spoil(anyPayment(variant, number)));
    }
    int shards = Primaries.shards(workload.sizing());
    Set<Family> broken =
        compare(
            workload,
            node -> LongStream.range(0, EPOCHS).mapToObj(epoch -> sheet(all, node, epoch)).toList(),
            new GlobalOracle(workload.policies(), handovers, shards, EPOCHS));
    assertThat(broken).isEqualTo(Family.of(variant));
  }

  private static Meridian workload(Variant variant) {
    return new Meridian(new Sizing(variant, NODES, 200, 100, EPOCHS / 10, 1));
  }

  /** Returns the families that have a broken instance. */
  private Set<Family> compare(
      Meridian workload, IntFunction<List<Sheet>> sheetsOfNode, GlobalOracle global) {
    List<List<Batch>> batches = new ArrayList<>();
    for (int node = 0; node < NODES; node++) {
      NodeOracle oracle = workload.oracle();
      batches.add(new ArrayList<>());
      for (Sheet sheet : sheetsOfNode.apply(node)) {
        oracle.judge(sheet, noting(node, sheet.epoch()));
        batches.getLast().add(sheet.batch());
      }
      batches.getLast().add(Batch.closing(new Position(EPOCHS, 0)));
    }
    LongStream.range(0, EPOCHS).forEach(epoch -> global.judge(epoch, noting(NONE, epoch)));
    Oracle naive = new Oracle(workload.rules(), new Trace(batches), Knowledge.BY_EPOCH);
    assertThat(rulings.size()).isEqualTo(naive.instances().size());
    Set<Family> broken = EnumSet.noneOf(Family.class);
    for (Instance instance : naive.instances()) {
      Ruling right = naive.rule(instance);
      assertThat(rulings.get(instance))
          .as(() -> instance.describe(workload.rules()))
          .isEqualTo(ruling(right.verdict(), right.knownAt()));
      if (right.verdict() == Verdict.BROKEN) {
        broken.add(workload.policies().get(instance.rule()).family());
      }
    }
    return broken;
  }

  private Judgements noting(int node, long epoch) {
    return (rule, index, verdict, decidable, _, _) ->
        rulings.put(new Instance(rule, node, epoch, index), ruling(verdict, decidable));
  }

  private static Ruling ruling(Verdict verdict, long decidable) {
    return new Ruling(verdict, verdict == Verdict.UNDECIDED ? -1 : decidable);
  }

  private List<Entry> anyPayment(Variant variant, int number) {
    var route =
        new Payment.Route(
            random.nextInt(REGIONS),
            random.nextInt(REGIONS, NODES),
            random.nextInt(REGIONS),
            Channel.values()[random.nextInt(4)]);
    Dice dice = new Dice(1, Dice.Purpose.FLOW, number, 0, 0);
    return Payment.draw(variant, route, 0, random.nextInt(EPOCHS), dice);
  }

  private List<Entry> spoil(List<Entry> payment) {
    List<Entry> spoilt = new ArrayList<>();
    for (Entry entry : payment) {
      for (int copies = random.nextBoolean() ? 1 : random.nextInt(4); copies > 0; copies--) {
        int node = random.nextInt(10) > 0 ? entry.node() : sibling(entry.node());
        long epoch =
            Math.max(0, entry.epoch() + (random.nextBoolean() ? 0 : random.nextInt(-9, 35)));
        spoilt.add(new Entry(node, epoch, 0, change(entry.event()), spoilt, null));
      }
    }
    return spoilt;
  }

  private int sibling(int node) {
    return node < REGIONS ? random.nextInt(REGIONS) : random.nextInt(REGIONS, NODES);
  }

  private Event change(Event event) {
    long[] words = event.words().clone();
    words[2] *= random.nextInt(1, 4);
    if (event.type() == Events.HOLD) {
      words[3] = random.nextInt(10);
    }
    boolean toRelease = event.type() == Events.CAPTURE && random.nextInt(4) == 0;
    return toRelease
        ? Events.of(Events.RELEASE, words[0], words[1], words[2])
        : new Event(event.type(), words, event.texts());
  }

  private Entry anyHandover() {
    Event event = Events.of(random.nextInt(Events.PROMOTED, Events.DEMOTED + 1), random.nextInt(6));
    return new Entry(random.nextInt(REGIONS), random.nextInt(EPOCHS), 0, event, List.of(), null);
  }

  private static Comparator<Entry> byEpoch() {
    return Comparator.comparingLong(Entry::epoch);
  }

  private static Sheet sheet(List<Entry> all, int node, long epoch) {
    return new Sheet(
        node, epoch, all.stream().filter(it -> it.node() == node && it.epoch() == epoch).toList());
  }
}
