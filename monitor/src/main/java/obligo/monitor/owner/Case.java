package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Witness;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Strand;
import obligo.verdicts.Page;
import org.jspecify.annotations.Nullable;

/** The open instances of one triggering event, and the obligations that they share. */
final class Case implements Knowledge, Obligation.Reader {
  private static final long NOT_AWAITED = Long.MAX_VALUE;

  /** The cases of one epoch that are in memory, each at the place of its entry in the page. */
  static final class Sheet {
    final Page page;
    final Plan plan;
    final @Nullable Case[] cases;
    final List<Case> woken;
    int live;

    Sheet(Page page, Plan plan, List<Case> woken) {
      this.page = page;
      this.plan = plan;
      this.cases = new Case[page.size()];
      this.woken = woken;
    }
  }

  final Sheet sheet;
  final int entry;
  final Event trigger;

  /** By slot; null once the instance has its verdict. */
  final @Nullable Term[] residuals;

  /** For each strand that an open instance reads, one obligation for each node of its place. */
  Obligation[][] obligations;

  /** Whether a checkpoint holds it, so that the journal may no longer have its event. */
  boolean checkpointed;

  /** The earliest epoch that it has been woken for; negative while it sleeps. */
  private long newsEpoch = -1;

  private boolean closed;

  Case(Sheet sheet, int entry, Event trigger, @Nullable Term[] residuals, int strands) {
    this.sheet = sheet;
    this.entry = entry;
    this.trigger = trigger;
    this.residuals = residuals;
    this.obligations = new Obligation[strands][];
  }

  long anchor() {
    return sheet.page.epoch();
  }

  RulePlan rule(int slot) {
    return sheet.plan.rules().get(sheet.page.rules(entry)[slot]);
  }

  /** Mostly it is the term that was there, and storing that would only give the collector work. */
  @SuppressWarnings("ReferenceEquality")
  void leave(int slot, Term residual) {
    if (residuals[slot] != residual) {
      residuals[slot] = residual;
    }
  }

  @Override
  public Witness[] witnesses(int probe) {
    return along(probe);
  }

  @Override
  public void wake(long epoch) {
    long news = Math.max(epoch, anchor());
    if (newsEpoch < 0 && !closed) {
      sheet.woken.add(this);
    }
    newsEpoch = newsEpoch < 0 ? news : Math.min(newsEpoch, news);
  }

  /** Puts it back to sleep, and says what it was woken for. */
  long takeNews() {
    long news = newsEpoch;
    newsEpoch = -1;
    return news;
  }

  boolean isClosed() {
    return closed;
  }

  /** How far all that its residuals wait for has been answered. */
  long answeredThrough(Progression progression) {
    long through = FOREVER;
    for (int i = 0; i < progression.awaited(); i++) {
      through = Math.min(through, Progression.through(along(progression.awaitedProbe(i))));
    }
    return through;
  }

  /**
   * Waits for what its residuals need, and lets go of the obligations that they no longer read.
   *
   * @param lastChance an epoch whose progress marks it needs too, or {@code FOREVER}
   */
  void await(Progression progression, long lastChance) {
    for (Obligation[] strand : obligations) {
      for (Obligation obligation : strand) {
        obligation.awaited = NOT_AWAITED;
      }
    }
    for (int i = 0; i < progression.awaited(); i++) {
      for (Obligation obligation : along(progression.awaitedProbe(i))) {
        obligation.awaited = Math.min(obligation.awaited, progression.awaitedEpoch(i));
        if (lastChance != FOREVER && obligation.through() < lastChance) {
          obligation.awaited = Math.min(obligation.awaited, lastChance);
        }
      }
    }
    for (int i = obligations.length - 1; i >= 0; i--) {
      boolean needed = false;
      for (Obligation obligation : obligations[i]) {
        await(obligation);
        needed |= obligation.awaited != NOT_AWAITED || !obligation.isReleased();
      }
      if (!needed && !mayBeQuoted(obligations[i][0].question().strand())) {
        obligations[i] = obligations[obligations.length - 1];
        obligations = Arrays.copyOf(obligations, obligations.length - 1);
      }
    }
  }

  /** Whether more than one node could decide this instance. In a chain, each needs the others. */
  boolean hasRivalWitnesses(int slot) {
    RulePlan rule = rule(slot);
    if (rule.term() instanceof Term.Until) {
      return false;
    }
    Source first = along(rule.probes()[0])[0].source();
    for (int probe : rule.probes()) {
      Obligation[] witnesses = along(probe);
      if (witnesses.length > 1 || !witnesses[0].source().equals(first)) {
        return true;
      }
    }
    return false;
  }

  /** Leaves memory, whether or not its instances are all decided. */
  void close() {
    closed = true;
    for (Obligation[] strand : obligations) {
      for (Obligation obligation : strand) {
        if (!obligation.isReleased()) {
          obligation.release();
        }
      }
    }
  }

  @Override
  public long firstRead() {
    return closed ? FOREVER : firstRead(residuals, anchor());
  }

  static long firstRead(@Nullable Term[] residuals, long anchor) {
    long first = FOREVER;
    for (Term residual : residuals) {
      if (residual != null) {
        first = Math.min(first, anchor + Reach.of(residual).first());
      }
    }
    return Math.max(0, first);
  }

  /**
   * If all that it waits for was late before this epoch, the obligation of the node furthest on.
   */
  @Nullable Obligation overdue(long epoch) {
    Obligation found = null;
    for (Obligation[] strand : obligations) {
      for (Obligation obligation : strand) {
        if (obligation.isScheduled()) {
          if (obligation.lateAfter() >= epoch
              || obligation.lateAfter() <= obligation.source().mark()) {
            return null;
          }
          boolean isNearer = found == null || obligation.source().mark() > found.source().mark();
          found = isNearer ? obligation : found;
        }
      }
    }
    return found;
  }

  @SuppressWarnings("ReferenceEquality") // A plan has one object for each strand.
  Obligation[] along(int probe) {
    Strand strand = sheet.plan.strands()[probe];
    for (Obligation[] each : obligations) {
      if (each[0].question().strand() == strand) {
        return each;
      }
    }
    throw new IllegalStateException("no obligation for probe " + probe);
  }

  /** Whether the reason for an open instance's verdict may yet tell what this strand sighted. */
  private boolean mayBeQuoted(Strand strand) {
    for (int slot = 0; slot < residuals.length; slot++) {
      if (residuals[slot] != null && rule(slot).reads(strand)) {
        return true;
      }
    }
    return false;
  }

  private void await(Obligation obligation) {
    if (obligation.isReleased()) {
      return;
    }
    long through = obligation.through();
    if (obligation.awaited == NOT_AWAITED || through == FOREVER) {
      if (!obligation.isShared()) {
        obligation.release();
      }
      return;
    }
    long due = Math.clamp(obligation.awaited, through + 1, obligation.last());
    if (obligation.isShared()) {
      due = Math.min(due, obligation.due());
    }
    obligation.prune();
    obligation.source().await(obligation, due);
  }
}
