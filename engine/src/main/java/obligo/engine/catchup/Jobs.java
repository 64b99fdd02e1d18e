package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceHolder;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.SlowLanes;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.model.Epochs;

/** Puts instances into jobs, and gives the jobs that have news their turns. */
final class Jobs {
  /**
   * Peers that have just come back have a backlog. To park what they owe would ask it all again.
   */
  private static final int GRACES_AFTER_A_RETURN = 16;

  private static final int MOST_INSTANCES_A_JOB = 1 << 14;

  private final OwnerContext owner;
  private final Set<Job> all = new LinkedHashSet<>();
  private final SequencedSet<Job> withNews = new LinkedHashSet<>();

  /** By version, the job that takes new instances. It takes none once it has had a turn. */
  private final Int2ObjectMap<Job> filling = new Int2ObjectOpenHashMap<>(2);

  /** The jobs that are within their grace, oldest first. */
  private final Queue<Job> young = new ArrayDeque<>();

  private long patientUntilMs = Long.MIN_VALUE;
  private long nowMs;

  Jobs(OwnerContext owner) {
    this.owner = owner;
  }

  void tick(long timeMs) {
    nowMs = timeMs;
    young.removeIf(job -> job.open() == 0 || !isYoung(job));
  }

  /** How many instances have lately asked about epochs before this one, and have no verdict yet. */
  long backlog(long epoch) {
    long open = 0;
    for (Job job : young) {
      open += job.firstEpoch() < epoch ? job.open() : 0;
    }
    return open;
  }

  /** Parks what waits for absent nodes, and gathers what is left of old jobs into new ones. */
  void review(long overdueBefore, ParkedInstances parked, Predicate<InstanceHolder> mayStay) {
    filling.clear();
    long patienceMs = patienceMs();
    List<OpenInstance> leftOver = new ArrayList<>();
    for (Job job : all) {
      job.widenIfStuck(owner.pending().next(), nowMs - owner.limits().graceMs());
      if (nowMs >= job.startedMs() + patienceMs) {
        job.park(overdueBefore, parked);
      }
      if (nowMs >= job.startedMs() + owner.limits().handBackAfterMs()
          && job.open() * owner.limits().handBackBelow() < job.size()
          && !mayStay.test(job)) {
        job.handBack(_ -> true, leftOver::add);
      }
    }
    all.removeIf(job -> job.open() == 0);
    leftOver.forEach(this::add);
    parked.probe();
  }

  /** How long a peer has to answer, before what waits for it may be parked. */
  long patienceMs() {
    return hasSeenAReturn() ? longGraceMs() : owner.limits().graceMs();
  }

  /** Whether parked instances have lately been resumed. */
  boolean hasSeenAReturn() {
    return nowMs < patientUntilMs;
  }

  /** Notes that a peer has answered for which instances were parked. */
  void noteReturn() {
    patientUntilMs = nowMs + longGraceMs();
  }

  private long longGraceMs() {
    return (long) GRACES_AFTER_A_RETURN * owner.limits().graceMs();
  }

  private boolean isYoung(Job job) {
    return nowMs < job.startedMs() + owner.limits().graceMs();
  }

  Collection<Job> all() {
    return all;
  }

  boolean hasNews() {
    return !withNews.isEmpty();
  }

  void add(OpenInstance instance) {
    jobFor(instance).add(instance);
  }

  void addDeclined(OpenInstance instance) {
    Job job = jobFor(instance);
    job.add(instance);
    job.askPatiently(job.size() - 1);
  }

  private Job jobFor(OpenInstance instance) {
    int version = owner.plans().rulebook().inForceAt(instance.epoch()).number();
    Job job = filling.get(version);
    if (job == null || job.size() == MOST_INSTANCES_A_JOB) {
      job = new Job(owner, version, nowMs, withNews::add);
      filling.put(version, job);
      all.add(job);
      young.add(job);
    }
    return job;
  }

  /** For an instance whose matches do not fit in the heap. It gets a job to itself. */
  void addOversized(OpenInstance instance) {
    int version = owner.plans().rulebook().inForceAt(instance.epoch()).number();
    var job = new Job(owner, version, nowMs, withNews::add);
    all.add(job);
    job.addOversized(instance);
  }

  /** Does up to about so much work, and returns how much. */
  int judgeSome(int budget) {
    int work = 0;

    filling.clear();
    while (work < budget && hasNews()) {
      Job job = withNews.removeFirst();
      work += job.judgeSome(budget - work);
      if (job.hasNews()) {
        withNews.add(job);
      } else if (job.open() == 0) {

        all.remove(job);
      }
    }

    return work;
  }

  /** Has the instances of rules that a new version ends or abandons begin again, knowing that. */
  void followVersions() {
    Plans plans = owner.plans();
    List<OpenInstance> affected = new ArrayList<>();
    filling.clear();
    for (Job job : all) {
      job.handBack(
          rule ->
              plans.isAbandoned(job.version(), rule)
                  || plans.lastChance(job.version(), rule) < Epochs.FOREVER,
          affected::add);
    }
    all.removeIf(job -> job.open() == 0);
    affected.forEach(this::add);
  }

  void handOver(Handover durable) {
    filling.clear();
    all.forEach(job -> job.handOver(durable));
    all.removeIf(job -> job.open() == 0);
  }

  long firstOpenEpoch() {
    return all.stream().mapToLong(Job::firstOpenEpoch).min().orElse(Epochs.FOREVER);
  }

  List<String> auditSleepers() {
    return all.stream().flatMap(Job::oversleepers).toList();
  }

  /** By rule, how many declined instances have not been answered through this epoch. */
  Map<SlowLanes.Rule, Long> lateAtSettlers(long epoch) {
    Map<SlowLanes.Rule, Long> late = new LinkedHashMap<>();
    all.forEach(job -> job.forEachLateAtASettler(epoch, rule -> late.merge(rule, 1L, Long::sum)));
    return late;
  }

  void countWaits(long epoch, Waits waits) {
    all.forEach(job -> job.countWaits(epoch, waits));
  }
}
