package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.engine.session.SessionMeter;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.protocol.Feed;
import obligo.protocol.Lasting.Share;
import obligo.protocol.Obligations;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/**
 * A keeper searches the past of new stored instances through the hubs, and not member by member.
 */
class SearchOfAGroupsPastTest {
  private static final int MEMBERS = 30;
  private static final int OWNER = MEMBERS;
  private static final int SALE = 0;
  private static final int RECALL = 1;
  private static final int SALES = 40;

  @Test
  void evenIfAllMembersAreClosed() {
    var run = new Run();
    IntStream.range(0, 10).forEach(_ -> run.seal(List.of()));
    IntStream.range(0, MEMBERS)
        .forEach(node -> run.cluster.save(node, Batch.closing(new Position(run.epoch, 0))));
    run.firstOpen = OWNER;
    IntStream.range(0, SALES).forEach(id -> run.seal(List.of(event(SALE, id))));
    IntStream.range(0, 60).forEach(_ -> run.seal(List.of()));
    assertThat(run.verdicts).isEmpty();

    run.seal(List.of(event(RECALL, SALES - 1)));
    run.cluster.save(OWNER, Batch.closing(new Position(run.epoch, 0)));
    run.cluster.runFor(2_000);

    assertThat(run.askedOfMembers).isZero();
    assertThat(run.verdicts).hasSize(SALES).containsOnlyOnce(Verdict.MET);
    assertThat(run.verdicts).doesNotContain(Verdict.BROKEN);
  }

  private static Event event(int type, long id) {
    return new Event(type, new long[] {id}, Event.NO_TEXTS);
  }

  private static final class Run implements Conditions, SessionMeter {
    final List<Verdict> verdicts = new ArrayList<>();
    final VirtualCluster cluster;
    long epoch;
    int firstOpen;

    /** The batches that a keeper has asked of single members, other than for their feeds. */
    int askedOfMembers;

    Run() {
      List<String> names = IntStream.rangeClosed(0, OWNER).mapToObj(node -> "n" + node).toList();
      String rules =
          """
          event sale(id: int) event recall(id: int) event repair(id: int)
          state recalled(id) from recall to repair
          rule r on s: sale at all expect (eventually recall(id == s.id) at here)
            or (always not recalled(id == s.id) at shops)
          """;
      var topology = new Topology(names, Map.of("shops", names.subList(0, MEMBERS)));
      var layout = new Layout(Collections.nCopies(names.size(), 0), 1);
      cluster =
          new VirtualCluster(
              new VirtualCluster.Plan(
                  Rules.compile(rules, topology), layout, Tuning.DEFAULT, 0, false),
              new VirtualTime(),
              this,
              (_, _, _, _, verdict, _) -> verdicts.add(verdict));
      cluster.start();
      cluster.runFor(1_000);
    }

    void seal(List<Event> ofTheOwner) {
      for (int node = firstOpen; node <= OWNER; node++) {
        cluster.save(node, Batch.sealed(epoch, node == OWNER ? ofTheOwner : List.of()));
      }
      epoch++;
      cluster.runFor(100);
    }

    @Override
    public long durableAgeEpochs() {
      return 10;
    }

    private static boolean isKeeper(Address seat) {
      List<Integer> members = IntStream.range(0, MEMBERS).boxed().toList();
      return IntStream.range(0, Share.COPIES)
          .anyMatch(copy -> new Share(members, 0, 1, copy).keeper() == seat.participant());
    }

    @Override
    public SessionMeter listenerOf(Address seat) {
      return isKeeper(seat) ? this : Conditions.super.listenerOf(seat);
    }

    @Override
    public void asked(Obligations batch) {
      askedOfMembers += batch.nodes().length == 1 && !Feed.isFeed(batch) ? 1 : 0;
    }
  }
}
