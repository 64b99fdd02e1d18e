package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import obligo.engine.Core;
import obligo.engine.Tuning;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Trace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The new core takes over from the old one in the middle of a trace, and then crashes. */
class UpgradeTest {
  private static final int FIRST_SEED = Integer.getInteger("upgrade.from", 0);
  private static final int SEEDS = Integer.getInteger("upgrade.seeds", 8);

  @ParameterizedTest
  @EnumSource(names = {"FAULTY", "SIEGE", "CHANGING", "DECLARING", "LATE_START"})
  void everyInstanceGetsItsRightVerdictOnce(Mode mode) {
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .parallel()
            .boxed()
            .flatMap(
                seed ->
                    Simulation.run(upgraded(seed, mode)).violations().stream()
                        .limit(1)
                        .map(violation -> "seed " + seed + " broke " + violation))
            .toList();

    assertThat(failures).isEmpty();
  }

  /**
   * In each of these, a successor has an older checkpoint than the one that its store began from.
   */
  @ParameterizedTest
  @ValueSource(longs = {4, 79, 99})
  void theStoreDoesNotDependOnWhichCheckpointANodeStartsFrom(long seed) {
    assertThat(Simulation.run(upgraded(seed, Mode.LATE_START)).violations()).isEmpty();
  }

  private static Scenario upgraded(long seed, Mode mode) {
    Scenario scenario = Scenario.of(seed, mode).on(Core.OLD);
    var dice = new Dice(seed + 4);
    int epochs = new Trace(scenario.workload().batches()).length();
    long atMs = Ledger.endMs(dice.between(epochs / 3, epochs));
    List<Fault> faults = new ArrayList<>(scenario.trouble().faults());
    faults.add(new Fault(atMs, 100, new Fault.Upgrade()));
    for (int left = dice.below(3); left > 0; left--) {
      faults.add(new Fault(atMs + 100 + dice.below(1_500), 100, new Fault.Blackout()));
    }
    Tuning tuning = scenario.trouble().setup().tuning();
    return scenario.with(scenario.trouble().with(faults).with(checkpointing(tuning, dice)));
  }

  /** Only an instance that is older than the time between checkpoints is saved in one. */
  private static Tuning checkpointing(Tuning usual, Dice dice) {
    return new Tuning(
        usual.epochMs(),
        usual.patiencePercent(),
        usual.relay(),
        usual.fingerprintBits(),
        usual.rendezvous(),
        usual.subformulas(),
        usual.historyEvents(),
        usual.lagEpochs(),
        dice.between(1, 3),
        usual.routerThreads());
  }
}
