package obligo.verdicts.pending;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an owner has done to its pending set since its last record. */
public final class UnreportedChanges {
  /** A report takes no more epochs once it has this many entries and failures. */
  private static final int REPORT_WEIGHT = 1 << 16;

  private final List<Report.Declaration> declared = new ArrayList<>();
  private final List<Decisions> decided = new ArrayList<>();
  private final Deque<FormerRuleVerdict> ofFormerRules = new ArrayDeque<>();
  private byte @Nullable [] checkpoint;
  private boolean advanced;
  private Selection selection = new Selection.All();

  public boolean isEmpty() {
    return !advanced && decided.isEmpty() && checkpoint == null;
  }

  /** Whether epochs with this selection may join them in one record. */
  public boolean mayAdd(Selection next) {
    return !advanced || next.equals(selection);
  }

  void advanced(Selection with) {
    selection = with;
    advanced = true;
  }

  void declared(Report.Declaration declaration) {
    declared.add(declaration);
  }

  boolean declares(EpochInstances epochInstances) {
    return declared.stream().anyMatch(each -> each.epochInstances().equals(epochInstances));
  }

  public boolean hasDecisions() {
    return !decided.isEmpty() || !ofFormerRules.isEmpty();
  }

  void add(FormerRuleVerdict verdict) {
    ofFormerRules.add(verdict);
  }

  public void checkpoint(byte[] blob) {
    checkpoint = blob;
  }

  Decisions about(EpochInstances epochInstances) {
    Decisions decisions = epochInstances.unreported;
    if (decisions == null) {
      decisions = new Decisions(epochInstances);
      epochInstances.unreported = decisions;
      decided.add(decisions);
    }
    return decisions;
  }

  /**
   * See {@link PendingInstances#cut}. An epoch's decisions are in the report that declares it,
   * since a successor would not make again those that were made as it was declared.
   */
  List<Report> cut(long next, int restFrom, int started) {
    declared.sort(Comparator.comparingLong(declaration -> declaration.epochInstances().key()));
    decided.sort(Comparator.comparingLong(decisions -> decisions.epochInstances.key()));
    var cutter = new Cutter(started, selection, ofFormerRules);
    for (Report.Declaration declaration : declared) {
      cutter.makeRoom(
          declaration.epochInstances().size(), Math.max(0, declaration.epochInstances().key()), 0);
      cutter.declared.add(declaration);
      cutter.addDecisionsOf(declaration.epochInstances());
    }
    for (Decisions decisions : decided) {
      if (decisions.epochInstances.unreported != null) {
        cutter.makeRoom(0, next, restFrom);
        cutter.addDecisionsOf(decisions.epochInstances);
      }
    }
    cutter.finish(next, restFrom, checkpoint);
    declared.clear();
    decided.clear();
    checkpoint = null;
    advanced = false;
    selection = new Selection.All();
    return cutter.reports;
  }

  private static final class Cutter {
    final List<Report> reports = new ArrayList<>();
    final List<Report.Declaration> declared = new ArrayList<>();
    private final List<Decisions> decided = new ArrayList<>();
    private final Deque<FormerRuleVerdict> ofFormerRules;
    private final int started;
    private Selection selection;
    private int weight;

    Cutter(int started, Selection selection, Deque<FormerRuleVerdict> ofFormerRules) {
      this.ofFormerRules = ofFormerRules;
      this.selection = selection;
      this.started = started;
    }

    void makeRoom(int more, long next, int restFrom) {
      if (weight >= REPORT_WEIGHT) {
        finish(next, restFrom, null);
      }
      weight += more;
    }

    void addDecisionsOf(EpochInstances epochInstances) {
      Decisions decisions = epochInstances.unreported;
      if (decisions != null) {
        epochInstances.unreported = null;
        decisions.failures.sort(Comparator.comparingInt(Decisions.Failure::instance));
        weight += decisions.touched.cardinality() + decisions.failures.size();
        decided.add(decisions);
      }
    }

    void finish(long next, int restFrom, byte @Nullable [] checkpoint) {
      decided.sort(Comparator.comparingLong(decisions -> decisions.epochInstances.key()));
      List<FormerRuleVerdict> former = new ArrayList<>();
      while (!ofFormerRules.isEmpty() && ofFormerRules.getFirst().isDeclaredBy(next, restFrom)) {
        former.add(ofFormerRules.removeFirst());
      }
      reports.add(
          new Report(
              next,
              restFrom,
              started,
              selection,
              List.copyOf(declared),
              List.copyOf(decided),
              former,
              checkpoint));
      declared.clear();
      decided.clear();
      weight = 0;
      if (selection instanceof Selection.Resumed) {
        selection = new Selection.All(); // Or the next report would resume the same epoch again.
      }
    }
  }
}
