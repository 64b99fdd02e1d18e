package obligo.engine.late;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import obligo.language.Formula;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.logic.Facts;
import obligo.model.DelayedEvent;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.Verdict;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Query;
import obligo.planner.Report;
import obligo.planner.RulePlan;
import obligo.verdicts.pending.Doubts;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * Moves late events to their own epochs in the facts of one doubted instance, so that it can be
 * judged again. Settlers count them where they are saved, but the owner knows both epochs of each.
 *
 * <p>An event moves only if its time is exact and it is known to match or not at both ends. To take
 * it out of a window, the answers must count or sum the matches there. If they only name epochs,
 * and cannot be asked for again, the one in which it is saved becomes unknown. Those that stay are
 * doubted as before. The moved facts must never be folded, since the next answers would be moved
 * again.
 */
public final class Relocation {
  private static final Relocation NONE = new Relocation(0);

  /** The instance is judged again at each of its news, and cannot be folded meanwhile. */
  private static final int MOST_FACTS = 1 << 14;

  private static final int FEW_FACTS = 64;
  private static final int MOST_MOVES = 1 << 10;

  private record Move(Lookup lookup, int node, DelayedEvent late, boolean leaves, boolean joins) {
    boolean mayCountTwice() {
      return joins && late.mayRepeat() && lookup.need().compareTo(Need.COUNTS) >= 0;
    }

    /** Equal for an event and its repeat. */
    List<Object> original() {
      return List.of(lookup.slot(), node, late.earliest(), Objects.requireNonNull(late.event()));
    }
  }

  private final int delay;
  private final List<Move> moves = new ArrayList<>(0);
  private final Set<Doubts.Moved> moved = new HashSet<>(0);
  private boolean needsCounts;

  private Relocation(int delay) {
    this.delay = delay;
  }

  /**
   * For an instance whose answers prove this verdict. It is empty unless that is doubted.
   *
   * @param rule with the whole formula, and no residual
   */
  public static Relocation of(
      PendingInstances pending,
      long epoch,
      int delay,
      RulePlan rule,
      Event trigger,
      Verdict verdict) {
    if (!(pending.doubts() instanceof LateMatches late)
        || !late.hasAny()
        || !rule.steps().isEmpty()) {
      return NONE;
    }
    var basis = new Doubts.Basis(delay);
    boolean isDoubted =
        (verdict != Verdict.BROKEN
                && late.includes(epoch, rule.number(), trigger, Verdict.MET, basis))
            || (verdict != Verdict.MET
                && late.includes(epoch, rule.number(), trigger, Verdict.BROKEN, basis));
    if (!isDoubted) {
      return NONE;
    }
    var relocation = new Relocation(delay);
    Set<Integer> slots = new HashSet<>();
    for (Formula.EventAtom atom : Boundary.movableIn(rule.source().formula())) {
      int slot = rule.slotOf(atom);
      if (slot >= 0
          && (rule.glossary() == null || rule.glossary().atoms().get(slot).named().isEmpty())) {
        relocation.add(
            late, atom, rule.lookups().get(slot), trigger, epoch - delay, slots.add(slot));
      }
    }
    return relocation.moves.size() > MOST_MOVES ? NONE : relocation;
  }

  private void add(
      LateMatches known,
      Formula.EventAtom atom,
      Lookup lookup,
      Event trigger,
      long anchor,
      boolean isFirstOfItsSlot) {
    long first = Math.max(0, anchor + lookup.first());
    long last = Epochs.plus(anchor, lookup.last());
    var matcher = new Matcher(atom, trigger);
    // The boundaries of "until" and "since" reach an epoch further than their left operand is read.
    known.visitSealed(
        atom,
        trigger,
        first - 1,
        Epochs.plus(last, 1),
        (node, late) -> {
          Event event = Objects.requireNonNull(late.event());
          Truth leaves =
              late.saved() < first || late.saved() > last
                  ? Truth.FALSE
                  : matcher.matches(event, late.saved() - anchor);
          Truth joins =
              late.earliest() < first || late.earliest() > last
                  ? Truth.FALSE
                  : matcher.matches(event, late.earliest() - anchor);
          if (!late.isExact()
              || leaves == Truth.UNKNOWN
              || joins == Truth.UNKNOWN
              || (leaves == Truth.TRUE
                  && lookup.need() == Need.EVENTS
                  && (summedIn(lookup) == null || (joins == Truth.TRUE && !late.mayRepeat())))) {
            return true;
          } else if (leaves == Truth.TRUE && lookup.need().compareTo(Need.COUNTS) < 0) {
            needsCounts = true;
            if (lookup.need() == Need.ANY) {
              return true;
            }
          }
          if (isFirstOfItsSlot && (leaves == Truth.TRUE || joins == Truth.TRUE)) {
            moves.add(new Move(lookup, node, late, leaves == Truth.TRUE, joins == Truth.TRUE));
          }
          if (matcher.matches(event) != Truth.FALSE) {
            moved.add(new Doubts.Moved(atom, node, late));
          }
          return moves.size() <= MOST_MOVES;
        });
  }

