package obligo.monitor.plan;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import obligo.monitor.logic.Reach;
import org.jspecify.annotations.Nullable;

/**
 * An obligation without its key, its epoch and its nodes. It asks either for the matches of some
 * atoms, or for the truth of a subformula.
 */
public final class Template {
  /** Asks for nothing but a watermark: its obligation ends when a node has reached its epoch. */
  public static final Template WATERMARK = new Template(1, List.of(), 0, false);

  private static final int WORDS_A_SELECTOR = 4;

  private final int version;
  private final Selector[] selectors;

  /**
   * The selectors again, which so can be searched and compared with one look at memory.
   *
   * <pre>
   * selector = index:32 limit:31 by-node:1  first  last  fields
   * </pre>
   */
  private final long[] words;

  private final @Nullable Subformula formula;
  private final @Nullable AtomQuery atom;
  private final long due;
  private final boolean filterable;
  private final long first;
  private final long last;
  private final int rowWidth;
  private final boolean byNode;
  private final boolean readsState;
  private final int hash;

  /** Only a cache: a thread that does not see it makes an equal one. */
  private @Nullable DetachedTemplate detached;

  /**
   * A template of atoms.
   *
   * @param selectors one for each index, in the order of the plan's
   * @param due see {@link #due}
   * @param filterable whether its obligations go to the rendezvous of their key
   */
  public Template(int version, List<Selector> selectors, long due, boolean filterable) {
    this(version, selectors, due, filterable, null);
  }

  /** The same, or that of one {@link #atom}. */
  public Template(
      int version,
      List<Selector> selectors,
      long due,
      boolean filterable,
      @Nullable AtomQuery atom) {
    this.atom = atom;
    this.version = version;
    this.selectors = selectors.toArray(Selector[]::new);
    this.words = new long[WORDS_A_SELECTOR * this.selectors.length];
    this.formula = null;
    this.due = due;
    this.filterable = filterable;
    long from = selectors.isEmpty() ? 0 : FOREVER;
    long to = -from;
    int width = 0;
    boolean named = false;
    int at = 0;
    for (Selector each : selectors) {
      words[at++] =
          (long) each.index().id() << Integer.SIZE
              | (long) each.limit() << 1
              | (each.byNode() ? 1 : 0);
      words[at++] = each.first();
      words[at++] = each.last();
      words[at++] = each.fields();
      from = Math.min(from, each.first());
      to = Math.max(to, each.last());
      width = Math.max(width, each.fields() == 0 ? 0 : each.index().rowWidth());
      named |= each.byNode();
    }
    first = from;
    last = to;
    rowWidth = width;
    byNode = named;
    readsState = selectors.stream().anyMatch(each -> each.index().ofState());
    hash = 31 * (31 * Arrays.hashCode(words) + Long.hashCode(due)) + version;
  }

  /** A template of a subformula. Only its answer ends such an obligation, never a watermark. */
  Template(int version, Subformula formula, Reach reach) {
    this.version = version;
    this.selectors = new Selector[0];
    this.words = new long[0];
    this.formula = formula;
    this.atom = null;
    this.due = Math.max(0, reach.last());
    this.filterable = false;
    first = Math.min(0, reach.first());
    last = FOREVER;
    rowWidth = 0;
    byNode = false;
    readsState = false;
    hash = 31 * formula.id() + version;
  }

  public int version() {
    return version;
  }

  public DetachedTemplate detached() {
    DetachedTemplate known = detached;
    if (known == null) {
      known = new DetachedTemplate(this);
      detached = known;
    }
    return known;
  }

  public int selectors() {
    return selectors.length;
  }

  public Selector selector(int slot) {
    return selectors[slot];
  }

  /** The place of an index among the selectors, or -1. */
  public int slotOf(Index index) {
    for (int at = 0; at < words.length; at += WORDS_A_SELECTOR) {
      if (words[at] >>> Integer.SIZE == index.id()) {
        return at / WORDS_A_SELECTOR;
      }
    }
    return -1;
  }

