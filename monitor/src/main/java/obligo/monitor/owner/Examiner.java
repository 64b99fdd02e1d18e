package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.monitor.logic.Forms;
import obligo.monitor.logic.Glances;
import obligo.monitor.logic.Progression;
import obligo.monitor.logic.Reach;
import obligo.monitor.logic.Term;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/** Gives a woken case its turn: decides what can be decided, and has it await the rest. */
final class Examiner {
  /** How long an answer may be on its way. */
  private static final int ANSWER_EPOCHS = 3;

  /** A glance reads all the sightings of a strand, and nobody is charged for it. */
  private static final int MOST_SIGHTINGS_A_GLANCE = 64;

  /** For a verdict with its evidence. */
  private static final int WORK_A_VERDICT = 400;

  private final Plans plans;
  private final WorkScheduler scheduler;
  private boolean anyAbandoned;
  private final Docket docket;
  private final Progression progression;
  private @Nullable Glances glances;
  private int glancesVersion;
  private long earliestNews = Long.MAX_VALUE;

  /** For each strand of the case whose turn it is, the first progress mark that it needs. */
  private long[] awaited = new long[4];

  Examiner(Plans plans, Docket docket, long stride, WorkScheduler scheduler) {
    this.scheduler = scheduler;
    this.plans = plans;
    this.docket = docket;
    this.progression = new Progression(stride);
  }

  /** The earliest epoch that the verdicts since the last call were decidable at. */
  long takeEarliestNews() {
    long news = earliestNews;
    earliestNews = Long.MAX_VALUE;
    return news;
  }

  Glances glancesFor(Plan plan) {
    if (glances == null || glancesVersion != plan.version().number()) {
      glances = progression.glances(plan.forms());
      glancesVersion = plan.version().number();
    }
    return glances;
  }

  /** Returns whether any instance is left open. */
  boolean progress(Case open, long newsEpoch) {
    Page page = open.sheet.page;
    begin(open);
    boolean mayRetire = plans.mayRetire(open.sheet.plan);
    for (int from = 0; from < open.slots(); from += Long.SIZE) {
      long slots = page.openSlots(open.entry, from);
      slots = mayRetire || hasAbandoned(open) ? slots : glanceAt(open, from, slots, newsEpoch);
      for (; slots != 0; slots &= slots - 1) {
        progressOrQueue(open, from + Long.numberOfTrailingZeros(slots), newsEpoch);
      }
    }
    long lastChance = mayRetire ? retire(open, 0, open.slots(), newsEpoch) : FOREVER;
    if (!page.isOpen(open.entry)) {
      return false;
    }
    noteAwaited(open);
    open.await(awaited, lastChance);
    open.endTurn();
    return true;
  }

  /** Gives one instance the turn that it has waited for, and returns the work that this took. */
  long progress(WorkScheduler.Waiting instance) {
    Case open = instance.open();
    int slot = instance.slot();
    if (open.isClosed() || !open.isOpen(slot)) {
      return 1;
    }
    open.setQueued(slot, false);
    if (accountOf(open, slot).isAbandoned()) {
      decide(open, slot, Verdict.UNDECIDED, Reasons.ABANDONED, instance.newsEpoch());
      open.wake(instance.newsEpoch()); // So that it lets go of the obligations.
      return WORK_A_VERDICT;
    }
    long workBefore = progression.work();
    begin(open);
    progressInFull(open, slot, instance.newsEpoch());
    long lastChance =
        plans.mayRetire(open.sheet.plan)
            ? retire(open, slot, slot + 1, instance.newsEpoch())
            : FOREVER;
    if (open.isOpen(slot)) {
      noteAwaited(open);
      open.awaitAlso(awaited, lastChance);
    }
    return progression.work() - workBefore;
  }

  /** The open instances of this rule will be undecided when their turn comes. */
  void abandon(WorkScheduler.Account account) {
    account.abandon();
    anyAbandoned = true;
  }

  void endAbandoned(Page page, int entry, Event trigger) {
    for (int slot = 0; anyAbandoned && slot < page.slots(entry); slot++) {
      if (page.isOpen(entry, slot)
          && scheduler
              .account(plans.inForceAt(page.epoch()), page.rule(entry, slot))
              .isAbandoned()) {
        docket.decide(
            page, entry, slot, Verdict.UNDECIDED, new Evidence(trigger, Reasons.ABANDONED));
      }
    }
  }

  /** See {@link Progression#work}. */
  long work() {
    return progression.work();
  }

  private boolean hasAbandoned(Case open) {
    return anyAbandoned && open.sheet.plan.version().number() < plans.latestVersion();
  }

  private WorkScheduler.Account accountOf(Case open, int slot) {
    return scheduler.account(open.sheet.plan, open.ruleNumber(slot));
  }

