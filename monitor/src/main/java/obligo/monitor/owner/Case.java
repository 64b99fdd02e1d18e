package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.model.Event;
import obligo.monitor.logic.Glances;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Witness;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Strand;
import obligo.monitor.settler.Watch;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/** The open instances of one triggering event, and the obligations that they share. */
final class Case implements Knowledge, Obligation.Reader {
  static final long NOT_AWAITED = Long.MAX_VALUE;

  private static final Obligation[] LET_GO = {};

  // About what they take of the heap. An obligation includes its slip or its watch.
  private static final int BYTES_A_CASE = 260;
  private static final int BYTES_AN_OBLIGATION = 340;
  private static final int BYTES_A_TEXT = 48;

  /** The cases of one epoch that are in memory, each at the place of its entry in the page. */
  static final class Sheet {
    final Page page;
    final long anchor;
    final Plan plan;
    final Glances glances;
    final @Nullable Case[] cases;
    final List<Case> woken;
    final Map<Obligation, Long> widelyShared;
    int live;

    Sheet(
        Page page,
        Plan plan,
        Glances glances,
        List<Case> woken,
        Map<Obligation, Long> widelyShared) {
      this.widelyShared = widelyShared;
      this.glances = glances;
      this.page = page;
      this.anchor = page.epoch();
      this.plan = plan;
      this.cases = new Case[page.size()];
      this.woken = woken;
    }
  }

  final Sheet sheet;
  final int entry;
  final Event trigger;

  /** By slot, the residuals that are no longer their rule's own term. Most cases have none. */
  private @Nullable Term @Nullable [] rewritten;

  /**
   * For each strand that an open instance reads, one obligation for each node of its place. Those
   * that it has let go of leave empty places at the end.
   */
  final Obligation[][] obligations;

  /** Whether a checkpoint holds it, so that the journal may no longer have its event. */
  boolean checkpointed;

  /** The earliest epoch that it has been woken for; negative while it sleeps. */
  private long newsEpoch = -1;

  /** The slots that wait in a queue of the {@link WorkScheduler}. Most cases never have any. */
  private @Nullable BitSet queued;

  private boolean isAllQueued;

  /** What it was estimated to take when it was opened. */
  private int bytes;

  private int strandsKept;
  private boolean closed;

  Case(Sheet sheet, int entry, Event trigger, @Nullable Term @Nullable [] residuals, int strands) {
    this.sheet = sheet;
    this.entry = entry;
    this.trigger = trigger;
    this.rewritten = residuals;
    this.obligations = new Obligation[strands][];
    this.strandsKept = strands;
  }

  long anchor() {
    return sheet.anchor;
  }

  RulePlan rule(int slot) {
    return sheet.plan.rules().get(ruleNumber(slot));
  }

  int ruleNumber(int slot) {
    return sheet.page.rule(entry, slot);
  }

  int strands() {
    return strandsKept;
  }

  int slots() {
    return sheet.page.slots(entry);
  }

  boolean isOpen(int slot) {
    return sheet.page.isOpen(entry, slot);
  }

  /**
   * Those of these slots, from {@code from} on, whose residuals are still their rules' own terms.
   */
  long asWritten(int from, long slots) {
    for (long left = slots; rewritten != null && left != 0; left &= left - 1) {
      if (rewritten[from + Long.numberOfTrailingZeros(left)] != null) {
        slots ^= Long.lowestOneBit(left);
      }
    }
    return slots;
  }

  /** What is left of an open instance. */
  Term residual(int slot) {
    Term left = rewritten == null ? null : rewritten[slot];
    return left == null ? rule(slot).term() : left;
  }

  /** By slot; null where the instance has its verdict. */
  @Nullable Term[] residuals() {
    @Nullable Term[] residuals = new Term[slots()];
    for (int slot = 0; slot < residuals.length; slot++) {
      residuals[slot] = isOpen(slot) ? residual(slot) : null;
    }
    return residuals;
  }

  @SuppressWarnings("ReferenceEquality") // Progression returns the very term if it can only wait.
  void leave(int slot, Term residual) {
    if (residual != residual(slot)) {
      if (rewritten == null) {
        rewritten = new Term[slots()];
      }
      rewritten[slot] = residual;
    }
  }

  boolean isQueued(int slot) {
    return queued != null && queued.get(slot);
  }

  void setQueued(int slot, boolean isQueued) {
    queued = queued == null ? new BitSet(slots()) : queued;
    queued.set(slot, isQueued);
    isAllQueued = false;
  }

  /** Ends a turn. If all its open instances wait in queues, it need not be woken. */
  void endTurn() {
    isAllQueued =
        queued != null
            && IntStream.range(0, slots()).allMatch(slot -> isQueued(slot) || !isOpen(slot));
  }

  /** Estimates what it takes of the heap, once it has its obligations. */
  int weigh() {
    long total = BYTES_A_CASE + (long) Long.BYTES * (trigger.words().length + slots());
    for (String text : trigger.texts()) {
      total += BYTES_A_TEXT + 2L * text.length();
    }
    for (Obligation[] strand : obligations) {
      total += (long) BYTES_AN_OBLIGATION * strand.length;
    }
    bytes = Math.clamp(total, 0, Integer.MAX_VALUE);
    return bytes;
  }

  int bytes() {
    return bytes;
  }

