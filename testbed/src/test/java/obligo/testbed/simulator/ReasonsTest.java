package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;

/** The reason of a verdict says that an event was absent only where the owner knows that it was. */
class ReasonsTest {
  private static final List<String> EVENTS = List.of("hold", "capture", "release", "refund");
  private static final String CAPTURE = "capture(id == h.id) at b";
  private static final String RELEASE = "release(id == h.id) at c";
  private static final String REFUND = "refund(id == h.id) at d";

  @Test
  void anAtomThatWasReadToTheEndOfItsWindowIsAbsent() {
    String formula = "eventually[0,2] " + CAPTURE + " or eventually[0,20] " + RELEASE;

    assertThat(reasonOf(formula, Map.of("capture", 9))).isEqualTo("no capture; no release");
  }

  @Test
  void anAtomIsNotAbsentFromEpochsAfterTheInstanceStoppedReadingIt() {
    // So long an until has no flat code, and so its instance is rewritten as it goes.
    String formula =
        "(eventually[0,60] %s or eventually[0,60] %s) and (not %s until[0,90] %s)"
            .formatted(CAPTURE, RELEASE, REFUND, REFUND);

    assertThat(reasonOf(formula, Map.of("capture", 40, "release", 55)))
        .matches("capture at \\+40; release at \\+55; no refund");
  }

  @Test
  void anInstanceThatIsNeverRewrittenReadsAllItsAtomsToTheEnd() {
    String formula =
        "(eventually[0,60] %s or eventually[0,60] %s) and eventually[0,90] %s"
            .formatted(CAPTURE, RELEASE, REFUND);

    assertThat(reasonOf(formula, Map.of("capture", 40, "release", 55)))
        .isEqualTo("capture at +40; release at +55; no refund");
  }

  @Test
  void anAtomIsNotAbsentFromEpochsThatItsNodeHasYetToAnswerFor() {
    String formula = "always[0,30] not " + CAPTURE + " and eventually[0,30] " + RELEASE;

    assertThat(reasonOf(formula, Map.of("capture", 3, "release", 20)))
        .isEqualTo("capture at +3; no release up to +3");
  }

  @Test
  void aStateIsNotOnInEpochsThatItsNodeHasYetToAnswerFor() {
    List<String> reasons = new ArrayList<>();
    VirtualCluster cluster =
        start(
            """
            event up(id: int) event down(id: int) state primary(id) from up to down
            rule r on epoch expect nodes(primary(id == 7) at all) <= 1
            """,
            reasons);
    for (int epoch = 0; epoch <= 12; epoch++) {
      for (int node = 0; node < 4; node++) {
        boolean isPromoted = node == 2 ? epoch == 0 : node < 2 && epoch == 12;
        var up = new Event(0, new long[] {7}, Event.NO_TEXTS);
        if (node != 2 || epoch < 10) {
          cluster.save(node, Batch.sealed(epoch, isPromoted ? List.of(up) : List.of()));
        }
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
    cluster.runFor(1_000);

    assertThat(reasons).singleElement().asString().matches("primary at [ab] \\+0, [ab] \\+0");
  }

  @Test
  void aStateThatAnEarlierGapLeftUnknownIsNotAbsent() {
    List<String> reasons = new ArrayList<>();
    VirtualCluster cluster =
        start(
            """
            event up(id: int) event down(id: int) event look(id: int)
            state primary(id) from up to down
            rule r on l: look at a expect primary(id == 7) at b
            """,
            reasons);
    cluster.save(1, Batch.sealed(0, List.of(new Event(0, new long[] {7}, Event.NO_TEXTS))));
    cluster.save(1, new Batch(1, 0, List.of(), Batch.End.GAP, 1, false, false));
    cluster.save(1, new Batch(2, 0, List.of(), Batch.End.SEAL, 9, false, false));
    cluster.save(0, new Batch(0, 0, List.of(), Batch.End.SEAL, 4, false, false));
    cluster.save(0, Batch.sealed(5, List.of(new Event(2, new long[] {7}, Event.NO_TEXTS))));
    cluster.runFor(2_000);

    assertThat(reasons).containsExactly("primary unknown at +0");
  }

  @Test
  void norIsOneThatIsKnownAgainCalledUnknown() {
    List<String> reasons = new ArrayList<>();
    VirtualCluster cluster =
        start(
            """
            event up(id: int) event down(id: int) event look(id: int) event waiver(id: int)
            state primary(id) from up to down
            rule r on l: look at a
              expect primary(id == l.id) at b or once[0,10] waiver(id == l.id) at b
            """,
            reasons);
    cluster.save(1, new Batch(0, 0, List.of(), Batch.End.GAP, 3, false, false));
    cluster.save(1, Batch.sealed(4, List.of(new Event(1, new long[] {7}, Event.NO_TEXTS))));
    cluster.save(1, new Batch(5, 0, List.of(), Batch.End.SEAL, 60, false, false));
    cluster.save(0, new Batch(0, 0, List.of(), Batch.End.SEAL, 49, false, false));
    cluster.save(0, Batch.sealed(50, List.of(new Event(2, new long[] {7}, Event.NO_TEXTS))));
    cluster.runFor(2_000);

    assertThat(reasons).containsExactly("no primary; no waiver");
  }

  @Test
  void norIsOneWhoseEpochsHaveLeftTheJournal() {
    List<String> reasons = new ArrayList<>();
    VirtualCluster cluster =
        start(
            """
            event up(id: int) event down(id: int)
            state primary(id) from up to down
            rule r on start expect always[0,4000] not primary(id == 7) at b
            """,
            reasons);
    for (int epoch = 0; epoch < 4_100; epoch += 10) {
      for (int node = 0; node < 4; node++) {
        Batch.End end = node == 1 && epoch == 3_900 ? Batch.End.GAP : Batch.End.SEAL;
        cluster.save(node, new Batch(epoch, 0, List.of(), end, epoch + 9, false, false));
      }
      cluster.runFor(1_000);
    }

    assertThat(cluster.journal(1).first()).isPositive();
    assertThat(reasons).singleElement().asString().endsWith("primary unknown at +3900");
  }

  /** A hold comes in epoch 0, and each other event in the given epoch, at a node of its own. */
  private static String reasonOf(String formula, Map<String, Integer> epochs) {
    var text = new StringBuilder("rule r on h: hold at a expect " + formula);
    EVENTS.forEach(name -> text.append(" event ").append(name).append("(id: int)"));
    List<String> reasons = new ArrayList<>();
    VirtualCluster cluster = start(text.toString(), reasons);
    for (int epoch = 0; epoch < 100; epoch++) {
      for (int node = 0; node < EVENTS.size(); node++) {
        boolean happens = epoch == epochs.getOrDefault(EVENTS.get(node), node == 0 ? 0 : -1);
        var event = new Event(node, new long[] {7}, Event.NO_TEXTS);
        cluster.save(node, Batch.sealed(epoch, happens ? List.of(event) : List.of()));
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
    assertThat(reasons).hasSize(1);
    return reasons.getFirst();
  }

  private static VirtualCluster start(String text, List<String> reasons) {
    var rules = Rules.compile(text, new Topology(List.of("a", "b", "c", "d"), Map.of()));
    var layout = new Layout(List.of(0, 0, 0, 0), 1);
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, layout, Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            new Conditions() {},
            (_, _, _, _, _, evidence) -> {
              if (evidence != null) {
                reasons.add(evidence.reason());
              }
            });
    cluster.start();
    return cluster;
  }
}
