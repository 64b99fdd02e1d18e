package obligo.engine.durable.owner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import obligo.engine.durable.rows.AskedRows;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Weight;
import obligo.engine.late.Relocation;
import obligo.engine.paths.PathMeter;
import obligo.engine.paths.WorkPath;
import obligo.engine.rules.Plans;
import obligo.language.Abandonments;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Formula;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.planner.RulePlan;
import obligo.protocol.InstanceId;
import obligo.verdicts.pending.Decisions;
import obligo.verdicts.pending.Doubts;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.LostVerdicts;
import org.jspecify.annotations.Nullable;

/** Judges a stored instance. It then sets its deadlines and writes its rows, or deletes them. */
final class Judge {
  /** An instance is folded once it has so many matches, and then whenever they have doubled. */
  private static final int LEAST_MATCHES_TO_FOLD = 16;

  /** To read so many members or gaps costs as much as one match. */
  private static final int MEMBERS_A_MATCH = 8;

  private static final String NEVER_ASKED =
      "an earlier release stored it without asking a node that it reads";

  /** Its basis holds only until the judgement is finished. */
  record Decision(Verdict verdict, Evidence evidence, Doubts.Basis basis) {
    Decision(Verdict verdict, Evidence evidence) {
      this(verdict, evidence, Doubts.Basis.USUAL);
    }

    /** It closes an instance, and the log gives out no verdict. */
    static final Decision RETRACTION = new Decision(Verdict.UNDECIDED, Decisions.RETRACTED);
  }

  private final int owner;
  private final Plans plans;
  private final PathMeter paths;
  private final PendingInstances pending;
  private final LostVerdicts lost;
  private final InstanceTable instances;
  private final StoredSteps steps;
  private final Deadlines deadlines;
  private final WaitingMatches waiting;
  private final Evaluator evaluator = new Evaluator();
  private final StoredFacts known;
  private final Facts facts;
  private long standInsBefore;

  /** Present if the facts of the instance that is being judged have had late events moved. */
  private Doubts.@Nullable Basis moved;

  Judge(
      DurableContext context,
      PendingInstances pending,
      LostVerdicts lost,
      InstanceTable instances,
      AskedSources sources,
      StoredSteps steps,
      Deadlines deadlines) {
    owner = context.node();
    plans = context.plans();
    paths = context.paths();
    this.pending = pending;
    this.lost = lost;
    this.instances = instances;
    this.steps = steps;
    this.deadlines = deadlines;
    waiting = sources.waiting();
    known = new StoredFacts(context, instances.reports(), sources, steps.forerunners());
    facts = known.facts;
  }

  /** Returns null if the instance stays open. */
  @Nullable Decision judge(StoredInstance instance) {
    paths.took(WorkPath.STORE);
    standInsBefore = facts.workOnStandIns();
    moved = null;
    waiting.giveNext(instance);
    Map<StoredSteps.Subject, StoredInstance> ownSteps =
        instance.rule.steps().isEmpty() ? Map.of() : steps.askedOf(instance);
    waiting.spilled().giveNext(instance, ownSteps.values());
    StoredSteps.Finder stepOf = steps.finder(instance, ownSteps);
    Decision decision = isInDoubt(instance) ? decideAsOfTheLoss(instance, stepOf) : null;
    if (decision == null && !isInDoubt(instance)) {
      decision = decide(instance, stepOf);
    }
    int stepsBefore = known.steps.size();
    if (decision == null) {
      foldIfLarge(instance, stepOf);
    }
    if (known.steps.size() < stepsBefore) {
      // The answer for a step that has gone may be what was to have it judged again.
      decision = decide(instance, stepOf);
    }
    if (decision != null) {
      ownSteps.values().forEach(steps::end);
      steps.end(instance);
    } else {
      known.releaseFacts();
      boolean hasRoomAgain =
          waiting.spilled().noteJudged(instance, write(instance, ownSteps.values()));
      if (waiting.admit(instance, known.awaited) || hasRoomAgain) {
        steps.forerunners().wake(instance.id);
      }
    }
    return decision;
  }

  /** Ends the last judgement, and returns what it cost, in readings of a small row. */
  int finish() {
    long small =
        known.matches
            + known.membersAndGaps / MEMBERS_A_MATCH
            + facts.workOnStandIns()
            - standInsBefore;
    int work = 1 + known.steps.size() + (int) (small / Weight.WORK_A_ROW);
    known.releaseMemory();
    return work;
  }

