package obligo.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.planner.Values;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Obligations;
import obligo.protocol.Question;
import org.junit.jupiter.api.Test;

class WaitsTest {
  private static final int MEMBERS = 400;
  private static final int MANY = 100_000;
  private static final int DEADLINE = 1000;

  private final Waits waits = new Waits();

  @Test
  void allInstancesThatWaitForOneMemberAreCounted() {
    count("paid", MANY, new Coverage(DEADLINE, List.of(new Coverage.Late(7, 3))));
    assertThat(waits.all())
        .containsExactly(new Waits.Wait(7, 3, Map.of("paid", (long) MANY), false));
  }

  @Test
  void aFewInstancesAreCountedForAWholeGroup() {
    count("paid", 10, Coverage.of(3));
    assertThat(waits.all())
        .hasSize(MEMBERS)
        .allMatch(wait -> wait.instances().equals(Map.of("paid", 10L)) && !wait.isAtLeast());
  }

  @Test
  void manyInstancesThatWaitForAWholeGroupAreCountedInPartAndSaySo() {
    count("paid", MANY, Coverage.of(3));
    assertThat(waits.all()).hasSize(MEMBERS).allMatch(Waits.Wait::isAtLeast);
    assertThat(counts()).isLessThan(MANY);
  }

  @Test
  void whatALaterBatchWaitsForIsStillNamed() {
    count("paid", MANY, Coverage.of(3));
    count("shipped", 2, Coverage.of(3));
    assertThat(waits.all()).allMatch(wait -> wait.instances().containsKey("shipped"));
  }

  @Test
  void theMemberThatIsFurthestBehindIsCountedInFullAmongManyLateOnes() {
    var late = IntStream.range(0, MEMBERS).mapToObj(node -> new Coverage.Late(node, 500 - node));
    count("paid", MANY, new Coverage(DEADLINE, late.toList()));
    assertThat(waits.all()).hasSize(MEMBERS).allMatch(Waits.Wait::isAtLeast);
    assertThat(waits.all().getLast().instances()).containsEntry("paid", (long) MANY);
    assertThat(counts()).isLessThan(5 * MANY);
  }

  private void count(String rule, int instances, Coverage coverage) {
    var obligations = new Obligations(IntStream.range(0, MEMBERS).toArray());
    int question = obligations.number(new Question(new QueryName(1, 2), Need.ANY));
    obligations.add(question, 3, 4, Values.NONE, 0, DEADLINE);
    var batch = new AskedBatch(obligations, new KeptMatches());
    batch.answered(Answers.silence(coverage));
    for (int i = 0; i < instances; i++) {
      waits.begin(rule, 1);
      waits.addWindow(batch, 0, DEADLINE);
    }
  }

  private long counts() {
    return waits.all().stream()
        .flatMap(wait -> wait.instances().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }
}
