package obligo.node.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import obligo.engine.explain.JournalAnswer;
import obligo.engine.explain.Search;
import obligo.engine.late.FormerRules;
import obligo.formats.Vocabulary;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** A sale is saved in epoch 50, and broke the form that its rule had until epoch 40. */
class InvestigationTest {
  private static final Topology NODES = new Topology(List.of("a"), Map.of());
  private static final String RULE = "event sale(n: int) rule limit ";
  private static final RuleSet FIRST =
      Rules.compile(RULE + "on s: sale at a expect s.n < 20", NODES);
  private static final String MILDER = "on s: sale at a expect s.n < 900";
  private static final String GLOBAL = "on epoch expect not sale(n > 900) at a";
  private static final long SAVED = 50;

  @Test
  void itIsToldByThatFormWhileTheJournalSaysWhenItHappened() {
    assertThat(explain(MILDER, SAVED, saved(20)).outcome()).isEqualTo("broken");
  }

  @Test
  void andAlsoIfNoEventTriggersTheNewForm() {
    Explanation told = explain(GLOBAL, SAVED, saved(20));

    assertThat(told.outcome()).isEqualTo("broken");
    assertThat(told.version()).isEqualTo(1);
    assertThatThrownBy(() -> explain(GLOBAL, SAVED + 1, saved(20)))
        .hasMessageContaining("no event triggers limit");
  }

  @Test
  void otherwiseTheNewFormDoesNotCallItMet() {
    var trimmed = new Search.Result(SAVED + 1, -1, List.of(), false);
    for (var answer : List.of(Optional.<Search.Result>empty(), Optional.of(trimmed), saved(0))) {
      Explanation told = explain(MILDER, SAVED, answer);

      assertThat(told.outcome()).isEqualTo("unknown");
      assertThat(told.notes()).anyMatch(note -> note.contains("earlier form"));
    }
  }

  /** The windows of a late trigger count from an epoch that only its own journal knows. */
  @Test
  void norDoesAStoryWithoutThatJournalContradictTheLog() {
    Explanation told = explain(MILDER, SAVED, Optional.empty(), "any other reason");

    assertThat(told.outcome()).isEqualTo("unknown");
    assertThat(told.notes()).anyMatch(note -> note.contains("may have come late"));
  }

  private static Optional<Search.Result> saved(int delay) {
    var hit = new Search.Hit(SAVED, 0, Map.of("type", "sale", "n", 500L), delay, delay);
    return Optional.of(new Search.Result(0, -1, List.of(hit), false));
  }

  private static Explanation explain(String newForm, long epoch, Optional<Search.Result> answer) {
    return explain(newForm, epoch, answer, FormerRules.REASON);
  }

  private static Explanation explain(
      String newForm, long epoch, Optional<Search.Result> answer, String reason) {
    var change = Amendment.of(FIRST, List.of(new RuleFile("rules.obl", RULE + newForm)), NODES);
    var sources = new OneVerdict(Rulebook.of(FIRST).extend(40, 40, change.bytes()), answer, reason);
    var wanted = new Investigation.Wanted("limit", 0, Optional.of(epoch), 0);
    return new Investigation(sources, wanted).explain();
  }

  private record OneVerdict(Rulebook rulebook, Optional<Search.Result> answer, String reason)
      implements Sources {
    @Override
    public Vocabulary vocabulary() {
      return new Vocabulary(FIRST.schema(), NODES, /* allowUndeclared= */ false);
    }

    @Override
    public EpochOffset offset() {
      return new EpochOffset(0, /* hasPast= */ false);
    }

    @Override
    public Layout layout() {
      return new Layout(List.of(0), 1);
    }

    @Override
    public Optional<Search.Result> event(int node, Inquiry.Event inquiry) {
      return answer;
    }

    @Override
    public Map<Integer, JournalAnswer> matches(
        List<Integer> nodes, IntFunction<Inquiry.Matches> inquiries) {
      return Map.of();
    }

    @Override
    public Optional<LogSearch.Entry> logged(int rule, int node, long epoch, int index) {
      var sale = new Event(0, new long[] {500}, Event.NO_TEXTS);
      return Optional.of(new LogSearch.Entry(Verdict.BROKEN, new Evidence(sale, reason)))
          .filter(_ -> epoch == SAVED);
    }
  }
}