  /** Whether it may be among the {@link LostVerdicts}. */
  private boolean isInDoubt(StoredInstance instance) {
    return lost.mayInclude(instance.id.epoch()) && instance.openThrough < lost.readThrough();
  }

  /**
   * Judges it by the epochs that a lost verdict could have read. If all of those leave it open, it
   * had none, and is no longer in doubt. A gap may hide what decided it.
   */
  private @Nullable Decision decideAsOfTheLoss(StoredInstance instance, StoredSteps.Finder stepOf) {
    if (plans.isAbandoned(instance.version, instance.id.rule(), owner, instance.id.epoch())) {
      return Decision.RETRACTION;
    }
    long last = Math.min(lastChanceOf(instance), lost.readThrough());
    var _ = gatherFacts(instance, stepOf, last);
    Forecast forecast = evaluator.forecast(instance.formula(), instance.anchor(), facts);
    if (forecast.isProved() || known.readsAGap(instance) || known.isNeverAsked) {
      return Decision.RETRACTION;
    } else if (!known.awaited.isEmpty()) {
      setDeadlines(instance, forecast.due());
    } else if (last == lastChanceOf(instance)) {
      return Decision.RETRACTION;
    } else {
      instance.openThrough = last;
      instance.isChanged = true;
    }
    return null;
  }

  private @Nullable Decision decide(StoredInstance instance, StoredSteps.Finder stepOf) {
    if (plans.isAbandoned(instance.version, instance.id.rule(), owner, instance.id.epoch())) {
      return decision(instance, Verdict.UNDECIDED, Abandonments.REASON);
    }
    long epoch = instance.anchor();
    RulePlan rule = gatherFacts(instance, stepOf, lastChanceOf(instance));
    Forecast forecast =
        withLateEvents(instance, evaluator.forecast(instance.formula(), epoch, facts));
    Verdict verdict = forecast.verdict();
    if (forecast.isProved() && verdict == Verdict.UNDECIDED && moved != null) {
      return decision(instance, verdict, Doubts.REASON);
    } else if (forecast.isProved()) {
      return decision(
          instance,
          verdict,
          verdict == Verdict.MET
              ? ""
              : plans
                  .version(instance.version)
                  .reason(rule, instance.formula(), epoch, facts, verdict));
    } else if (known.awaited.isEmpty() && lastChanceOf(instance) == Epochs.FOREVER) {
      throw new IllegalStateException(
          "All is answered for " + instance.id + ", yet it has no verdict");
    } else if (known.awaited.isEmpty()) {
      return decision(instance, Verdict.UNDECIDED, Plans.RULE_ENDED);
    } else if (known.isNeverAsked) {
      return decision(instance, Verdict.UNDECIDED, NEVER_ASKED);
    }
    setDeadlines(instance, forecast.due());
    return null;
  }

  private Forecast withLateEvents(StoredInstance it, Forecast asSaved) {
    if (!asSaved.isProved() || it.residual != null || !pending.doubts().hasAny()) {
      return asSaved;
    }
    var late =
        Relocation.of(pending, it.id.epoch(), it.delay, it.rule, it.trigger(), asSaved.verdict());
    moved = late.applyTo(facts) ? late.basis() : null;
    return moved == null ? asSaved : evaluator.forecast(it.formula(), it.anchor(), facts);
  }

  private Decision decision(StoredInstance instance, Verdict verdict, String reason) {
    boolean hasAllFacts = instance.residual == null;
    return new Decision(
        verdict,
        new Evidence(instance.trigger(), reason, instance.delay),
        moved != null
            ? moved
            : hasAllFacts
                ? Relocation.basisOf(instance.delay, instance.rule, facts)
                : new Doubts.Basis(instance.delay));
  }

  /** What is left to prove, unless it is about to get its verdict. This changes no row. */
  Optional<Formula> leftOf(StoredInstance instance) {
    if (plans.isAbandoned(instance.version, instance.id.rule(), owner, instance.id.epoch())) {
      return Optional.empty();
    }
    long epoch = instance.anchor();
    Map<StoredSteps.Subject, StoredInstance> ownSteps = steps.of(instance);
    var _ = gatherFacts(instance, (subject, _) -> ownSteps.get(subject), lastChanceOf(instance));
    return known.awaited.isEmpty()
            || evaluator.forecast(instance.formula(), epoch, facts).isProved()
        ? Optional.empty()
        : Optional.of(StoredFolding.residualOf(instance, facts).formula());
  }

