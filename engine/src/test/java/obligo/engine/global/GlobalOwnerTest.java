package obligo.engine.global;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.protocol.Peers;
import obligo.verdicts.pending.PendingInstances;
import org.junit.jupiter.api.Test;

class GlobalOwnerTest {
  private static final Layout LAYOUT = new Layout(List.of(0), 1);
  private static final int HUB = 1;
  private static final String TWICE = "rule twice on start expect count[0,900](tick at a) >= 2";

  /** An owner whose router is the test. */
  private static final class Hub implements Peers {
    final List<Obligations> asked = new ArrayList<>();
    final List<Listener> listeners = new ArrayList<>();
    final IdentityHashMap<Listener, Obligations> batches = new IdentityHashMap<>();
    final PendingInstances pending;
    final GlobalOwner owner;

    Hub(String rules) {
      var book =
          Rulebook.of(
              Rules.compile("event tick()\n" + rules, new Topology(List.of("a"), Map.of())));
      var cache = new PlanCache(0, 0);
      pending = new PendingInstances(LAYOUT, HUB, book);
      owner =
          new GlobalOwner(
              LAYOUT, HUB, new Plans(book, cache, (_, _) -> {}), cache, pending, this, 1 << 30);
      owner.declare(99, false, () -> true);
    }

    @Override
    public Inquiry ask(int participant, Obligations batch, Listener listener) {
      asked.add(batch);
      batches.put(listener, batch);
      listeners.add(listener);
      return () -> listeners.remove(listener);
    }

    @Override
    public boolean hasCredit(int participant) {
      return true;
    }

    void answer(long tickAt, long through) {
      Matches matches = new Matches();
      matches.add(0, 0, tickAt, 1);
      listeners.getFirst().answered(new Answers(matches, List.of(), Coverage.of(through)));
      owner.progress(1 << 30, 0);
    }
  }

  @Test
  void aSuccessorGoesOnFromTheStoredResidualAndAsksNothingEarlier() {
    Hub first = new Hub(TWICE);
    first.owner.progress(1 << 30, 0);
    first.answer(5, 49);
    ByteWriter out = new ByteWriter();
    Format.HUB_CHECKPOINT.writeHeader(out);
    out.writeBytes(new byte[0]); // No event was late.
    assertThat(first.owner.save(out, 300)).isEqualTo(50);
    Golden.of(Format.HUB_CHECKPOINT.id()).pin("one-more-tick.bin", out.toByteArray());

    Hub successor = new Hub(TWICE);
    var in = Format.HUB_CHECKPOINT.open(out.toByteArray());
    var _ = in.readBytes();
    successor.owner.resume(in);
    successor.owner.progress(1 << 30, 0);
    assertThat(successor.asked.getFirst().firstEpoch()).isEqualTo(50);
    assertThat(successor.pending.openInstances()).isOne();
    successor.answer(60, 60);
    assertThat(successor.pending.openInstances()).isZero();
    assertThat(successor.listeners).isEmpty();
  }

  @Test
  void rulesOfEveryEpochShareOneObligationAndWaitOnlyForWhatTheyRead() {
    Hub hub =
        new Hub(
            """
        rule soon on epoch expect eventually[0,10] tick at a
        rule quiet on epoch expect not tick at a
        """);
    hub.owner.progress(1 << 30, 0);
    hub.answer(45, 49);
    assertThat(hub.asked).singleElement().extracting(Obligations::size).isEqualTo(1);
    assertThat(hub.owner.waits(99).all().getFirst().instances())
        .isEqualTo(Map.of("soon", 54L, "quiet", 50L));
    assertThat(hub.owner.save(new ByteWriter(), 300)).isEqualTo(46);
  }

