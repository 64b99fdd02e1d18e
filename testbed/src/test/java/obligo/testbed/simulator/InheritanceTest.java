package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.formats.ByteReader;
import obligo.golden.Golden;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** What monitors make of a checkpoint of the old core, with replicated journals. */
class InheritanceTest {
  private static final String RULES =
      """
      event pay(k: int)
      event refund(k: int)
      event use(k: int)
      event freeze(k: int)
      event thaw(k: int)
      state frozen(k) from freeze to thaw
      rule final on t: pay at till expect always (not (refund(k == t.k) at bank))
      rule usable on t: use at till expect not (frozen(k == t.k) at bank)
      """;
  private static final int TILL = 0;
  private static final int BANK = 1;

  private final Layout layout = new Layout(List.of(0, 0), 1);
  private final Topology nodes = new Topology(List.of("till", "bank"), Map.of());
  private RuleSet rules = Rules.compile(RULES, nodes);
  private final List<String> verdicts = new ArrayList<>();
  private VirtualCluster cluster = newCluster(EpochOffset.NONE);
  private long next;

  private VirtualCluster newCluster(EpochOffset offset) {
    return new VirtualCluster(
        new VirtualCluster.Plan(rules, layout, Tuning.DEFAULT, 1, false),
        offset,
        new VirtualTime(),
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer afterMs) {
            afterMs.accept(5);
          }
        },
        (_, _, epoch, index, verdict, _) -> verdicts.add(epoch + "/" + index + " " + verdict));
  }

  @Test
  void anInstanceWithNoDeadlineMovesToTheStoreAndHoldsNoJournalBack() {
    takeOver(
        "no-deadline",
        EpochOffset.NONE,
        () -> {
          seal(List.of(event("pay", 1), event("pay", 2)), List.of());
          idleUntil(2_000);
        });
    assertThat(cluster.journal(TILL).first()).as("trimmed by the old core").isPositive();

    idleUntil(4_000);
    assertThat(cluster.journal(TILL).first()).isGreaterThan(2_000);
    assertThat(cluster.journal(BANK).first()).isGreaterThan(2_000);

    restart(2);
    seal(List.of(), List.of(event("refund", 2)));
    idleUntil(4_100);
    assertThat(verdicts).containsExactly("0/1 " + Verdict.BROKEN);
  }

  @Test
  void aLookBackDoesNotProlongTheWaitForInheritedInstances() {
    String lookBack = "rule paid on t: use at till expect once[0,3000] pay(k == t.k) at till";
    rules = Rules.compile(RULES + lookBack, nodes);
    takeOver(
        "look-back",
        EpochOffset.NONE,
        () -> {
          idleUntil(3_500);
          seal(List.of(event("pay", 1)), List.of());
          idleUntil(4_500);
        });

    idleUntil(6_400);
    assertThat(cluster.journal(BANK).first()).isGreaterThan(2_400);

    restart(2);
    seal(List.of(), List.of(event("refund", 1)));
    idleUntil(6_500);
    assertThat(verdicts).containsExactly("3500/0 " + Verdict.BROKEN);
  }

  @Test
  void aKeyThatIsSetAgainInTheEpochOfARestateStaysOn() {
    takeOver(
        "restate",
        EpochOffset.NONE,
        () -> {
          cluster.save(BANK, new Batch(0, 0, List.of(), Batch.End.GAP, 0, false, false));
          cluster.save(TILL, Batch.sealed(next++, List.of()));
          seal(List.of(), List.of(event("freeze", 1), event("freeze", 2)));
          cluster.save(
              BANK, new Batch(2, 0, List.of(event("freeze", 1)), Batch.End.SEAL, 2, true, false));
          cluster.save(TILL, Batch.sealed(next++, List.of()));
          idleUntil(400);
        });

    seal(List.of(event("use", 1), event("use", 2)), List.of());
    idleUntil(500);
    assertThat(verdicts)
        .containsExactlyInAnyOrder("400/0 " + Verdict.BROKEN, "400/1 " + Verdict.MET);
  }

  @Test
  void aKeyThatWasNotSetSinceALaterFirstEpochStaysUnknown() {
    takeOver(
        "has-past",
        new EpochOffset(5_000, /* hasPast= */ true),
        () -> {
          seal(List.of(event("pay", 1)), List.of(event("freeze", 1), event("thaw", 2)));
          idleUntil(7_000);
        });

    seal(List.of(event("use", 1), event("use", 2), event("use", 3)), List.of(event("refund", 1)));
    idleUntil(7_100);
    assertThat(verdicts)
        .containsExactlyInAnyOrder(
            "5000/0 " + Verdict.BROKEN,
            "7000/0 " + Verdict.BROKEN,
            "7000/1 " + Verdict.MET,
            "7000/2 " + Verdict.UNDECIDED);
  }

  /** Saves a trace with no monitor, and starts from what the old core had stored after it. */
  private void takeOver(String sample, EpochOffset offset, Runnable trace) {
    var stored =
        new ByteReader(
            Golden.of("checkpoint.11")
                .sample(sample, () -> fail("only the old core could write " + sample)));
    cluster = newCluster(offset);
    next = offset.firstEpoch();
    trace.run();
    for (int node : List.of(TILL, BANK)) {
      cluster.journal(node).adopt(stored.readBytes(), stored.readVarint());
    }
    cluster.partitionOf(TILL).restore(stored.readBytes());
    cluster.control().restore(stored.readBytes());
    restart(1);
  }

  private void restart(long term) {

    for (int participant = 0; participant < layout.participants(); participant++) {
      cluster.lead(new Address(participant, 0), term);
    }
  }

  private void idleUntil(long end) {
    while (next < end) {
      seal(List.of(), List.of());
    }
  }

  private void seal(List<Event> atTill, List<Event> atBank) {
    cluster.save(TILL, Batch.sealed(next, atTill));
    cluster.save(BANK, Batch.sealed(next++, atBank));
    cluster.runFor(Tuning.DEFAULT.epochMs());
  }

  private Event event(String type, long key) {
    return new Event(
        rules.schema().type(type).orElseThrow().id(), new long[] {key}, Event.NO_TEXTS);
  }
}