  /** Whether the rule of every open instance reads this strand. */
  boolean allRead(Strand strand) {
    return IntStream.range(0, slots()).allMatch(slot -> !isOpen(slot) || rule(slot).reads(strand));
  }

  /** The open slots whose rules read this strand. */
  IntStream slotsReading(Strand strand) {
    return IntStream.range(0, closed ? 0 : slots())
        .filter(slot -> isOpen(slot) && rule(slot).reads(strand));
  }

  /** The instance has its verdict. */
  void forget(int slot) {
    if (rewritten != null) {
      rewritten[slot] = null;
    }
  }

  /** The obligation of a strand, if it has only one, and no gap lies in the epochs asked about. */
  @Nullable Obligation soleWitness(int place) {
    Obligation[] strand = obligations[place];
    Obligation only = strand[0];
    return strand.length > 1 || only.gaps().meets(only.anchor() + only.question().first(), FOREVER)
        ? null
        : only;
  }

  @Override
  public Witness[] witnesses(int probe) {
    return along(probe);
  }

  @Override
  public void wake(long epoch) {
    if (isAllQueued) {
      return; // Each will see the news in its turn.
    }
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
   * @param awaited for each strand, the first progress mark that is needed, or {@link #NOT_AWAITED}
   * @param lastChance an epoch whose progress marks it needs too, or {@code FOREVER}
   */
  void await(long[] awaited, long lastChance) {
    int kept = 0;
    int strands = strandsKept;
    for (int place = 0; place < strands; place++) {
      Obligation[] strand = obligations[place];
      boolean needed = awaited[place] != NOT_AWAITED;
      for (Obligation obligation : strand) {
        await(obligation, awaited[place], lastChance);
        needed |= !obligation.isReleased();
      }
      if (needed || mayBeQuoted(strand[0].question().strand())) {
        if (kept != place) {
          obligations[kept] = strand;
        }
        kept++;
      }
    }
    Arrays.fill(obligations, kept, strands, LET_GO);
    strandsKept = kept;
  }

  /** Waits for what one more residual needs, and for all that it did before. */
  void awaitAlso(long[] awaited, long lastChance) {
    for (int place = 0; place < strandsKept; place++) {
      for (Obligation obligation : obligations[place]) {
        if (awaited[place] != NOT_AWAITED && obligation.through() < FOREVER) {
          await(obligation, Math.min(awaited[place], obligation.due()), lastChance);
        }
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
    return closed ? FOREVER : firstRead(residuals(), anchor());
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

  /** An obligation that was declined for its cost, if the rule of every open instance reads it. */
  @Nullable Obligation tooCostly() {
    for (int place = 0; place < strandsKept; place++) {
      for (Obligation obligation : obligations[place]) {
        if (obligation.declined() == Watch.Decline.TOO_COSTLY
            && !obligation.isReleased()
            && allRead(obligation.question().strand())) {
          return obligation;
        }
      }
    }
    return null;
  }

  /**
   * If all that it waits for was late before this epoch, the obligation of the node furthest on.
   * One that was too costly is late wherever its node is.
   */
  @Nullable Obligation overdue(long epoch) {
    Obligation found = null;
    for (int place = 0; place < strandsKept; place++) {
      for (Obligation obligation : obligations[place]) {
        if (obligation.isScheduled()
            || (obligation.declined() != null && !obligation.isReleased())) {
          boolean isTooCostly = obligation.declined() == Watch.Decline.TOO_COSTLY;
          if (obligation.lateAfter() >= epoch
              || (obligation.lateAfter() <= obligation.source().mark() && !isTooCostly)) {
            return null;
          }
          boolean isNearer = found == null || obligation.source().mark() > found.source().mark();
          found = isNearer ? obligation : found;
        }
      }
    }
    return found;
  }

  Obligation[] along(int probe) {
    return obligations[placeOf(probe)];
  }

  /** Where the probe's strand is among the {@link #obligations}. */
  @SuppressWarnings("ReferenceEquality") // A plan has one object for each strand.
  int placeOf(int probe) {
    Strand strand = sheet.plan.strands()[probe];
    for (int place = 0; place < strandsKept; place++) {
      if (obligations[place][0].question().strand() == strand) {
        return place;
      }
    }
    throw new IllegalStateException("no obligation for probe " + probe);
  }

  /** Whether the reason for an open instance's verdict may yet tell what this strand sighted. */
  private boolean mayBeQuoted(Strand strand) {
    // A rule's own term awaits every strand that it reads.
    for (int slot = 0; rewritten != null && slot < rewritten.length; slot++) {
      if (rewritten[slot] != null && rule(slot).reads(strand)) {
        return true;
      }
    }
    return false;
  }

  private void await(Obligation obligation, long awaited, long lastChance) {
    if (obligation.isReleased()) {
      return;
    }
    long through = obligation.through();
    if (awaited == NOT_AWAITED || through == FOREVER) {
      if (!obligation.isShared()) {
        obligation.release();
      }
      return;
    }
    long first = through < lastChance ? Math.min(awaited, lastChance) : awaited;
    long due = Math.clamp(first, through + 1, obligation.last());
    if (obligation.isShared()) {
      due = Math.min(due, obligation.due());
    }
    obligation.prune();
    obligation.source().await(obligation, due);
  }
}
