package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.formats.AddedTypes;
import obligo.formats.EventBuilder;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** A successor reads its journal for the sake of a state, before it has heard of an added field. */
class FieldAfterFailoverTest implements Conditions {
  private static final Topology NODES = new Topology(List.of("till", "bank"), Map.of());
  private static final int BANK = 1;
  private static final String EVENTS =
      """
      event pay(id: int, amount: int%s) event up() event down() state lit() from up to down
      rule paid on p: pay at till expect pay(id == p.id, amount > 0) at bank
      """;
  private static final String WITH_FEE = EVENTS.formatted(", fee: int?");

  private final List<Verdict> logged = new ArrayList<>();
  private final RuleSet first = Rules.compile(EVENTS.formatted(""), NODES);
  private final VirtualCluster cluster =
      new VirtualCluster(
          new VirtualCluster.Plan(first, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 0, false),
          new VirtualTime(),
          this,
          (_, _, _, _, verdict, _) -> logged.add(verdict));
  private long epoch;
  private boolean isBankCutOff;

  @Test
  void itStillAnswersWithTheField() {
    cluster.start();
    pay(50);
    change(WITH_FEE);
    change(WITH_FEE + "rule fee on p: pay at till expect pay(id == p.id, fee > 0) at bank");

    isBankCutOff = true;
    cluster.lead(new Address(BANK, 1), 9);
    pay(20);
    isBankCutOff = false;
    pay(20);
    cluster.runFor(30_000);

    long start = cluster.control().rulebook().version(3).start();
    assertThat(logged).hasSize((int) (2 * epoch - start)).containsOnly(Verdict.MET);
  }

  private void change(String rules) {
    Rulebook.Version base = cluster.control().rulebook().versions().getLast();
    var files = List.of(new RuleFile("rules.obl", rules));
    cluster.amend(
        cluster.proposal(base, Amendment.of(base.ruleSet(), files, NODES, List.of())), _ -> {});
    pay(100);
  }

  private void pay(int epochs) {
    for (long end = epoch + epochs; epoch < end; epoch++) {
      Schema schema = cluster.control().rulebook().newest().schema();
      var pay = new EventBuilder(schema.type("pay").orElseThrow(), NODES).set("id", epoch);
      pay.set("amount", 100);
      if (schema.addedFields() > 0) {
        pay.set("fee", 3);
      }
      Batch batch = Batch.sealed(epoch, List.of(pay.build()));
      NODES
          .numbers()
          .forEach(node -> cluster.save(node, AddedTypes.coded(batch, first.schema(), schema)));
      cluster.runFor(Ledger.EPOCH_MS);
    }
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    if (!isBankCutOff || (from.participant() != BANK && to.participant() != BANK)) {
      arriveAfterMs.accept(1);
    }
  }
}