  @Test
  void instancesThatWaitForALateNodeAreJudgedAgainOnlyWhenItAnswers() {
    Hub hub = new Hub("rule steady on epoch expect count[0,2](tick at a) == 3");
    hub.owner.progress(1 << 30, 0);
    List<Long> work = new ArrayList<>();
    for (long epoch = 0; epoch < 100; epoch++) {
      var matches = new Matches();
      matches.add(0, 0, epoch, 1);
      var coverage = new Coverage(epoch, List.of(new Coverage.Late(0, -1)));
      hub.listeners.getFirst().answered(new Answers(matches, List.of(), coverage));
      long before = hub.owner.workDone();
      hub.owner.progress(1 << 30, 0);
      work.add(hub.owner.workDone() - before);
    }
    assertThat(work.subList(10, 100)).containsOnly(work.get(10));
    assertThat(hub.pending.openInstances()).isEqualTo(100);

    var further = new Coverage(99, List.of(new Coverage.Late(0, 49)));
    hub.listeners.getFirst().answered(Answers.silence(further));
    hub.owner.progress(1 << 30, 0);
    assertThat(hub.pending.openInstances()).isEqualTo(52);

    hub.listeners.getFirst().answered(Answers.silence(Coverage.of(99)));
    hub.owner.progress(1 << 30, 0);
    assertThat(hub.pending.openInstances()).isEqualTo(2);
  }

  @Test
  void aRuleThatEndsWhileTheLogIsFullStillGivesWhatIsProved() {
    Hub hub = new Hub("rule soon on epoch expect eventually[0,2] tick at a");
    Plans plans = new Plans(hub.pending.rulebook(), new PlanCache(0, 0), (_, _) -> {});
    var rule = new EpochRule(1, 0, plans.version(1), hub.pending, 0);
    rule.declared(0, 99);
    rule.setLogsRoom(LogsRoom.FULL);
    rule.facts.match(0, 0, 45, 1);

    assertThat(rule.decide(1_000, "it was removed")).isEqualTo(100);
    assertThat(rule.failures()).isEqualTo(97);
  }

  /** Whatever is asked anew is answered from its start, an epoch a second. */
  @Test
  void rulesThatTakeTurnsGetThroughAWindowThatTakesLongerToReadThanATurn() {
    Hub hub =
        new Hub(
            """
            event tock()
            rule ticks on epoch expect count[0,80](tick at a) <= 1000
            rule tocks on epoch expect count[0,80](tock at a) <= 1000
            """);
    IdentityHashMap<Peers.Listener, Long> next = new IdentityHashMap<>();

    for (long nowMs = 0; nowMs < 600_000; nowMs += 1_000) {
      hub.owner.progress(/* roomBytes= */ 500, nowMs);
      for (Peers.Listener listener : List.copyOf(hub.listeners)) {
        Obligations batch = requireNonNull(hub.batches.get(listener));
        long epoch = next.getOrDefault(listener, batch.firstEpoch());
        if (epoch < 100) {
          next.put(listener, epoch + 1);
          var matches = new Matches();
          IntStream.range(0, batch.size()).forEach(row -> matches.add(row, 0, epoch, 1));
          listener.answered(new Answers(matches, List.of(), Coverage.of(epoch)));
        }
      }
    }

    assertThat(hub.pending.openInstances()).isEqualTo(2 * 80);
  }

  /** Whatever is asked anew is answered after 1 s, but for a node that takes half as long again. */
  @Test
  void aTurnWaitsForANodeThatIsALittleLate() {
    Hub hub =
        new Hub(
            """
            event tock()
            rule ticks on epoch expect count[0,10](tick at a) <= 1000
            rule tocks on epoch expect count[0,10](tock at a) <= 1000
            """);
    IdentityHashMap<Peers.Listener, Long> askedMs = new IdentityHashMap<>();

    for (long nowMs = 0; nowMs < 10_000; nowMs += 10) {
      hub.owner.progress(/* roomBytes= */ 500, nowMs);
      for (Peers.Listener listener : List.copyOf(hub.listeners)) {
        askedMs.putIfAbsent(listener, nowMs);
        long ageMs = nowMs - requireNonNull(askedMs.get(listener));
        if (ageMs == 1_000) {
          Obligations batch = requireNonNull(hub.batches.get(listener));
          var matches = new Matches();
          for (int row = 0; row < batch.size(); row++) {
            for (long epoch = 90; epoch < 100; epoch++) {
              matches.add(row, 0, epoch, 1);
            }
          }
          var late = List.of(new Coverage.Late(0, -1));
          listener.answered(new Answers(matches, List.of(), new Coverage(99, late)));
        } else if (ageMs == 1_500) {
          listener.answered(Answers.silence(Coverage.of(99)));
        }
      }
    }

    assertThat(hub.pending.openInstances()).isEqualTo(2 * 10);
  }
}
