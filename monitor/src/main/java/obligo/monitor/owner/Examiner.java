package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.monitor.logic.Forms;
import obligo.monitor.logic.Glances;
import obligo.monitor.logic.Progression;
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

  private final Plans plans;
  private final Docket docket;
  private final Progression progression;
  private @Nullable Glances glances;
  private int glancesVersion;
  private long earliestNews = Long.MAX_VALUE;

  /** For each strand of the case whose turn it is, the first progress mark that it needs. */
  private long[] awaited = new long[4];

  Examiner(Plans plans, Docket docket, long stride) {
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
    if (awaited.length < open.obligations.length) {
      awaited = new long[open.obligations.length];
    }
    Arrays.fill(awaited, Case.NOT_AWAITED);
    progression.begin(open, open.anchor());
    boolean mayRetire = plans.mayRetire(open.sheet.plan);
    for (int from = 0; from < open.slots(); from += Long.SIZE) {
      long slots = page.openSlots(open.entry, from);
      slots = mayRetire ? slots : glanceAt(open, from, slots, newsEpoch);
      for (; slots != 0; slots &= slots - 1) {
        progressInFull(open, from + Long.numberOfTrailingZeros(slots), newsEpoch);
      }
    }
    long lastChance = mayRetire ? retire(open, newsEpoch) : FOREVER;
    if (!page.isOpen(open.entry)) {
      return false;
    }
    for (int i = 0; i < progression.awaited(); i++) {
      int strand = open.placeOf(progression.awaitedProbe(i));
      awaited[strand] = Math.min(awaited[strand], progression.awaitedEpoch(i));
    }
    open.await(awaited, lastChance);
    return true;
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
      if (witness == null) {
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
  private long retire(Case open, long newsEpoch) {
    long answered = open.answeredThrough(progression);
    long nextChance = FOREVER;
    for (int slot = 0; slot < open.slots(); slot++) {
      long last =
          open.isOpen(slot) ? plans.lastChance(open.sheet.plan, open.ruleNumber(slot)) : FOREVER;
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
