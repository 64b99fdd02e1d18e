package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What it costs an owner with many open instances when all members of their group close. */
class ClosingGroupTest {
  private static final int SALE = 0;
  private static final int RECALL = 1;
  private static final int INSTANCES = 2_000;
  private static final int RECALLED = 100;
  private static final long STORED = 10;
  private static final long IN_THE_HEAP = 300;

  static Stream<Arguments> cases() {
    return LongStream.of(STORED, IN_THE_HEAP)
        .boxed()
        .flatMap(
            age ->
                Stream.of(
                    Arguments.of("eventually[0,900] recall(id == s.id) at all", Verdict.MET, age),
                    Arguments.of(
                        "always[0,900] nodes(recall(id == s.id) at all) <= 1", Verdict.BROKEN, age),
                    Arguments.of(
                        "always not recall(id == s.id, after s) at all", Verdict.BROKEN, age)));
  }

  @ParameterizedTest(name = "{0}, stored at {2}")
  @MethodSource("cases")
  void tenTimesTheMembersCostTheOwnerLittleMore(String formula, Verdict ofRecalled, long age) {
    assertThat(workOfTheCloses(200, formula, ofRecalled, age, INSTANCES))
        .isLessThan(3 * workOfTheCloses(20, formula, ofRecalled, age, INSTANCES) / 2);
  }

  @Test
  @KnownBug(value = "states of a group", fails = "the work of the closes")
  void norDoTheyIfItsStoredInstancesReadAState() {
    String formula = "always[0,900] not recalled(id == s.id) at all";
    assertThat(workOfTheCloses(100, formula, Verdict.BROKEN, STORED, 2 * RECALLED))
        .as("the work of the closes")
        .isLessThan(3 * workOfTheCloses(10, formula, Verdict.BROKEN, STORED, 2 * RECALLED) / 2);
  }

  /** The members close one after another, within a second. Two of the last recall some sales. */
  private static long workOfTheCloses(
      int members, String formula, Verdict ofRecalled, long age, int instances) {
    var topology =
        new Topology(IntStream.range(0, members).mapToObj(node -> "n" + node).toList(), Map.of());
    String rules =
        """
        event sale(id: int) event recall(id: int) event repair(id: int)
        state recalled(id) from recall to repair
        rule r on s: sale at all expect
        """;
    Map<Verdict, Integer> verdicts = new EnumMap<>(Verdict.class);
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                Rules.compile(rules + formula, topology),
                new Layout(Collections.nCopies(members, 0), 1),
                Tuning.DEFAULT,
                0,
                false),
            new VirtualTime(),
            new Conditions() {
              @Override
              public long durableAgeEpochs() {
                return age;
              }
            },
            (_, _, _, _, verdict, _) -> verdicts.merge(verdict, 1, Integer::sum));
    cluster.start();
    cluster.runFor(1_000);
    int firstClose = 50;
    long before = 0;
    for (int epoch = 0; epoch < firstClose + 10; epoch++) {
      before = epoch == firstClose ? workOfTheOwner(cluster) : before;
      for (int node = 0; node < members; node++) {
        int close = firstClose + 10 * node / members;
        if (epoch == close) {
          cluster.save(node, Batch.closing(new Position(epoch, 0)));
          cluster.runFor(1_000 / members);
        } else if (epoch < close) {
          boolean recalls = node >= members - 2 && epoch == close - 1;
          boolean sells = node == 0 && epoch == 0;
          cluster.save(
              node,
              Batch.sealed(
                  epoch, sells ? events(SALE, instances) : events(RECALL, recalls ? RECALLED : 0)));
        }
      }
      cluster.runFor(epoch < firstClose ? 100 : 0);
    }
    cluster.runFor(2_000);

    assertThat(verdicts)
        .isEqualTo(Map.of(ofRecalled, RECALLED, Verdict.UNDECIDED, instances - RECALLED));
    return workOfTheOwner(cluster) - before;
  }

  private static long workOfTheOwner(VirtualCluster cluster) {
    return cluster.leader(0).orElseThrow().monitor().workDone();
  }

  private static List<Event> events(int type, int count) {
    return LongStream.range(0, count)
        .mapToObj(id -> new Event(type, new long[] {id}, Event.NO_TEXTS))
        .toList();
  }
}
