package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late event has one verdict of each rule that it triggered when it happened. */
class FormerRulesTest {
  private static final String SMALL = "rule r on x: auth at a expect x.id <= 100\n";
  private static final String OTHER = "rule other on x: leg at a expect x.id <= 100\n";

  /** The event has the id 500. The rules change twice, soon after the epochs 0 and 100. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "; ; 200; 200; r 0 BROKEN",
        "; ; 10; 10;",
        "; ; 0; 200; r 0 UNDECIDED",
        "; auth at a expect x.id <= 900; 200; 200; r 0 BROKEN",
        "; auth at a expect x.id <= 900; 100; 100;",
        "; auth at a expect x.id <= 900; 0; 100; r 0 UNDECIDED",
        "auth(id < 10) at a expect x.id > 0; auth at a expect next leg at b; 100; 100;",
        "auth at a expect x.id <= 900; ; 100; 100; r 0 MET",
        "auth at a expect x.id <= 900; ; 100; 200; r 0 UNDECIDED",
        "auth at a expect x.id <= 200; ; 100; 200; r 0 BROKEN",
        "auth at a expect next leg at b; ; 100; 100; r 0 UNDECIDED",
        "auth(id < 10) at a expect x.id > 0; ; 100; 100;",
        "; auth(id < 10) at a expect x.id > 0; 200; 200; r 0 BROKEN",
        "; auth at b expect x.id > 0; 200; 200; r 0 BROKEN",
        "; auth at a expect once[0,9000] leg at b; 200; 200; r 0 BROKEN"
      })
  void whateverBecameOfTheRule(String second, String third, long least, long most, String wanted) {
    var nodes = new StoringCluster(SMALL);
    for (String form : new String[] {second, third}) {
      String added = OTHER.replace("other", "other" + nodes.epoch);
      nodes.change(added + (form == null ? "" : "rule r on x: " + form));
      nodes.idle(100);
    }
    assertThat(nodes.cluster.rulebook(0).version()).isEqualTo(3);
    var marks = new Batch.Marks(List.of(new Batch.Delay(least, most)), 0, false);
    Batch saved = Batch.sealed(200, events(AUTH, 500, 501));
    nodes.end(A, LateMatchesTest.with(saved, saved.events(), marks));
    nodes.idle(10);

    assertThat(nodes.named).isEqualTo(wanted == null ? List.of() : List.of(wanted));
  }

  @ParameterizedTest
  @ValueSource(strings = {"epoch,", "start,", ",epoch,", "epoch,start,,", "epoch"})
  void evenIfItLostItsEventBeforeItWasRemoved(String triggers) {
    var nodes = new StoringCluster(SMALL);
    for (String trigger : triggers.split(",", -1)) {
      String added = OTHER.replace("other", "other" + nodes.epoch);
      nodes.change(
          added + (trigger.isEmpty() ? "" : "rule r on " + trigger + " expect not leg at b"));
      nodes.idle(100);
    }
    long saved = nodes.epoch;
    nodes.end(A, LateMatchesTest.late(Batch.sealed(saved, events(AUTH, 500, 501)), 1, saved));
    nodes.idle(10);

    assertThat(nodes.named).filteredOn(it -> it.startsWith("r 0 ")).containsExactly("r 0 BROKEN");
  }

  /** The node's monitor or the hub is replaced again and again, after ever longer lives. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "3, true"})
  void eachIsLoggedOnceThoughItsEpochHasManySlicesAndFailovers(int victim, boolean hasOthers) {
    String kept = hasOthers ? "rule kept on x: auth(id >= 15000) at a expect x.id >= 0\n" : "";
    var nodes = new StoringCluster(SMALL + SMALL.replace("rule r", "rule s") + kept);
    nodes.change(OTHER + kept);
    nodes.idle(200);
    nodes.cluster.save(
        A, LateMatchesTest.late(Batch.sealed(200, events(AUTH, 0, 21_000)), 20_000, 200));
    for (int lifeMs = 1; lifeMs < 2_000; lifeMs += 1 + lifeMs / 2) {
      nodes.cluster.runFor(lifeMs);
      nodes.restart(victim);
    }
    nodes.cluster.runFor(10_000);

    List<String> wanted = new ArrayList<>();
    for (int id = 0; id < 20_000; id++) {
      String verdict = id <= 100 ? " MET" : " BROKEN";
      wanted.addAll(List.of("r " + id + verdict, "s " + id + verdict));
    }
    IntStream.range(15_000, hasOthers ? 21_000 : 0)
        .forEach(id -> wanted.add("kept " + id + " MET"));
    assertThat(nodes.named.stream().sorted().toList()).isEqualTo(wanted.stream().sorted().toList());
  }
}
