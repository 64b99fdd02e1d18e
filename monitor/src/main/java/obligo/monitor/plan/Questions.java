package obligo.monitor.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.monitor.logic.Forms;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what the rules of one triggering event need into one question for each strand. Events
 * differ far more in their rules than in their probes, so the result is nearly always at hand.
 */
public final class Questions {
  private static final int SLOTS = 1 << 12;

  private record Gathered(int[] probes, Question[] questions) {}

  private final Plans plans;
  private final Plan plan;
  private final @Nullable Gathered[] recent = new Gathered[SLOTS];
  private final int[] wanted;
  private int count;

  /** A bit for each probe. */
  private final long[] isWanted;

  public Questions(Plans plans, Plan plan) {
    this.plans = plans;
    this.plan = plan;
    this.wanted = new int[plan.probes().size() + 1];
    this.isWanted = new long[plan.probes().size() / Long.SIZE + 1];
    clear(new int[0]);
  }

  public Plan plan() {
    return plan;
  }

  /** Adds the rules at the places {@code from} on whose bits are set. */
  public void add(int[] rules, int from, long places) {
    Forms forms = plan.forms();
    int found = count;
    for (; places != 0; places &= places - 1) {
      int form = forms.of(rules[from + Long.numberOfTrailingZeros(places)]);
      // Most rules read one probe or two. This way neither takes a loop, whose end is hard to
      // predict.
      found = want(forms.probe(form, 1), want(forms.probe(form, 0), found));
      for (int place = 2; place < forms.probesRead(form); place++) {
        found = want(forms.probe(form, place), found);
      }
    }
    count = found;
  }

  private int want(int probe, int found) {
    long word = isWanted[probe >>> 6];
    isWanted[probe >>> 6] = word | 1L << probe;
    wanted[found] = probe;
    return found + ((int) (~word >>> probe) & 1);
  }

  /** The questions for the rules added since the last call. Nobody changes the array. */
  public Question[] take() {
    int hash = 0;
    for (int i = 0; i < count; i++) {
      hash += HashCommon.murmurHash3(wanted[i] + 1);
    }
    int slot = hash & (SLOTS - 1);
    Gathered gathered = recent[slot];
    if (gathered == null || !isAllThatIsWanted(gathered.probes)) {
      gathered = gather();
      recent[slot] = gathered;
    }
    clear(gathered.probes);
    return gathered.questions;
  }

  /** The probe that stands in a form's spare places counts as wanted already. */
  private void clear(int[] probes) {
    for (int probe : probes) {
      isWanted[probe >>> 6] = 0;
    }
    int spare = plan.forms().probes();
    isWanted[spare >>> 6] |= 1L << spare;
    count = 0;
  }

  private boolean isAllThatIsWanted(int[] probes) {
    for (int probe : probes) {
      if (!isWanted(probe)) {
        return false;
      }
    }
    return probes.length == count;
  }

  private boolean isWanted(int probe) {
    return (isWanted[probe >>> 6] >>> probe & 1) != 0;
  }

  @SuppressWarnings("ReferenceEquality") // A plan has one object for each strand.
  private Gathered gather() {
    int[] probes = Arrays.copyOf(wanted, count);
    Arrays.sort(probes);
    List<Question> questions = new ArrayList<>();
    List<Probe> alike = new ArrayList<>(probes.length);
    for (int first = 0; first < probes.length; first++) {
      if (!isWanted(probes[first])) {
        continue;
      }
      for (int i = first; i < probes.length; i++) {
        if (plan.strands()[probes[i]] == plan.strands()[probes[first]]) {
          isWanted[probes[i] >>> 6] &= ~(1L << probes[i]);
          alike.add(plan.probes().get(probes[i]));
        }
      }
      questions.add(plans.shared(new Question(plan.version().number(), alike)));
      alike.clear();
    }
    return new Gathered(probes, questions.toArray(Question[]::new));
  }
}