  private void begin(Case open) {
    if (awaited.length < open.obligations.length) {
      awaited = new long[open.obligations.length];
    }
    Arrays.fill(awaited, Case.NOT_AWAITED);
    progression.begin(open, open.anchor());
  }

  private void noteAwaited(Case open) {
    for (int i = 0; i < progression.awaited(); i++) {
      await(open, progression.awaitedProbe(i), progression.awaitedEpoch(i));
    }
  }

  private void await(Case open, int probe, long epoch) {
    int strand = open.placeOf(probe);
    awaited[strand] = Math.min(awaited[strand], epoch);
  }

  private void progressOrQueue(Case open, int slot, long newsEpoch) {
    if (!open.isQueued(slot)) {
      WorkScheduler.Account account = accountOf(open, slot);
      if (!account.isAbandoned() && scheduler.mayRunNow(account)) {
        long workBefore = progression.work();
        progressInFull(open, slot, newsEpoch);
        scheduler.charge(account, progression.work() - workBefore);
        return;
      }
      open.setQueued(slot, true);
      scheduler.enqueue(account, new WorkScheduler.Waiting(open, slot, newsEpoch));
    }
    // It will say what it awaits in its turn. Until then its obligations must stay.
    Reach.probes(open.residual(slot), probe -> await(open, probe, FOREVER));
  }

  /** Takes the slots from {@code from} on as bits, and returns those that need more than that. */
  private long glanceAt(Case open, int from, long slots, long newsEpoch) {
    Glances table = open.sheet.glances;
    Forms forms = open.sheet.plan.forms();
    int[] rules = open.sheet.page.entries().rules();
    int first = open.sheet.page.entries().firstRule()[open.entry] + from;
    long met = 0;
    long unclear = slots;
    // Neighbouring rules mostly read the same strand, and are taken together.
    for (long left = open.asWritten(from, slots); left != 0; ) {
      int form = forms.of(rules[first + Long.numberOfTrailingZeros(left)]);
      int place = forms.strand(form) == Forms.NO_STRAND ? -1 : open.placeOf(forms.probe(form, 0));
      Obligation witness = place < 0 ? null : open.soleWitness(place);
      if (witness == null || witness.sightings().size() > MOST_SIGHTINGS_A_GLANCE) {
        left &= left - 1;
        continue;
      }
      left = table.take(rules, first, left, witness, open.anchor());
      met |= table.met();
      unclear &= ~(table.met() | table.waiting());
      if (table.waiting() != 0) {
        awaited[place] = Math.min(awaited[place], table.awaited());
      }
    }
    if (met != 0) {
      earliestNews = Math.min(earliestNews, newsEpoch);
      docket.meet(open.sheet.page, open.entry, from, met);
    }
    return unclear;
  }

  private void progressInFull(Case open, int slot, long newsEpoch) {
    Term left = progression.progress(open.residual(slot));
    if (!(left instanceof Term.Truth truth)) {
      open.leave(slot, left);
      return;
    }
    String reason =
        truth == Term.Truth.TRUE
            ? null
            : Reasons.of(
                open.sheet.plan, open.rule(slot), open, open.anchor(), truth == Term.Truth.UNKNOWN);
    decide(open, slot, Reasons.verdictOf(truth), reason, earliestProof(open, slot, newsEpoch));
  }

  /**
   * Ends the instances that have had their last chance, and returns the next such chance. A slow
   * node makes even these wait.
   */
  private long retire(Case open, int firstSlot, int endSlot, long newsEpoch) {
    long answered = open.answeredThrough(progression);
    long nextChance = FOREVER;
    for (int slot = firstSlot; slot < endSlot; slot++) {
      long last =
          open.isOpen(slot) && !open.isQueued(slot)
              ? plans.lastChance(open.sheet.plan, open.ruleNumber(slot))
              : FOREVER;
      if (last != FOREVER && last <= answered) {
        decide(open, slot, Verdict.UNDECIDED, Reasons.RETIRED, newsEpoch);
      } else {
        nextChance = Math.min(nextChance, last);
      }
    }
    return nextChance;
  }

  /**
   * An instance may have been decidable before the news that decided it, through an answer that is
   * still on its way from another node. Its verdict must not then wait as if it were fresh.
   */
  private long earliestProof(Case open, int slot, long newsEpoch) {
    long inFlight = Math.max(open.anchor(), docket.next() - 1 - ANSWER_EPOCHS);
    return inFlight < newsEpoch && open.hasRivalWitnesses(slot) ? inFlight : newsEpoch;
  }

  private void decide(
      Case open, int slot, Verdict verdict, @Nullable String reason, long newsEpoch) {
    open.forget(slot);
    earliestNews = Math.min(earliestNews, newsEpoch);
    docket.decide(
        open.sheet.page,
        open.entry,
        slot,
        verdict,
        reason == null ? null : new Evidence(open.trigger, reason));
  }
}
