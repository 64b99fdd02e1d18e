package obligo.monitor.explain;

import java.util.Arrays;
import java.util.List;
import obligo.engine.explain.ExplainedInstance;
import obligo.engine.explain.JournalAnswer;
import obligo.engine.explain.JournalAnswer.Match;
import obligo.engine.explain.Lookup;
import obligo.engine.explain.Proof;
import obligo.engine.explain.Question;
import obligo.engine.explain.RecordedAnswer;
import obligo.language.Trigger;
import obligo.model.Epochs;
import obligo.model.Verdict;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.MatchSeries;
import obligo.monitor.logic.NodeAnswer;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.UnknownPast;
import obligo.monitor.plan.AtomQuery;
import org.jspecify.annotations.Nullable;

/** Progresses an instance as this core's owners do. */
record OldProof(SingleRulePlan rule, ExplainedInstance subject) implements Proof {
  @Override
  public List<Question> questions() {
    return rule.queries().stream().map(this::questionOf).toList();
  }

  /** The queries of a global rule stand for all its instances, so their needs say nothing. */
  private Question questionOf(AtomQuery query) {
    boolean isGlobal = !(rule.rule().trigger() instanceof Trigger.OnEvent);
    var lookup =
        new Lookup(
            query.id(),
            query.name(),
            query.atom().tests().stream().map(it -> Lookup.spelt(it.simple(), subject)).toList(),
            isGlobal ? subject.first() : Math.max(0, subject.epoch() + query.use().first()),
            isGlobal ? subject.last() : Epochs.plus(subject.epoch(), query.use().last()));
    return new Question(
        lookup,
        rule.printer.asked(query, subject.trigger()),
        query.index().ofState(),
        subject.nodesOf(query.atom().place()),
        0);
  }

  @Override
  public boolean readsUnknownPast() {
    return !past().isEmpty();
  }

  private UnknownPast past() {
    return rule.plan
        .unknownPast(subject.offset().pastEpochs())
        .asSeenBy(rule.compiled.reach(), subject.epoch());
  }

  @Override
  public Progress begin(List<List<RecordedAnswer>> answers) {
    Heard[][] byQuery =
        answers.stream()
            .map(all -> all.stream().map(Heard::new).toArray(Heard[]::new))
            .toArray(Heard[][]::new);
    List<Heard> all = Arrays.stream(byQuery).flatMap(Arrays::stream).toList();
    var progression = new Progression();
    CoreFormula[] residual = {rule.compiled.formula()};
    return epoch -> {
      all.forEach(each -> each.advanceTo(epoch));
      progression.begin(query -> byQuery[query], subject.epoch());
      CoreFormula left = progression.progress(residual[0], past());
      residual[0] = left;
      long due = Epochs.FOREVER;
      for (int i = 0; i < progression.awaited().size(); i++) {
        due = Math.min(due, progression.awaited().epoch(i));
      }
      return new Left(verdictOf(left), () -> rule.printer.of(left), due, all.size());
    };
  }

  private static @Nullable Verdict verdictOf(CoreFormula left) {
    return switch (left) {
      case CoreFormula.Truth.TRUE -> Verdict.MET;
      case CoreFormula.Truth.FALSE -> Verdict.BROKEN;
      case CoreFormula.Truth.UNKNOWN -> Verdict.UNDECIDED;
      default -> null;
    };
  }

  private static final class Heard implements NodeAnswer {
    private final RecordedAnswer answer;
    private final EpochSet gaps;
    private final MatchSeries series = new MatchSeries();
    private int taken;
    private long through;

    Heard(RecordedAnswer answer) {
      this.answer = answer;
      EpochSet all = EpochSet.of(0, 0);
      for (JournalAnswer.Span gap : answer.gaps()) {
        all = all.union(EpochSet.of(gap.from(), Epochs.plus(gap.to(), 1)));
      }
      gaps = all;
    }

    void advanceTo(long epoch) {
      through = answer.through(epoch);
      for (List<Match> known = answer.matchesBy(epoch); taken < known.size(); taken++) {
        Match each = known.get(taken);
        if (answer.question().ofState()) {
          series.setState(each.epoch(), each.query(), each.amount());
        } else {
          series.addEvents(each.epoch(), each.query(), each.amount());
        }
      }
    }

    @Override
    public long through() {
      return through;
    }

    @Override
    public EpochSet gaps() {
      return gaps;
    }

    @Override
    public MatchSeries series() {
      return series;
    }
  }
}
