package obligo.testbed.simulator;

import static obligo.testbed.simulator.Ledger.CLOSE_AFTER_MS;
import static obligo.testbed.simulator.Ledger.EPOCH_MS;
import static obligo.testbed.simulator.Ledger.START_MS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.cli.traffic.Sites;
import obligo.engine.Tuning;
import obligo.model.Layout;
import obligo.testbed.oracle.Dice;

/**
 * How a cluster is deployed, and all that goes wrong with it.
 *
 * @param thresholds if there are none, the {@link Network} draws some that suit the weather
 */
record Trouble(
    long seed, Setup setup, Weather weather, List<Fault> faults, Optional<Thresholds> thresholds) {
  Trouble(long seed, Setup setup, Weather weather, List<Fault> faults) {
    this(seed, setup, weather, faults, Optional.empty());
  }

  /** With {@code replicated}, the journals have three replicas, and otherwise one. */
  record Setup(Layout layout, Sites sites, boolean replicated, Tuning tuning, Budget budget) {}

  static Trouble of(long seed, Mode mode, int nodes, int epochs) {
    Dice dice = new Dice(~seed);
    Setup setup = setup(dice, nodes, seed < 0 ? 8 : 3, mode);
    int traceOverMs = (int) START_MS + epochs * EPOCH_MS;
    List<Fault> faults =
        switch (mode) {
          case LANGUAGE,
              LANGUAGE_HEALTHY,
              LANGUAGE_SILENT,
              LANGUAGE_CHANGING,
              LANGUAGE_HARSH,
              STARTING_NOW,
              LANGUAGE_STARTING_NOW,
              CROSSED ->
              throw new IllegalArgumentException(mode + " has the trouble of another mode");
          case HEALTHY, HOSTILE, CRAMPED, CHANGING_HEALTHY, RENDEZVOUS_HEALTHY -> List.of();
          case SILENT, RENDEZVOUS_SILENT -> {
            long atMs = dice.between(0, traceOverMs);
            var crash = new Fault.Crash(dice.below(nodes));
            yield List.of(new Fault(atMs, traceOverMs + 2 * CLOSE_AFTER_MS - atMs, crash));
          }
          case GROUPS ->
              Stream.generate(() -> anyFault(dice, setup, traceOverMs))
                  .limit(dice.oneOf(0, 0, 1, 3))
                  .toList();
          case FAULTY,
              LOADED,
              CHANGING,
              DECLARING,
              RENDEZVOUS,
              STARVED,
              SKEWED,
              HARSH,
              LANES,
              HARSH_CHANGING,
              LATE_START,
              LOSSES,
              SITES,
              RELAYED,
              LOST_SITE ->
              Stream.generate(() -> anyFault(dice, setup, traceOverMs))
                  .limit(dice.oneOf(0, 1, 2, 4, 8, 16, 30))
                  .toList();
          case SIEGE -> siege(dice, setup, traceOverMs);
        };
    boolean isCalm = mode.isTimed() || (mode == Mode.GROUPS && dice.chance(0.7));
    Weather weather = isCalm ? Weather.CALM : weather(dice);
    return new Trouble(
        seed,
        setup,
        mode.isSkewed() ? weather.with(Skew.some(dice, setup.layout())) : weather,
        faults);
  }

  private static Setup setup(Dice dice, int nodes, int mostPartitions, Mode mode) {
    int partitions = dice.between(mode == Mode.RELAYED ? 2 : 1, mostPartitions);
    List<Integer> sites =
        new ArrayList<>(
            Stream.generate(() -> dice.below(Math.max(4, partitions))).limit(nodes).toList());
    var layout = new Layout(sites.stream().map(site -> site % partitions).toList(), partitions);
    IntStream.range(0, partitions).forEach(sites::add);
    // Frequent checkpoints would hide a long replay behind a rendezvous.
    boolean isRoomy = mode == Mode.GROUPS && dice.chance(0.6);
    Tuning tuning = isRoomy ? roomy(dice) : tuning(dice, mode);
    return new Setup(
        layout,
        new Sites(List.copyOf(sites)),
        dice.chance(0.6) && !mode.losesJournals(),
        tuning,
        mode == Mode.STARVED ? scarce(dice) : mode.isSkewed() ? stepwise(dice) : Budget.DEFAULT);
  }

  /** Here and below, some throws are unused. They keep the faults that known seeds have. */
  private static Tuning tuning(Dice dice, Mode mode) {
    // What is cramped for a few events would be absurd for a thousand times as many.
    int fewBits = mode == Mode.LOADED ? 14 : 4;

    var _ = dice.oneOf(0, 0, 0, dice.between(0, 100));
    var _ = dice.chance(0.7);
    // Collisions are allowed to cost time, so timed runs have none.
    int bits =
        mode.isTimed()
            ? dice.oneOf(Tuning.ADAPTIVE, Tuning.ADAPTIVE, Tuning.WHOLE_KEYS)
            : dice.oneOf(Tuning.ADAPTIVE, Tuning.WHOLE_KEYS, fewBits, fewBits, fewBits + 4);
    if (!mode.isTimed()) {
      var _ = dice.below(3);
    }
    var _ = dice.below(4);
    return new Tuning(EPOCH_MS, bits, dice.oneOf(1, 3, 10, Tuning.DEFAULT.checkpointEpochs()));
  }

  private static Tuning roomy(Dice dice) {
    var _ = dice.chance(0.8);
    var _ = dice.below(3);
    var _ = dice.below(3);
    return Tuning.DEFAULT.forEpochsOf(EPOCH_MS);
  }

  private static Budget scarce(Dice dice) {
    long plenty = Budget.DEFAULT.heapBytes();
    var budget = new Budget(dice.oneOf(9_000L, 90_000L, plenty), dice.oneOf(4L, 60L, 2_000L));
    var _ = dice.below(2);
    var _ = dice.below(2);
    return budget;
  }

  /** A short journal is then replayed in many steps, as a long one is with the usual budget. */
  private static Budget stepwise(Dice dice) {
    Budget usual = Budget.DEFAULT;
    return new Budget(usual.heapBytes(), dice.oneOf(1_000L, 5_000L, usual.workAStep()));
  }

  private static Weather weather(Dice dice) {
    return new Weather(
        dice.oneOf(0.0, 0.0, 0.02, 0.2),
        dice.oneOf(0.0, 0.02, 0.2),
        dice.oneOf(0.0, 0.0, 0.01, 0.05),
        dice.oneOf(0, 10, 150, 600),
        dice.oneOf(0, 30, 400),
        dice.chance(0.4),
        Skew.NONE);
  }

  private static Fault anyFault(Dice dice, Setup setup, int traceOverMs) {
    Layout layout = setup.layout();
    int node = dice.below(layout.nodes());
    int victim = dice.chance(0.3) ? layout.hub(dice.below(layout.partitions())) : node;
    Fault.Kind kind = kind(dice, setup, node, victim, dice.below(12));
    return new Fault(
        dice.between(0, traceOverMs + (int) CLOSE_AFTER_MS + 1_000),
        dice.between(1, dice.oneOf(50, 500, 3_000, 3_000, 15_000)),
        kind);
  }

  private static List<Fault> siege(Dice dice, Setup setup, int traceOverMs) {
    int node = dice.below(setup.layout().nodes());
    int hub = setup.layout().hub(dice.below(Math.min(2, setup.layout().partitions())));
    int longestLullMs = dice.oneOf(100, 400, 1_500);
    List<Fault> faults = new ArrayList<>();
    long atMs = dice.between(0, traceOverMs);
    for (int left = dice.between(5, 60); left > 0; left--) {
      int victim = dice.chance(0.3) ? hub : node;
      Fault.Kind kind = kind(dice, setup, node, victim, dice.oneOf(0, 3, 3, 3, 5, 7));
      faults.add(new Fault(atMs, dice.between(1, dice.oneOf(20, 200, 1_000)), kind));
      atMs += dice.below(longestLullMs);
    }
    return faults;
  }

  private static Fault.Kind kind(Dice dice, Setup setup, int node, int victim, int roll) {
    boolean hasSeats = setup.replicated() || setup.layout().isHub(victim);
    return switch (roll) {
      case 0, 1, 2 -> new Fault.Crash(victim);
      case 3, 4 -> hasSeats ? new Fault.Failover(victim) : new Fault.DiskLoss(node);
      case 5, 6 -> new Fault.Pause(victim, hasSeats && dice.chance(0.5));
      case 7, 8 -> new Fault.Partition(side(dice, setup.layout(), victim), dice.chance(0.5));
      case 9 -> new Fault.Stall(node);
      case 10 -> new Fault.Rush(node);
      default -> new Fault.Blackout();
    };
  }

  private static List<Integer> side(Dice dice, Layout layout, int member) {
    double others = dice.oneOf(0.0, 0.5, 0.9);
    return IntStream.range(0, layout.participants())
        .filter(participant -> participant == member || dice.chance(others))
        .boxed()
        .toList();
  }

  /** With more faults, mostly of hubs, in the second or so that a change of rules takes. */
  Trouble strikingAt(long atMs, Dice dice) {
    Layout layout = setup.layout();
    List<Fault> more = new ArrayList<>(faults);
    for (int left = dice.oneOf(0, 1, 1, 3); left > 0; left--) {
      int node = dice.below(layout.nodes());
      int victim = dice.chance(0.7) ? layout.hub(dice.below(layout.partitions())) : node;
      long fromMs = atMs + dice.below(dice.oneOf(100, 300, 1_500));
      long forMs = dice.between(1, dice.oneOf(200, 3_000, 15_000));
      more.add(new Fault(fromMs, forMs, kind(dice, setup, node, victim, dice.below(12))));
    }
    return with(more);
  }

  /** With up to five crashes of one node in the four seconds after a moment, and slow ledgers. */
  Trouble crashingAfter(long atMs, Dice dice) {
    int nodes = setup.layout().nodes();
    var crash = new Fault.Crash(dice.below(nodes));
    List<Fault> more = new ArrayList<>(faults);
    for (int left = dice.oneOf(0, 0, 1, 1, 2, 5); left > 0; left--) {
      more.add(new Fault(atMs + dice.below(4_000), dice.between(1, dice.oneOf(50, 500)), crash));
    }
    for (int left = dice.below(3); left > 0; left--) {
      long fromMs = atMs + dice.between(-500, 500);
      more.add(new Fault(fromMs, dice.below(6_000), new Fault.Stall(dice.below(nodes))));
    }
    return with(more);
  }

  /** With a while, soon after a moment, in which one participant can read no message. */
  Trouble garblingAfter(long atMs, Dice dice) {
    var garble = new Fault.Garble(dice.below(setup.layout().participants()));
    List<Fault> more = new ArrayList<>(faults);
    more.add(new Fault(atMs + dice.below(1_000), dice.below(dice.oneOf(300, 3_000)), garble));
    return with(more);
  }

  Trouble with(Tuning other) {
    var tuned = new Setup(setup.layout(), setup.sites(), setup.replicated(), other, setup.budget());
    return new Trouble(seed, tuned, weather, faults, thresholds);
  }

  Trouble with(Weather other) {
    return new Trouble(seed, setup, other, faults, thresholds);
  }

  Trouble with(List<Fault> others) {
    return new Trouble(seed, setup, weather, others, thresholds);
  }

  Trouble with(Thresholds others) {
    return new Trouble(seed, setup, weather, faults, Optional.of(others));
  }
}
