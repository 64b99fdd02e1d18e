package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Progress;
import obligo.engine.rules.Plans;
import obligo.engine.rules.StepReach;
import obligo.formats.ByteWriter;
import obligo.language.Trigger;
import obligo.model.Epochs;
import obligo.model.PerNode;
import obligo.planner.Plan;
import obligo.protocol.InstanceId;

/**
 * Gives new steps their places in the order of instances, and their floors.
 *
 * <p>A cursor includes all rows before some id, and a step is new though its instance is old. So it
 * sorts after the instances that have been copied, and before the others.
 *
 * <p>A step may read days that the journals have dropped, but only what lies near the match that
 * calls for it can matter. So it asks from its <b>floor</b> on: the {@link StepReach} before the
 * earliest match that could still have come. Earlier epochs are unknown to it.
 */
public final class StepOrder {
  /** No instance has this entry. */
  private static final int ENTRY = Integer.MAX_VALUE;

  /** Nor this rule or a later one, which the steps have that follow an entry within an epoch. */
  private static final int FIRST_RULE = 1 << 30;

  private final DurableContext context;

  private final int nonce;

  /** The floors of the steps that some source has yet to include, each with the newest such. */
  private final NavigableMap<Long, InstanceId> unanswered = new TreeMap<>();

  private final Int2LongMap reachOfVersions = new Int2LongOpenHashMap();
  private final Map<Integer, Boolean> haveSteps = new HashMap<>();
  private InstanceId next = InstanceId.firstOf(0);
  private long firstOwed;

  /** The journals may have dropped all earlier epochs. */
  private long released;

  public StepOrder(DurableContext context, long nonce) {
    this.context = context;

    this.nonce = new SplittableRandom(~nonce).nextInt(Integer.MAX_VALUE);

    Progress.STEPS.forEach(
        context.tables(),
        (in, _) -> {
          next = InstanceKeys.read(in);
          released = in.readVarint();
          for (int left = in.readCount(); left > 0; left--) {
            unanswered.put(in.readVarint(), InstanceKeys.read(in));
          }
        });
    noteCopied(Copier.saved(context.tables()));
  }

  /** Notes what the sources may yet tell. It comes before the first step is given a floor. */
  public void follow(AskedSources sources) {
    firstOwed = sources.firstOwedEpoch();
  }

  static boolean isStep(InstanceId id) {
    return id.entry() == ENTRY || id.rule() >= FIRST_RULE;
  }

  /** Sorts after an epoch's instances, and at or before the steps that follow them. */
  static InstanceId afterInstancesOf(long epoch) {
    return new InstanceId(epoch, ENTRY, 0);
  }

  /** Notes that all entries before this one have been copied. */
  public void noteCopied(InstanceId end) {
    InstanceId after =
        end.entry() > 0
            ? new InstanceId(end.epoch(), end.entry() - 1, FIRST_RULE)
            : afterInstancesOf(end.epoch() - 1);
    if (next.isBefore(after)) {
      next = after;
    }
  }

  /** No row will ever be added before this one. */
  public InstanceId end() {
    return next;
  }

  int nonce() {
    return nonce;
  }

  /** Whether some source has yet to include a step that has this floor. */
  boolean isUnanswered(long floor) {
    return unanswered.containsKey(floor);
  }

  /** For a new step, which matches of unanswered steps with these floors may call for. */
  long floorOf(long reach, LongStream ofBinders) {
    return keptFrom(ofBinders.reduce(before(reach), Math::min));
  }

  /** The first epoch from this one on that the journals are sure to have. */
  long keptFrom(long epoch) {
    return Math.max(released, epoch);
  }

  InstanceId add(long floor) {
    InstanceId id = next;
    next = id.next();
    unanswered.put(floor, id);
    return id;
  }

  /** Comes just before a cut. No epoch before {@code oldest} has an open instance. */
  public void write(long oldest, AskedSources sources) {
    follow(sources);
    unanswered.values().removeIf(newest -> sources.haveAllAnsweredBefore(newest.next()));
    long first =
        Math.min(
            before(reachFrom(oldest)),
            unanswered.isEmpty() ? Epochs.FOREVER : unanswered.firstKey());
    if (firstOwed < Epochs.FOREVER) {
      released =
          Math.max(
              released,
              Math.max(first, Math.min(firstOwed, context.plans().firstReadFrom(oldest))));
    }
    Progress.STEPS.put(context.tables(), 0, this::write);
  }

  /** The first epoch that a successor could ask about, with the store as it was at the last cut. */
  public long firstAsked() {
    return firstOwed < Epochs.FOREVER ? Math.min(released, firstOwed) : Epochs.FOREVER;
  }

  /** The same for each journal, without the look-backs. A step may yet ask any that it can. */
  public PerNode claims(long oldest, AskedSources sources) {
    Plans plans = context.plans();
    boolean mayStep =
        !unanswered.isEmpty()
            || IntStream.rangeClosed(
                    plans.rulebook().inForceAt(oldest).number(), plans.rulebook().version())
                .anyMatch(
                    version ->
                        haveSteps.computeIfAbsent(version, _ -> hasSteps(plans.version(version))));
    return sources
        .claims()
        .combine(PerNode.everywhere(mayStep ? firstAsked() : Epochs.FOREVER), Math::min);
  }

  private boolean hasSteps(Plan plan) {
    return plan.rules().stream()
        .anyMatch(
            rule ->
                !rule.steps().isEmpty()
                    && rule.source().trigger() instanceof Trigger.OnEvent on
                    && on.place().members().contains(context.node()));
  }

  private void write(ByteWriter out) {
    InstanceKeys.write(out, next);
    out.writeVarint(released);
    out.writeVarint(unanswered.size());
    unanswered.forEach(
        (floor, newest) -> {
          out.writeVarint(floor);
          InstanceKeys.write(out, newest);
        });
  }

  private long before(long reach) {
    return Math.max(0, firstOwed - reach);
  }

  private long reachFrom(long epoch) {
    Plans plans = context.plans();
    return IntStream.rangeClosed(
            plans.rulebook().inForceAt(epoch).number(), plans.rulebook().version())
        .mapToLong(
            version ->
                reachOfVersions.computeIfAbsent(version, _ -> reachOf(plans.version(version))))
        .reduce(0, Math::max);
  }

  private static long reachOf(Plan plan) {
    return plan.rules().stream()
        .filter(rule -> !rule.steps().isEmpty())
        .mapToLong(rule -> new StepReach(rule).epochs())
        .reduce(0, Math::max);
  }
}
