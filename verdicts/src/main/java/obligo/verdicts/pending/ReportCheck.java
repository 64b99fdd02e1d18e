package obligo.verdicts.pending;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import obligo.model.BadInput;
import obligo.verdicts.triggers.Triggers;

/**
 * Holds a report against the pending set that it would change: see {@link PendingInstances#check}.
 */
final class ReportCheck {
  private final PendingInstances pending;
  private final long next;
  private final int restFrom;
  private final int started;

  ReportCheck(PendingInstances pending) {
    this.pending = pending;
    next = pending.next();
    restFrom = pending.restFrom();
    started = pending.started();
  }

  void check(Report report) {
    boolean reopens =
        report.next() == next
            && report.restFrom() > 0
            && (restFrom == 0 || report.restFrom() < restFrom);
    require(report.next() >= next && report.started() >= started && !reopens, "goes back in time");
    require(mayHaveSelection(report), "postpones or resumes what it cannot");
    Map<Long, EpochInstances> fresh = new HashMap<>();
    for (Report.Declaration declaration : report.declared()) {
      long key = declaration.epochInstances().key();
      boolean isNew =
          key < 0 ? -key > started && -key <= report.started() : hasNewEvents(declaration, report);
      isNew &= hasSelectedRules(declaration, report.selection());
      require(
          isNew && fresh.put(key, declaration.epochInstances()) == null, "declares an epoch again");
    }
    long last = Long.MIN_VALUE;
    for (Decisions decisions : report.decided()) {
      long key = decisions.epochInstances.key();
      boolean known =
          decisions.epochInstances.equals(fresh.getOrDefault(key, pending.epochInstances(key)));
      require(key > last && known && decisions.areSound(), "decides what is not open");
      last = key;
    }
    checkFormerRules(report);
  }

  private void checkFormerRules(Report report) {
    FormerRuleVerdict last = null;
    for (FormerRuleVerdict each : report.ofFormerRules()) {
      require(
          !pending.isHub()
              && !each.isDeclaredBy(next, restFrom)
              && each.isDeclaredBy(report.next(), report.restFrom())
              && (last == null || FormerRuleVerdict.ORDER.compare(last, each) < 0),
          "decides a former rule for an event that it does not declare, or twice");
      last = each;
    }
  }

  private boolean mayHaveSelection(Report report) {
    boolean advances = report.next() != next || report.restFrom() != restFrom;
    return switch (report.selection()) {
      case Selection.All all -> !advances || pending.fitsNextEpoch(all);
      case Selection.Postponed some -> pending.fitsNextEpoch(some);
      case Selection.Resumed resumed ->
          !advances
              && pending.mayResume()
              && pending.postponed().mayFollow(resumed)
              && resumed.next() <= pending.firstIncomplete();
    };
  }

  private boolean hasSelectedRules(Report.Declaration declaration, Selection selection) {
    Entries all = declaration.epochInstances().entries();
    Triggers triggers = pending.triggersAt(declaration.epochInstances().epoch());
    return selection instanceof Selection.All
        || Arrays.stream(all.rules(), all.firstRule()[declaration.firstEntry()], all.rules().length)
            .allMatch(rule -> selection.includes(triggers, rule));
  }

  /** Whether its events lie between what was declared before the report and what is after it. */
  private boolean hasNewEvents(Report.Declaration declaration, Report report) {
    EpochInstances all = declaration.epochInstances();
    long epoch = all.key();
    if (report.selection() instanceof Selection.Resumed resumed) {
      return epoch == resumed.epoch()
          && all.index(declaration.firstEntry()) >= pending.postponed().restFrom()
          && (resumed.restFrom() == 0 || all.index(all.size() - 1) < resumed.restFrom());
    }
    return epoch >= pending.firstIncomplete()
        && epoch < report.next()
        && (epoch >= next || all.index(declaration.firstEntry()) >= restFrom)
        && (epoch < report.next() - 1
            || report.restFrom() == 0
            || all.index(all.size() - 1) < report.restFrom());
  }

  private static void require(boolean holds, String fault) {
    if (!holds) {
      throw new BadInput("A record " + fault);
    }
  }
}
