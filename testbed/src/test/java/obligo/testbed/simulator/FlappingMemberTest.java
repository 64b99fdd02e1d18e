package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Lasting.Share;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** Stored instances at a large group, of which members are cut off and return for a moment. */
class FlappingMemberTest {
  private static final int NODES = 12;
  private static final int SALE = 0;
  private static final int RECALL = 1;
  private static final List<Integer> ALL = IntStream.range(0, NODES).boxed().toList();
  private static final List<Integer> NO_KEEPERS =
      ALL.stream()
          .filter(node -> new Share(ALL, 0, 1, 0).keeper() != node)
          .filter(node -> new Share(ALL, 0, 1, 1).keeper() != node)
          .toList();
  private static final int OWNER = NO_KEEPERS.get(0);
  private static final int STEADY = NO_KEEPERS.get(1);
  private static final int FLAPPING = NO_KEEPERS.get(2);
  private static final int OTHER = NO_KEEPERS.get(3);

  @Test
  @KnownBug(value = "flapping member", fails = "Expected size: 10")
  void itHoldsUpNoInstanceThatAnotherMemberDecides() {
    for (int momentMs = 1; momentMs <= 60; momentMs += 6) {
      var run = new Group("eventually recall(id == s.id) at all");
      run.seal(OWNER, SALE, 0, 10);
      run.cutOffSoon(FLAPPING);
      run.idle(60);
      run.letBack(FLAPPING, momentMs);
      run.idle(30);
      run.seal(STEADY, RECALL, 0, 10);
      run.idle(5);

      assertThat(run.verdicts).as("after %d ms", momentMs).hasSize(10).containsOnly(Verdict.MET);
    }
  }

  /** The first sales have had the other member's recalls before it goes. */
  @Test
  void eachMatchCountsOnceThoughItsInstanceIsAskedAgain() {
    for (int momentMs = 1; momentMs <= 60; momentMs += 6) {
      var run = new Group("count[0,2000](recall(id == s.id) at all) <= 60");
      run.seal(OWNER, SALE, 0, 5);
      run.cutOffSoon(FLAPPING);
      run.idle(60);
      IntStream.range(0, 30).forEach(_ -> run.seal(OTHER, RECALL, 0, 10));
      run.idle(10);
      run.seal(OWNER, SALE, 10, 15);
      run.cutOffSoon(OTHER);
      IntStream.range(0, 30).forEach(_ -> run.seal(FLAPPING, RECALL, 0, 15));
      run.idle(30);
      for (int member : List.of(OTHER, FLAPPING, OTHER, FLAPPING)) {
        run.letBack(member, momentMs);
        run.idle(40);
      }
      run.cutOff.clear();
      run.idle(150);
      assertThat(run.verdicts).as("after %d ms", momentMs).isEmpty();

      run.seal(STEADY, RECALL, 0, 15);
      run.idle(5);
      assertThat(run.verdicts).as("after %d ms", momentMs).hasSize(5).containsOnly(Verdict.BROKEN);
    }
  }

  private static final class Group implements Conditions {
    final List<Verdict> verdicts = new ArrayList<>();
    final Set<Integer> cutOff = new HashSet<>();
    private final VirtualCluster cluster;

    /** What has been sent over a cut link, and arrives once that is mended. */
    private final List<Held> held = new ArrayList<>();

    private record Held(int from, int to, LongConsumer arriveAfterMs) {}

    private long epoch;

    Group(String formula) {
      var topology = new Topology(ALL.stream().map(node -> "n" + node).toList(), Map.of());
      String rules = "event sale(id: int) event recall(id: int) rule r on s: sale at all expect ";
      var layout = new Layout(Collections.nCopies(NODES, 0), 1);
      cluster =
          new VirtualCluster(
              new VirtualCluster.Plan(
                  Rules.compile(rules + formula, topology), layout, Tuning.DEFAULT, 0, false),
              new VirtualTime(),
              this,
              (_, _, _, _, verdict, _) -> verdicts.add(verdict));
      cluster.start();
      cluster.runFor(1_000);
      seal(OWNER, SALE, 100, 101); // This stays open, and has the keepers follow all members.
      idle(40);
    }

    /** The keepers have then had some of the last sales' epochs from it, but not yet the sales. */
    void cutOffSoon(int member) {
      idle(4);
      cutOff.add(member);
    }

    /** Ends an epoch everywhere. One node has an event for each of some ids. */
    void seal(int busy, int type, long firstId, long endId) {
      List<Event> events =
          LongStream.range(firstId, endId)
              .mapToObj(id -> new Event(type, new long[] {id}, Event.NO_TEXTS))
              .toList();
      ALL.forEach(
          node -> cluster.save(node, Batch.sealed(epoch, node == busy ? events : List.of())));
      epoch++;
      cluster.runFor(100);
    }

    void idle(int epochs) {
      IntStream.range(0, epochs).forEach(_ -> seal(OWNER, SALE, 0, 0));
    }

    void letBack(int member, int momentMs) {
      cutOff.remove(member);
      List<Held> waiting = List.copyOf(held);
      held.clear();
      waiting.forEach(this::carry);
      cluster.runFor(momentMs);
      cutOff.add(member);
    }

    @Override
    public long durableAgeEpochs() {
      return 10;
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      carry(new Held(from.participant(), to.participant(), arriveAfterMs));
    }

    private void carry(Held packet) {
      if (cutOff.contains(packet.from) || cutOff.contains(packet.to)) {
        held.add(packet);
      } else {
        packet.arriveAfterMs.accept(5);
      }
    }
  }
}