  /** Reads what {@link #slotOf} will: see {@link obligo.model.Prefetch}. */
  public int prefetch() {
    return words.length;
  }

  public @Nullable Subformula formula() {
    return formula;
  }

  /**
   * The one atom that it asks about, if its settler applies that atom's tests. Its matches then
   * bring no fields, and so take room for each epoch and not for each event.
   */
  public @Nullable AtomQuery atom() {
    return atom;
  }

  /** Whether it has an {@link #atom} with tests to apply. */
  public boolean isTestedAtSettler() {
    return atom != null && atom.fields() != 0;
  }

  /** Whether its matches answer a query of its join. */
  public boolean serves(Query query) {
    return atom == null || atom.id() == query.id();
  }

  /** Whether some of its matches bring fields, for the owner to test. */
  public boolean bringsFields() {
    return rowWidth > 0;
  }

  /**
   * The first epoch whose watermark is of any use: silence up to an earlier one decides nothing. So
   * nobody sends a watermark for this obligation's sake before then.
   */
  public long due() {
    return due;
  }

  public boolean filterable() {
    return filterable;
  }

  public long first() {
    return first;
  }

  public long last() {
    return last;
  }

  /** The words that each of its matches needs room for. */
  public int rowWidth() {
    return rowWidth;
  }

  public boolean readsState() {
    return readsState;
  }

  public boolean byNode() {
    return byNode;
  }

  /**
   * One that asks for the same matches, but all of them from its own epoch to this later one. It
   * goes past any rendezvous.
   */
  public Template upTo(long newLast) {
    List<Selector> moved =
        Arrays.stream(selectors)
            .map(each -> new Selector(each.index(), 0, newLast, 0, each.fields(), each.byNode()))
            .toList();
    return new Template(version, moved, 0, false, atom);
  }

  /** A template that serves both. If either does already, it is returned itself. */
  Template merge(Template other, Comparator<Index> order) {
    List<Selector> merged = new ArrayList<>(Arrays.asList(selectors));
    for (Selector each : other.selectors) {
      int slot = slotOf(each.index());
      if (slot < 0) {
        merged.add(each);
      } else {
        merged.set(slot, selectors[slot].merge(each));
      }
    }
    merged.sort(Comparator.comparing(Selector::index, order));
    Template both =
        new Template(version, aligned(merged), Math.min(due, other.due), filterable, atom);
    return both.equals(this) ? this : both.equals(other) ? other : both;
  }

  /**
   * Gives the selectors that look ahead one last epoch, and limits either to all or to none. An
   * obligation lasts as long as its longest window, and until all its limits are reached, so this
   * seldom brings another match. But it leaves far fewer templates for sessions to learn.
   */
  private static List<Selector> aligned(List<Selector> selectors) {
    long last = 0;
    boolean allLimited = true;
    for (Selector each : selectors) {
      if (looksAhead(each)) {
        last = Math.max(last, each.last());
        allLimited &= each.limit() > 0;
      }
    }
    List<Selector> aligned = new ArrayList<>(selectors.size());
    for (Selector each : selectors) {
      aligned.add(
          looksAhead(each)
              ? new Selector(
                  each.index(),
                  each.first(),
                  last,
                  allLimited ? each.limit() : 0,
                  each.fields(),
                  each.byNode())
              : each);
    }
    return aligned;
  }

  private static boolean looksAhead(Selector selector) {
    return selector.last() > 0 && selector.last() <= Requests.LONGEST_ROUNDED;
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Template that
            && hash == that.hash
            && version == that.version
            && due == that.due
            && filterable == that.filterable
            && Objects.equals(atom, that.atom)
            && Objects.equals(formula, that.formula)
            && Arrays.equals(words, that.words));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return formula != null
        ? "subformula " + formula.id()
        : Arrays.toString(selectors) + " due " + due;
  }
}
