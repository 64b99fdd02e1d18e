package obligo.testbed.oracle;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.testbed.oracle.Oracle.Ruling;
import org.junit.jupiter.api.Test;

/** The moments that the oracle gives, which the conformance folders do not hold. */
class OracleTest {
  private static final Topology NODES = new Topology(List.of("a", "b", "c"), Map.of());
  private static final Event PING = new Event(0, new long[0], Event.NO_TEXTS);

  @Test
  void aResponseIsDecidableAtItsFirstWitness() {
    assertThat(rule("eventually[0,5] ping at all", "....p.", "..p...", "......"))
        .isEqualTo(new Ruling(MET, 2));
  }

  @Test
  void aMissingResponseIsDecidableAtItsDeadline() {
    assertThat(rule("eventually[0,3] ping at a", "....p.", "", ""))
        .isEqualTo(new Ruling(BROKEN, 3));
  }

  @Test
  void undecidedIsDueAtTheLastEpochThatCouldBeRead() {
    assertThat(rule("next eventually[0,3] ping at a", "..?...", "", ""))
        .isEqualTo(new Ruling(UNDECIDED, 4));
  }

  @Test
  void undecidedWithNoDeadlineIsDueOnlyAtTheClose() {
    assertThat(rule("always not ping at a", "......", "", ""))
        .isEqualTo(new Ruling(UNDECIDED, Knowledge.NEVER));
  }

  @Test
  void twoWitnessesDecideACountWhileAThirdNodeIsSilent() {
    String formula = "next nodes(ping at all) <= 1";
    assertThat(rule(Knowledge.BY_EPOCH.without(2), formula, ".p", ".p", ".."))
        .isEqualTo(new Ruling(BROKEN, 1));
    assertThat(rule(Knowledge.BY_EPOCH.without(1), formula, ".p", ".p", "..").verdict())
        .isEqualTo(UNDECIDED);
  }

  private static Ruling rule(String formula, String... epochs) {
    return rule(Knowledge.BY_EPOCH, formula, epochs);
  }

  /** Each node has a character an epoch: a ping, a gap ("?"), or nothing. */
  private static Ruling rule(Knowledge knowledge, String formula, String... epochs) {
    var rules = Rules.compile("event ping() rule r on start expect " + formula, NODES);
    var trace = new Trace(Arrays.stream(epochs).map(OracleTest::batches).toList());
    var oracle = new Oracle(rules, trace, knowledge);
    return oracle.rule(oracle.instances().getFirst());
  }

  private static List<Batch> batches(String epochs) {
    List<Batch> batches = new ArrayList<>();
    for (int epoch = 0; epoch < epochs.length(); epoch++) {
      List<Event> events = epochs.charAt(epoch) == 'p' ? List.of(PING) : List.of();
      Batch.End end = epochs.charAt(epoch) == '?' ? Batch.End.GAP : Batch.End.SEAL;
      batches.add(new Batch(epoch, 0, events, end, epoch, false, false));
    }
    return batches;
  }
}