  /** Returns its plan, with a lookup for each step that its matches call for. */
  private RulePlan gatherFacts(StoredInstance instance, StoredSteps.Finder stepOf, long last) {
    known.begin(instance, owner, last);
    RulePlan rule = instance.rule;
    int slot = rule.lookups().size();
    for (rule = rule.following(facts); slot < rule.lookups().size(); rule = rule.following(facts)) {
      for (; slot < rule.lookups().size(); slot++) {
        long cause = rule.steps().causes().get(slot - rule.firstStep()).epoch();
        StoredInstance step =
            stepOf.find(steps.subjectOf(instance, rule.lookups().get(slot)), cause);
        if (step != null) {
          known.addStep(step, slot);
        }
      }
    }
    return rule;
  }

  private long lastChanceOf(StoredInstance instance) {
    return plans.lastChance(instance.version, instance.id.rule());
  }

  private void setDeadlines(StoredInstance instance, long due) {
    long[] epochs =
        known.hasNewSteps
                || known.awaited.stream()
                    .anyMatch(each -> each.source().heard().through(each.row().id).most() >= due)
            ? evaluator.wakeEpochs(instance.formula(), instance.anchor(), facts)
            : new long[] {due};
    long goesOnAt = waiting.goesOnAt(instance);
    Map<AskedSource, Long> lastNeeded = new HashMap<>(2);
    known.awaited.forEach(each -> lastNeeded.merge(each.source(), each.to(), Math::max));
    StoredFacts.Awaited last = null;
    for (StoredFacts.Awaited each : known.awaited) {
      long to = Objects.requireNonNull(lastNeeded.get(each.source()));
      LongUnaryOperator next =
          through ->
              Arrays.stream(epochs)
                  .filter(epoch -> epoch > through)
                  .reduce(through < goesOnAt ? Math.min(to, goesOnAt) : to, Math::min);
      AskedRows.Row early = steps.forerunners().of(each.row().id);
      if (early != null) {
        steps
            .forerunners()
            .sleep(each.row().id, Math.min(each.to(), next.applyAsLong(early.through().least())));
      } else if (each.row().id.isBefore(each.source().heard().cursor().end())
          && !each.isLike(last)) {
        last = each;
        // One that the cursor does not include is judged when it does.
        deadlines.add(each.source(), each.lookup(), next, instance.id);
      }
    }
  }

  private void foldIfLarge(StoredInstance instance, StoredSteps.Finder stepOf) {
    boolean isLarge =
        waiting.hasHorizon(instance)
            || matchesOf(instance)
                >= Math.max(LEAST_MATCHES_TO_FOLD, 2 * instance.matchesAfterFolding);
    if (moved != null || isInDoubt(instance) || !isLarge) {
      return;
    }
    StoredFolding.fold(instance, known, paths);
    if (!known.steps.isEmpty()) {
      var _ =
          gatherFacts(instance, stepOf, lastChanceOf(instance)); // Fewer steps are called for now.
    }
    instance.matchesAfterFolding = matchesOf(instance);
  }

  private int matchesOf(StoredInstance instance) {
    int matches = instance.matches.size();
    for (StoredFacts.Answering step : known.steps) {
      matches += step.row().matches.size();
    }
    return matches;
  }

  /** A step goes once no match calls for it. Returns those that stay. */
  private List<StoredInstance> write(StoredInstance instance, Collection<StoredInstance> ownSteps) {
    List<StoredInstance> kept = new ArrayList<>();
    if (!ownSteps.isEmpty()) {
      Set<StoredInstance> calledFor =
          known.steps.stream().map(StoredFacts.Answering::row).collect(Collectors.toSet());
      for (StoredInstance step : ownSteps) {
        if (known.mayLackCauseOf(step) || calledFor.contains(step)) {
          kept.add(step);
          writeIfChanged(step);
        } else {
          steps.end(step);
        }
      }
      List<InstanceId> ids = kept.stream().map(step -> step.id).toList();
      instance.isChanged |= !ids.equals(instance.steps);
      instance.steps = ids;
    }
    writeIfChanged(instance);
    return kept;
  }

  private void writeIfChanged(StoredInstance row) {
    if (row.isChanged) {
      instances.put(row);
    }
  }
}
