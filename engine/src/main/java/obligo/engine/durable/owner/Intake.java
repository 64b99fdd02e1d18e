package obligo.engine.durable.owner;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import obligo.engine.durable.rows.Durability;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.LastingRules;
import obligo.engine.durable.rows.Progress;
import obligo.language.Place;
import obligo.model.Epochs;
import obligo.planner.RulePlan;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;

/**
 * Says which open instances of each epoch go to the store. That is chosen as the epoch is copied,
 * and is stored, since the other paths of every later monitor must leave out the same.
 */
public final class Intake {
  /** Their ordinals are stored. */
  private enum Breadth {
    /** What format level 3 took: lasting rules with no step and no large group. */
    PLAIN,
    LASTING,
    /** Short rules too, while their instances pile up for a node that is away or silent. */
    ALL
  }

  private record Declared(long before, long atMs) {}

  private final DurableContext context;
  private final LastingRules lasting;
  private final long patienceMs;
  private final NavigableMap<Long, Breadth> fromEpochs = new TreeMap<>();
  private final Deque<Declared> recent = new ArrayDeque<>();

  /** In a backlog, an old epoch may be new. Those before this one have had time to be decided. */
  private long declaredLongAgo;

  private long firstParked = Epochs.FOREVER;
  private boolean areParkedKept;

  public Intake(DurableContext context, int epochMs) {
    this.context = context;
    lasting = new LastingRules(context.plans(), context.durability().ageEpochs());
    patienceMs = context.durability().ageEpochs() * epochMs / 2;
    Progress.INTAKE.forEach(
        context.tables(),
        (in, _) -> {
          while (in.hasMore()) {
            fromEpochs.put(
                in.readVarint(), Breadth.values()[in.readBelow(Breadth.values().length)]);
          }
        });
    if (fromEpochs.isEmpty()) {
      fromEpochs.put(0L, Breadth.PLAIN);
      fromEpochs.put(Copier.saved(context.tables()).epoch(), Breadth.LASTING);
    }
  }

  public boolean takes(long epoch, int rule) {
    return switch (breadthAt(epoch)) {
      case PLAIN ->
          lasting.isLasting(epoch, rule) && isPlain(context.plans().inForceAt(epoch).rule(rule));
      case LASTING -> lasting.isLasting(epoch, rule);
      case ALL -> true;
    };
  }

  boolean takesAny(long epoch) {
    return breadthAt(epoch) == Breadth.ALL || lasting.isAnyLastingAt(epoch);
  }

  /** Whether it will take anything from this epoch on, unless the rules change or a node fails. */
  public boolean expectsMore(long epoch) {
    if (context.journal().closed() && epoch >= context.journal().next()) {
      return false;
    }
    return lasting.isAnyLastingAt(epoch)
        || lasting.isAnyLastingAt(Epochs.MAX)
        || firstParked < Epochs.FOREVER;
  }

  public Set<Integer> lastingTypesAt(long epoch) {
    return lasting.typesAt(epoch);
  }

  /** The first later epoch in which it takes other rules of the same version. */
  public long nextChangeAfter(long epoch) {
    return requireNonNullElse(fromEpochs.higherKey(epoch), Epochs.FOREVER);
  }

  public void noteDeclared(long before, long nowMs) {
    if (recent.isEmpty()
        || (recent.getLast().before() < before && recent.getLast().atMs() < nowMs)) {
      recent.add(new Declared(before, nowMs));
    }
    while (!recent.isEmpty() && recent.getFirst().atMs() + patienceMs <= nowMs) {
      declaredLongAgo = recent.remove().before();
    }
  }

  public void noteParked(long firstEpoch, boolean areKept) {
    firstParked = firstEpoch;
    areParkedKept = areKept;
  }

  /**
   * Chooses for an epoch that is about to be copied. False if that must wait for its short rules.
   */
  boolean choose(long epoch, PendingInstances pending) {
    if (pending.firstPendingFrom(epoch) > epoch) {
      return true;
    } else if (!expectsMore(epoch)) {
      return false;
    } else if (!hasShortOnes(requireNonNull(pending.epochInstances(epoch)))) {
      return true;
    }
    boolean isOverdue = firstParked <= epoch;
    if (areParkedKept || (firstParked < Epochs.FOREVER && epoch >= declaredLongAgo)) {
      return false;
    }
    Breadth breadth = isOverdue ? Breadth.ALL : Breadth.LASTING;
    if (breadth != breadthAt(epoch)) {
      fromEpochs.put(epoch, breadth);
    }
    return true;
  }

  /** Comes just before a cut. No epoch before {@code oldest} has an open instance. */
  public void write(long oldest) {
    fromEpochs.subMap(0L, false, requireNonNull(fromEpochs.floorKey(oldest)), false).clear();
    Progress.INTAKE.put(
        context.tables(),
        0,
        out ->
            fromEpochs.forEach(
                (epoch, breadth) -> {
                  out.writeVarint(epoch);
                  out.writeVarint(breadth.ordinal());
                }));
  }

  private Breadth breadthAt(long epoch) {
    return requireNonNull(fromEpochs.floorEntry(epoch)).getValue();
  }

  private boolean hasShortOnes(EpochInstances open) {
    for (int entry = 0; entry < open.size(); entry++) {
      for (int slot = 0; open.isOpen(entry) && slot < open.slots(entry); slot++) {
        if (open.isOpen(entry, slot) && !lasting.isLasting(open.epoch(), open.rule(entry, slot))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isPlain(RulePlan rule) {
    return rule.steps().isEmpty()
        && rule.lookups().stream()
            .noneMatch(
                lookup ->
                    lookup.place() instanceof Place.Named named
                        && named.members().size() > Durability.USUAL_FEW_NODES);
  }
}
