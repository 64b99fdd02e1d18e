package obligo.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import obligo.backtest.Capacity;
import obligo.language.WorkloadFolder;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.check.Findings;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.workload.Folders;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLoadTest {
  private static final int WARMUP_SECONDS = Phases.DEFINED_WARMUP_EPOCHS / Sizing.EPOCHS_PER_SECOND;

  @TempDir Path folder;

  @Test
  void aWorkloadWrittenToAFolderHasTheSameVerdictsAndBaseline() throws IOException {
    Load made = new MeridianLoad(lasting(1), Strain.NONE);
    Load read = load(meridian(WARMUP_SECONDS + 1), Optional.empty());

    assertThat(finished(read).baseline()).isEqualTo(finished(made).baseline());
    assertThat(read.assess().findings()).isEqualTo(made.assess().findings());
    assertThat(made.assess().findings().wrong()).isZero();
  }

  @Test
  void aVerdictThatRestsOnEpochsSealedAheadIsRight() throws IOException {
    Load load = load(twoQuietHolds(), Optional.empty());
    finished(load);

    Findings findings = load.assess().findings();
    assertThat(findings.broken()).isEqualTo(2);
    assertThat(findings.wrong() + findings.early()).isZero();
  }

  @Test
  void aMissingAWrongAndARepeatedVerdictAreEachFound() throws IOException {
    assertThat(findingsAfter(Verdict.BROKEN, Verdict.BROKEN).wrong()).isZero();
    assertThat(findingsAfter(Verdict.BROKEN).missing()).isOne();
    assertThat(findingsAfter(Verdict.BROKEN, Verdict.UNDECIDED).mistaken()).isOne();
    assertThat(findingsAfter(Verdict.BROKEN, Verdict.BROKEN, Verdict.BROKEN).extra()).isOne();
  }

  @Test
  void rightVerdictsWithAnotherChecksumThanTheExpectedOneFail() throws IOException {
    Load load = load(twoQuietHolds(), Optional.of("0123456789abcdef"));
    finished(load);

    assertThat(load.assess().findings().wrong()).isOne();
  }

  @Test
  void aSurgeTriplesTheEventsOfItsSecondsAndLosesNone() throws IOException {
    var load = new FolderLoad(meridian(9), 1, new Surge(50, 10), Optional.empty());
    List<LoadRun.Second> course = finished(load).course();

    assertThat(course).hasSize(7);
    assertThat((double) course.get(5).events() / course.get(4).events()).isBetween(2.0, 4.0);
    assertThat(load.assess().findings().wrong()).isZero();
  }

  @Test
  void aPauseMakesVerdictsLateUntilSoonAfterItsEnd() throws IOException {
    var pause = new Disturbance(Disturbance.Kind.PAUSE, 5, 2, List.of());
    StudyResults results =
        new TrafficStudy(Settings.DEFAULT, Capacity.ONE_CORE, Disks.EVEN, Optional.of(pause))
            .run(meridian(11), 1, Optional.empty(), _ -> {});

    assertThat(results.wrong()).isZero();
    assertThat(results.recovery().orElseThrow().onTimeAfterS()).isStrictlyBetween(0.0, 3.0);
  }

  /** Gives the two holds these verdicts in turn. */
  private Findings findingsAfter(Verdict... verdicts) throws IOException {
    Load load = load(twoQuietHolds(), Optional.empty());
    VerdictSink sink = load.subscriber(() -> 60_000);
    for (int i = 0; i < verdicts.length; i++) {
      sink.accept(0, 0, 0, i % 2, verdicts[i], null);
    }
    return load.assess().findings();
  }

  private WorkloadFolder twoQuietHolds() throws IOException {
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"a\", \"b\"]}");
    Files.writeString(
        folder.resolve("rules.obl"),
        "event hold() event release() rule ends on h: hold at a expect eventually[0,30] release at a");
    Files.writeString(
        Files.createDirectories(folder.resolve("trace")).resolve("a.jsonl"),
        """
        {"node": "a", "epoch": 0, "through": 49, "events": [{"type": "hold"}, {"type": "hold"}]}
        """);
    return WorkloadFolder.load(folder);
  }

  private WorkloadFolder meridian(int seconds) throws IOException {
    var workload = new Meridian(lasting(seconds));
    Folders.writeRules(workload, folder);
    Folders.writeTrace(workload, folder, () -> {});
    return WorkloadFolder.load(folder);
  }

  private static Load load(WorkloadFolder folder, Optional<String> checksum) throws IOException {
    return new FolderLoad(folder, 1, Surge.NONE, checksum);
  }

  private static Sizing lasting(int seconds) {
    return new Sizing(Variant.MERIDIAN, 4, 400, 50, seconds, 1);
  }

  private static LoadRun finished(Load load) {
    var run =
        new LoadRun(load, Settings.DEFAULT, Capacity.ONE_CORE, Disks.EVEN, /* parallel= */ false);
    run.run(WARMUP_SECONDS, _ -> {});
    run.finish();
    return run;
  }
}
