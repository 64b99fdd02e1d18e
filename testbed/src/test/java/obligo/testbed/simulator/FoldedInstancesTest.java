package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.testbed.load.Scales;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An instance with very many matches keeps only what is left to prove, and is still judged right.
 */
class FoldedInstancesTest {
  private static final int AN_EPOCH = 50;

  /** The leg of the eighth capture comes 90 epochs late, or never. */
  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "60, true", "60, false"})
  void aStoredInstanceKeepsOnlyTheStepsThatAreOpen(int age, boolean isBooked) {
    var run =
        storingAt(
            age, "every[0,150] p: capture() at b then eventually[0,100] leg(id == p.id) at b");
    run.seal(A, events(AUTH, 0, 1));
    for (int epoch = 0; epoch < 100; epoch++) {
      List<Event> all = paymentsOf(epoch);
      all.removeIf(event -> event.type() == LEG && event.words()[0] == 7);
      all.addAll(events(LEG, 7, isBooked && epoch == 90 ? 8 : 7));
      run.seal(B, all);
      if (epoch == 80) {
        run.restart(A);
      }
    }

    assertThat(rowsOf(run)).hasSizeBetween(1, 20 * AN_EPOCH);
    assertThat(run.verdicts).isEmpty();
    run.idle(60);
    assertThat(run.verdicts).containsExactly(isBooked ? Verdict.MET : Verdict.BROKEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseStepsHaveSteps(boolean isDone) {
    var run =
        storingAt(
            3,
            """
            every[0,100] p: capture() at b then some[0,2] l: leg(id == p.id) at b
              then eventually[0,2] capture(ref == l.ref) at b
            """);
    run.seal(A, events(AUTH, 0, 1));
    IntStream.range(0, 95).forEach(epoch -> run.seal(B, paymentsOf(epoch)));
    assertThat(rowsOf(run)).hasSizeBetween(1, 60 * AN_EPOCH);

    run.seal(B, events(CAPTURE, -1, isDone ? -1 : 0));
    run.idle(30);
    assertThat(run.verdicts).containsExactly(isDone ? Verdict.MET : Verdict.BROKEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStepsOfABusyPastAreTakenAFewThousandAtATime(boolean isDone) {
    var run =
        storingAt(300, "every[-400,0] p: capture() at b then eventually[0,2] leg(id == p.id) at b");
    run.idle(400);
    for (int epoch = 0; epoch < 400; epoch++) {
      long first = 150L * epoch;
      List<Event> all = new ArrayList<>(events(CAPTURE, first, first + 150));
      all.addAll(events(LEG, first, first + (isDone || epoch < 399 ? 150 : 149)));
      run.seal(B, all);
    }
    run.seal(A, events(AUTH, 0, 1));
    run.idle(10);

    assertThat(run.verdicts).containsExactly(isDone ? Verdict.MET : Verdict.BROKEN);
    // The facts keep a slot for each step of the largest judgement.
    assertThat(Scales.bytesReachedFrom(run.cluster.leader(A).orElseThrow().monitor()))
        .isLessThan(12L << 20);
  }

  /**
   * Each epoch has a capture at b and at c, whose ref is the epoch's last digit. Ten instances
   * begin in consecutive epochs, and c is silent for a while in the middle of their windows.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          count[-1500,199](capture(id == 1) at all) == 3400
          sum[-1500,199](ref of capture(id == 1) at all) == 15300
          always[0,20] sum[-1500,199](ref of capture(id == 1) at all) == 15300
          distinct[-1500,199](ref of capture(id == 1) at all) == 10
          max[-1500,199](ref of capture(id == 1) at all) - min[-1500,9](ref of capture() at b) == 9
          """)
  void totalsAreExactAtTheEdgesOfEachWindow(String formula) {
    for (int age : new int[] {3, 300}) {
      var run = storingAt(age, formula);
      long nextOfC = 0;
      for (long epoch = 0; epoch < 1_760; epoch++) {
        boolean triggers = epoch >= 1_510 && epoch < 1_520;
        run.cluster.save(A, Batch.sealed(epoch, events(AUTH, 0, triggers ? 1 : 0)));
        run.cluster.save(B, captureIn(epoch));
        boolean isSilent = epoch > 1_550 && epoch < 1_650;
        for (int saved = 0; !isSilent && saved < 3 && nextOfC <= epoch; saved++) {
          run.cluster.save(C, captureIn(nextOfC++));
        }
        run.cluster.runFor(epoch < 1_500 ? 1 : 100);
      }

      assertThat(run.verdicts).as("at age %d", age).hasSize(10).containsOnly(Verdict.MET);
    }
  }

  /**
   * One key has a capture in each of 20,000 epochs, whose ref is the epoch's last digit. Each of
   * 200 instances has the total that it should find as its own ref.
   */
  @ParameterizedTest
  @ValueSource(strings = {"sum[-30000,0](ref of", "count[-30000,0]("})
  void hundredsOfTotalsOfOneKeysPastCostAboutOneReadingOfIt(String total) {
    var run = storingAt(300, total + " capture(id == 1, ref <= h.id, before h) at b) == h.ref");
    int epochs = 20_000;
    for (run.epoch = 0; run.epoch < epochs; run.epoch++) {
      run.cluster.save(B, captureIn(run.epoch));
      run.cluster.save(A, Batch.sealed(run.epoch, List.of()));
      run.cluster.save(C, Batch.sealed(run.epoch, List.of()));
    }
    run.idle(30);
    long before = run.cluster.leader(A).orElseThrow().monitor().workDone();
    List<Event> triggers = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      long digit = i / 20;
      long ofTen = total.startsWith("sum") ? digit * (digit + 1) / 2 : digit + 1;
      triggers.add(new Event(AUTH, new long[] {digit, ofTen * epochs / 10}, Event.NO_TEXTS));
    }
    run.seal(A, triggers);
    run.idle(10);

    assertThat(run.verdicts).hasSize(200).containsOnly(Verdict.MET);
    assertThat(run.cluster.leader(A).orElseThrow().monitor().workDone() - before)
        .isLessThan(epochs);
  }

  private static Batch captureIn(long epoch) {
    return Batch.sealed(
        epoch, List.of(new Event(CAPTURE, new long[] {1, epoch % 10}, Event.NO_TEXTS)));
  }

  private static List<Event> paymentsOf(long epoch) {
    List<Event> all = new ArrayList<>(events(CAPTURE, AN_EPOCH * epoch, AN_EPOCH * (epoch + 1)));
    all.addAll(events(LEG, AN_EPOCH * epoch, AN_EPOCH * (epoch + 1)));
    return all;
  }

  private static List<Row> rowsOf(StoringCluster run) {
    return run.cluster
        .stores()
        .of(A)
        .copy()
        .open(_ -> {})
        .scan(Table.INSTANCES, Keys.first(), Keys.end(), Integer.MAX_VALUE);
  }

  private static StoringCluster storingAt(int age, String formula) {
    return new StoringCluster("rule r on h: auth at a expect " + formula) {
      @Override
      public long durableAgeEpochs() {
        return age;
      }
    };
  }
}
