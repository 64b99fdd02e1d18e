package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/**
 * What a busy node reads again for owners of stored instances that are behind by different times.
 */
class LaggingOwnersTest {
  private static final int MEMBERS = 10;
  private static final int OWNERS = 16;
  private static final int BUSY = 3;
  private static final int SALE = 0;
  private static final int RECALL = 1;
  private static final int EVENTS_AN_EPOCH = 3_000;
  private static final int EPOCHS_APART = 10;

  @Test
  void thoseThatAskItCostFewReadingsOfItsJournal() {
    assertThat(workForTheReturnOf(OWNERS, "n3")).isLessThan(3 * workForTheReturnOf(1, "n3"));
  }

  @Test
  void soDoThoseThatAskItsGroup() {
    assertThat(workForTheReturnOf(OWNERS, "shops")).isLessThan(3 * workForTheReturnOf(1, "shops"));
  }

  /** Owners stop one after another, and return together. The first has been away equally long. */
  private static long workForTheReturnOf(int away, String place) {
    var run = new Run(place);
    run.seal(node -> node >= MEMBERS ? events(SALE, node, 1) : List.of());
    IntStream.range(0, 40).forEach(_ -> run.seal(_ -> List.of()));
    for (int owner = 0; owner < OWNERS + 6; owner++) {
      if (owner < away) {
        run.cluster.leader(MEMBERS + owner).orElseThrow().stop();
      }
      for (int epoch = 0; epoch < EPOCHS_APART; epoch++) {
        long first = 1_000 + run.epoch * EVENTS_AN_EPOCH;
        List<Event> recalls = new ArrayList<>(events(RECALL, first, EVENTS_AN_EPOCH));
        recalls.addAll(events(RECALL, MEMBERS + owner, epoch == EPOCHS_APART / 2 ? 1 : 0));
        run.seal(node -> node == BUSY ? recalls : List.of());
      }
    }
    long before = run.workOf(BUSY);
    IntStream.range(0, away).forEach(owner -> run.cluster.lead(new Address(MEMBERS + owner, 0), 1));
    IntStream.range(0, 60).forEach(_ -> run.seal(_ -> List.of()));

    assertThat(run.verdicts).hasSize(OWNERS).containsOnly(Verdict.MET);
    return run.workOf(BUSY) - before;
  }

  private static List<Event> events(int type, long firstId, int count) {
    return LongStream.range(firstId, firstId + count)
        .mapToObj(id -> new Event(type, new long[] {id}, Event.NO_TEXTS))
        .toList();
  }

  private static final class Run implements Conditions {
    final List<Verdict> verdicts = new ArrayList<>();
    final VirtualCluster cluster;
    long epoch;

    Run(String place) {
      List<String> names = IntStream.range(0, MEMBERS + OWNERS).mapToObj(n -> "n" + n).toList();
      var topology = new Topology(names, Map.of("shops", names.subList(0, MEMBERS)));
      String rules =
          "event sale(id: int) event recall(id: int) "
              + "rule r on s: sale at all expect eventually recall(id == s.id) at ";
      var layout = new Layout(Collections.nCopies(names.size(), 0), 1);
      cluster =
          new VirtualCluster(
              new VirtualCluster.Plan(
                  Rules.compile(rules + place, topology), layout, Tuning.DEFAULT, 0, false),
              new VirtualTime(),
              this,
              (_, _, _, _, verdict, _) -> verdicts.add(verdict));
      cluster.start();
      cluster.runFor(1_000);
    }

    void seal(IntFunction<List<Event>> eventsOf) {
      for (int node = 0; node < MEMBERS + OWNERS; node++) {
        cluster.save(node, Batch.sealed(epoch, eventsOf.apply(node)));
      }
      epoch++;
      cluster.runFor(100);
    }

    long workOf(int node) {
      return cluster.leader(node).orElseThrow().monitor().workDone();
    }

    @Override
    public long durableAgeEpochs() {
      return 10;
    }
  }
}
