package obligo.cli.operate;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import obligo.backtest.Backtest;
import obligo.cli.trace.Trace;
import obligo.engine.explain.JournalAnswer;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.Search;
import obligo.engine.settler.InquiredStates;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.EpochOffset;
import obligo.model.Layout;
import obligo.model.VerdictSink;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Inquiry;
import obligo.node.inquiry.Investigation;
import obligo.node.inquiry.LogSearch;
import obligo.node.inquiry.Sources;
import org.jspecify.annotations.Nullable;

/** Explains an instance of a folder's trace, from a backtest that stops at its verdict. */
final class BacktestSources implements Sources {

  private final RuleSet rules;
  private final Vocabulary vocabulary;
  private final EpochOffset offset;
  private final Investigation.Wanted wanted;
  private final Backtest backtest;
  private LogSearch.@Nullable Entry verdict;

  private BacktestSources(
      RuleSet rules,
      Vocabulary vocabulary,
      EpochOffset offset,
      Trace trace,
      Investigation.Wanted wanted)
      throws IOException {

    this.rules = rules;
    this.vocabulary = vocabulary;
    this.offset = offset;
    this.wanted = wanted;
    VerdictSink keepWanted =
        (rule, node, epoch, index, logged, evidence) -> {
          if (isWanted(rule, node, epoch, index)) {
            verdict = new LogSearch.Entry(logged, evidence);
          }
        };
    backtest = new Backtest(rules, offset, trace.ledgers(), keepWanted);
  }

  /** Events of undeclared types are let through, and count towards the indexes of others. */
  static Explanation explain(WorkloadFolder folder, EpochOffset offset, Investigation.Wanted wanted)
      throws IOException {
    RuleSet rules = folder.ruleSet();
    var vocabulary = new Vocabulary(rules.schema(), rules.topology(), /* allowUndeclared= */ true);
    try (var trace = new Trace(folder, vocabulary, offset)) {
      Vocabulary timed =
          vocabulary.withTimetable(obligo.sources.settings.Sources.of(folder).timetable());
      var sources = new BacktestSources(rules, timed, trace.offset(), trace, wanted);
      var investigation = new Investigation(sources, wanted);
      sources.backtest.keepWholeJournals();
      sources.backtest.runUntil(() -> sources.verdict != null);
      return investigation.explain();
    }
  }

  @Override
  public Rulebook rulebook() {
    return Rulebook.of(rules);
  }

  @Override
  public Vocabulary vocabulary() {
    return vocabulary;
  }

  @Override
  public EpochOffset offset() {
    return offset;
  }

  @Override
  public Layout layout() {
    return backtest.layout();
  }

  @Override
  public Optional<Search.Result> event(int node, Inquiry.Event inquiry) {
    return Optional.of(
        Search.at(backtest.wholeJournal(node), inquiry.epoch(), inquiry.index(), vocabulary));
  }

  @Override
  public Map<Integer, JournalAnswer> matches(
      List<Integer> nodes, IntFunction<Inquiry.Matches> inquiries) {
    return nodes.stream().collect(toMap(node -> node, node -> answer(node, inquiries.apply(node))));
  }

  @Override
  public Optional<LogSearch.Entry> logged(int rule, int node, long epoch, int index) {
    return Optional.ofNullable(verdict);
  }

  private JournalAnswer answer(int node, Inquiry.Matches asked) {
    return new JournalQuery(
            rules,
            node,
            asked.lookups(),
            backtest.wholeJournal(node),
            offset,
            InquiredStates.opener(0),
            () -> true)
        .ask(new JournalAnswer.Span(asked.from(), asked.to()));
  }

  private boolean isWanted(int rule, int node, long epoch, int index) {
    return node == wanted.node()
        && index == wanted.index()
        && epoch == wanted.epoch().orElse(epoch)
        && rules.rules().get(rule).name().equals(wanted.rule());
  }
}