  /** The field whose sum is all that is read of a lookup's matches, if there is one. */
  private static @Nullable Field summedIn(Lookup lookup) {
    Report report = lookup.query() instanceof Query.Events events ? events.reported() : null;
    return report != null && report.summary() == Value.Summary.SUM
        ? report.projection().fields().getFirst()
        : null;
  }

  /** Nothing can be moved in a residual, so where events come late a few facts are kept whole. */
  public static boolean allowsFolding(PendingInstances pending, Facts facts) {
    return !pending.doubts().hasAny() || facts.size() >= FEW_FACTS;
  }

  /** Nor can a match be taken out of a total, so where events come late so many stay apart. */
  public static int factsKeptApart(PendingInstances pending) {
    return pending.doubts().hasAny() ? MOST_FACTS : 0;
  }

  public static Relocation none() {
    return NONE;
  }

  /** Whether an event could be moved if the instance asked {@link RulePlan#counting}. */
  public boolean needsCounts() {
    return needsCounts;
  }

  public boolean mayHelp() {
    return needsCounts || !moved.isEmpty();
  }

  /** Changes the facts that proved the verdict. Returns false if it has left them as they were. */
  public boolean applyTo(Facts facts) {
    if (moved.isEmpty() || facts.size() > MOST_FACTS) {
      return false;
    }
    Map<Lookup, Map<Long, List<Event>>> ofSums = new HashMap<>(0);
    // All leave first, or one might take away another that has joined an epoch with few answers.
    for (Move move : moves) {
      if (move.leaves && move.lookup.need() == Need.EPOCHS) {
        facts.forget(move.lookup.slot(), move.late.saved());
      } else if (move.leaves && move.lookup.need() == Need.EVENTS) {
        ofSums
            .computeIfAbsent(move.lookup, _ -> new HashMap<>())
            .computeIfAbsent(move.late.saved(), _ -> new ArrayList<>())
            .add(Objects.requireNonNull(move.late.event()));
      } else if (move.leaves) {
        int node = move.lookup.need() == Need.NODES ? move.node : Facts.ANY_NODE;
        facts.unmatch(move.lookup.slot(), node, move.late.saved());
      }
    }
    ofSums.forEach(
        (lookup, byEpoch) ->
            facts.subtract(lookup.slot(), Objects.requireNonNull(summedIn(lookup)), byEpoch));
    // A lost journal has told of an original in its own epoch, or in a later one if it was late.
    Set<List<Object>> counted = new HashSet<>();
    for (Move move : moves) {
      if (move.mayCountTwice()
          && facts.hasMatchIn(move.lookup.slot(), move.late.earliest(), move.late.saved())) {
        counted.add(move.original());
      }
    }
    for (Move move : moves) {
      if (move.joins) {
        boolean isNew = counted.add(move.original());
        join(move, move.mayCountTwice() && !isNew, facts);
      }
    }
    return true;
  }

  /** One that may be there already leaves a gap, which says that there may be more matches. */
  private static void join(Move move, boolean mayBeThere, Facts facts) {
    int slot = move.lookup.slot();
    long epoch = move.late.earliest();
    if (mayBeThere) {
      facts.gap(slot, move.node, epoch, epoch);
    } else if (move.lookup.need() == Need.EVENTS) {
      facts.event(slot, move.node, epoch, 0, Objects.requireNonNull(move.late.event()));
    } else {
      facts.match(slot, move.node, epoch, 1);
    }
  }

  /** Of a verdict from facts that have all of an instance's matches, where they are saved. */
  public static Doubts.Basis basisOf(int delay, RulePlan rule, Facts facts) {
    // Only its facts tell which keys its steps have.
    return new Doubts.Basis(
        delay, rule.steps().isEmpty() ? _ -> true : facts::hasRowIn, facts::hasEventIn);
  }

  /** Of a verdict from the facts that it has changed. */
  public Doubts.Basis basis() {
    return new Doubts.Basis(delay, moved);
  }
}
