package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.model.Layout;
import obligo.monitor.Tuning;
import obligo.testbed.load.Sites;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.RandomCase;
import obligo.testbed.oracle.Trace;

/** All that a run depends on. */
record Scenario(
    long seed, Mode mode, RandomCase workload, Setup setup, Weather weather, List<Fault> faults) {
  static final int EPOCH_MS = 100;

  /** When epoch 0 begins. Until then a healthy cluster starts up. */
  static final long START_MS = 2_000;

  /** How long after the trace the ledgers close, so that what only a close brings out is late. */
  static final long CLOSE_AFTER_MS = 3_000;

  /**
   * How the cluster is deployed.
   *
   * @param replicated whether the journals have three replicas, or one
   */
  record Setup(Layout layout, Sites sites, boolean replicated, Tuning tuning) {}

  static Scenario of(long seed, Mode mode) {
    RandomCase workload = RandomCase.of(seed);
    Dice dice = new Dice(~seed);
    Setup setup = setup(dice, workload.batches().size(), mode);
    int lengthMs = new Trace(workload.batches()).length() * EPOCH_MS;
    return switch (mode) {
      case HEALTHY -> new Scenario(seed, mode, workload, setup, Weather.CALM, List.of());
      case SILENT -> {
        long atMs = dice.between(0, (int) START_MS + lengthMs);
        long untilMs = START_MS + lengthMs + 2 * CLOSE_AFTER_MS;
        var crash = new Fault.Crash(dice.below(setup.layout().nodes()));
        List<Fault> silence = List.of(new Fault(atMs, untilMs - atMs, crash));
        yield new Scenario(seed, mode, workload, setup, Weather.CALM, silence);
      }
      case FAULTY -> {
        List<Fault> faults =
            Stream.generate(() -> fault(dice, setup, lengthMs))
                .limit(dice.oneOf(0, 1, 2, 4, 8, 16, 30))
                .toList();
        yield new Scenario(seed, mode, workload, setup, weather(dice), faults);
      }
    };
  }

  private static Setup setup(Dice dice, int nodes, Mode mode) {
    int partitions = dice.between(1, 3);
    List<Integer> sites =
        new ArrayList<>(Stream.generate(() -> dice.below(4)).limit(nodes).toList());
    var layout = new Layout(sites.stream().map(site -> site % partitions).toList(), partitions);
    IntStream.range(0, partitions).forEach(sites::add);
    // Collisions and a full heap are allowed to cost time, so timed runs have neither.
    boolean timed = mode != Mode.FAULTY;
    var tuning =
        new Tuning(
            EPOCH_MS,
            dice.oneOf(0, 100, 100, dice.between(0, 100)),
            dice.chance(0.7),
            timed
                ? dice.oneOf(Tuning.ADAPTIVE, Tuning.ADAPTIVE, Tuning.WHOLE_KEYS)
                : dice.oneOf(Tuning.ADAPTIVE, Tuning.WHOLE_KEYS, 4, 4, 8),
            timed ? Tuning.DEFAULT.liveCases() : dice.oneOf(2, 20, Tuning.DEFAULT.liveCases()),
            dice.oneOf(1, 2, 5, Tuning.DEFAULT.segmentEpochs()),
            dice.oneOf(1, 3, 10, Tuning.DEFAULT.checkpointEpochs()));
    return new Setup(layout, new Sites(List.copyOf(sites)), dice.chance(0.6), tuning);
  }

  private static Weather weather(Dice dice) {
    return new Weather(
        dice.oneOf(0.0, 0.0, 0.02, 0.2),
        dice.oneOf(0.0, 0.02, 0.2),
        dice.oneOf(0.0, 0.0, 0.01, 0.05),
        dice.oneOf(0, 10, 150, 600),
        dice.oneOf(0, 30, 400),
        dice.chance(0.4));
  }

  private static Fault fault(Dice dice, Setup setup, int lengthMs) {
    Layout layout = setup.layout();
    int node = dice.below(layout.nodes());
    int anyone = dice.chance(0.3) ? layout.hub(dice.below(layout.partitions())) : node;
    boolean hasSeats = setup.replicated() || layout.isHub(anyone);
    Fault.Kind kind =
        switch (dice.below(12)) {
          case 0, 1, 2 -> new Fault.Crash(anyone);
          case 3, 4 -> hasSeats ? new Fault.Failover(anyone) : new Fault.DiskLoss(node);
          case 5, 6 -> new Fault.Pause(anyone, hasSeats && dice.chance(0.5));
          case 7, 8 -> new Fault.Partition(side(dice, layout, anyone), dice.chance(0.5));
          case 9 -> new Fault.Stall(node);
          case 10 -> new Fault.Rush(node);
          default -> new Fault.Blackout();
        };
    return new Fault(
        dice.between(0, (int) (START_MS + lengthMs + CLOSE_AFTER_MS) + 1_000),
        dice.between(1, dice.oneOf(50, 500, 3_000, 3_000, 15_000)),
        kind);
  }

  private static List<Integer> side(Dice dice, Layout layout, int member) {
    double others = dice.oneOf(0.0, 0.5, 0.9);
    return IntStream.range(0, layout.participants())
        .filter(participant -> participant == member || dice.chance(others))
        .boxed()
        .toList();
  }

  Scenario with(RandomCase other) {
    return new Scenario(seed, mode, other, setup, weather, faults);
  }

  Scenario with(Tuning other) {
    var tuned = new Setup(setup.layout(), setup.sites(), setup.replicated(), other);
    return new Scenario(seed, mode, workload, tuned, weather, faults);
  }

  Scenario with(Weather other) {
    return new Scenario(seed, mode, workload, setup, other, faults);
  }

  Scenario withFaults(List<Fault> others) {
    return new Scenario(seed, mode, workload, setup, weather, others);
  }
}
