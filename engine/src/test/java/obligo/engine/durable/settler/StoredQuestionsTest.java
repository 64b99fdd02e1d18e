package obligo.engine.durable.settler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.engine.durable.rows.Progress;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.planner.Need;
import obligo.planner.QueryName;
import obligo.state.MemoryStateStore;
import obligo.state.Tables;
import org.junit.jupiter.api.Test;

class StoredQuestionsTest {
  @Test
  void theAccountsOfAnEarlierReleasesStoreAreRenewedOnceThoughNoQuestionIsNewlyUnknown() {
    var tables = new Tables(new MemoryStateStore().open(Runnable::run));
    Progress.QUESTION.put(
        tables,
        0,
        out -> {
          new QueryName(1, 2).write(out);
          out.writeText(Need.ANY.name());
        });
    Progress.RETIRED.put(tables, 0, _ -> {});
    var book = Rulebook.of(Rules.compile("event tick()", new Topology(List.of("a"), Map.of())));
    var plans = new Plans(book, new PlanCache(0, 0), (_, _) -> {});

    assertThat(new StoredQuestions(tables, plans).retireTheUnknown()).isTrue();
    assertThat(new StoredQuestions(tables, plans).retireTheUnknown()).isFalse();
  }
}
