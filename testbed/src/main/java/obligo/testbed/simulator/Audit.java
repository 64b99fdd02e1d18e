package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import obligo.cli.traffic.Sites;
import obligo.formats.EvidenceTexts;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Evidence;
import obligo.model.Position;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Reign;
import obligo.testbed.oracle.Trace;
import org.jspecify.annotations.Nullable;

/** Holds what a run logged under one version, and when, against each {@link Invariant}. */
final class Audit {
  private static final long PROMISED_MS = 5L * Ledger.EPOCH_MS;

  /** To route around a silent node; and for undecided, which has no promised delay. */
  private static final long ALLOWANCE_MS = 1_000;

  /** Each costs a trace of its own, so only so many of a run's undecided verdicts are tried. */
  private static final int MOST_FUTURES = 40;

  private static final int QUIET_EPOCHS = 200;

  /** A verdict in the log, with the time of its commit. */
  record Logged(Instance instance, Verdict verdict, @Nullable Evidence evidence, long atMs) {}

  private final Scenario scenario;
  private final Reign reign;
  private final RuleSet ruleSet;
  private final List<Ledger> ledgers;
  private final Trace trace;
  private final Oracle asSaved;
  private final Oracle asPaced;
  private final Oracle byEpoch;
  private final Oracle asKept;
  private final List<Violation> violations = new ArrayList<>();

  Audit(Scenario scenario, Reign reign, List<Ledger> ledgers) {
    this.scenario = scenario;
    this.reign = reign;
    this.ruleSet = reign.version().ruleSet();
    this.ledgers = ledgers;
    this.trace = new Trace(scenario.workload().batches());
    this.asSaved = new Oracle(ruleSet, trace, (node, epoch) -> ledgers.get(node).savedAtMs(epoch));
    this.byEpoch = new Oracle(ruleSet, trace, Knowledge.BY_EPOCH);
    this.asKept =
        new Oracle(
            ruleSet,
            trace.forgettingBefore(reign.version().starts().keptFrom()),
            Knowledge.BY_EPOCH);
    Knowledge paced = (node, epoch) -> ledgers.get(node).endOfEpochMs(epoch);
    this.asPaced = new Oracle(ruleSet, trace, silentNode().map(paced::without).orElse(paced));
  }

  private Optional<Integer> silentNode() {
    return scenario.trouble().faults().stream()
        .filter(_ -> scenario.mode().isSilent())
        .map(fault -> ((Fault.Crash) fault.kind()).participant())
        .findFirst();
  }

  List<Violation> check(List<Logged> log) {
    Set<Instance> awaited = new LinkedHashSet<>(reign.instances(asSaved.instances()));
    Set<Instance> decided = new HashSet<>();
    List<Logged> undecided = new ArrayList<>();
    for (Logged logged :
        log.stream().filter(each -> reign.covers(each.instance().epoch())).toList()) {
      if (!decided.add(logged.instance())) {
        report(Invariant.EXACTLY_ONE_VERDICT, logged, "but it has a verdict already");
      } else if (!awaited.remove(logged.instance())) {
        violations.add(new Violation(Invariant.EXACTLY_ONE_VERDICT, "no such instance: " + logged));
      } else if (isRetired(logged)) {
        checkEvidence(logged);
        checkRetiredOnTime(logged);
      } else if (lacksHistory(logged)) {
        checkEvidence(logged);
      } else if (isRight(logged)) {
        checkEvidence(logged);
        checkDelay(logged);
        if (logged.verdict() == Verdict.UNDECIDED) {
          undecided.add(logged);
        }
      }
    }
    for (int i = 0; i < undecided.size(); i += undecided.size() / MOST_FUTURES + 1) {
      checkNoFutureDecides(undecided.get(i));
    }
    awaited.stream()
        .limit(MOST_FUTURES)
        .forEach(
            instance -> report(Invariant.NOTHING_SAVED_IS_DROPPED, instance, "has no verdict"));
    return violations;
  }

  /** Whether it is undecided because its rule is gone, and the epochs before that left it open. */
  private boolean isRetired(Logged logged) {
    long lastChance = reign.lastChance(logged.instance());
    if (logged.verdict() != Verdict.UNDECIDED || lastChance == Epochs.FOREVER) {
      return false;
    }
    Oracle.Ruling right = byEpoch.rule(logged.instance());
    return right.verdict() == Verdict.UNDECIDED || right.knownAt() > lastChance;
  }

  /** Whether it is undecided, and what the journals had to keep leaves it open. */
  private boolean lacksHistory(Logged logged) {
    if (logged.verdict() != Verdict.UNDECIDED || !reign.mayLackHistory(logged.instance())) {
      return false;
    }
    Oracle.Ruling right = asKept.rule(logged.instance());

    return right.verdict() == Verdict.UNDECIDED
        || right.knownAt() > reign.lastChance(logged.instance());
  }

  private void checkRetiredOnTime(Logged logged) {
    long lastChance = reign.lastChance(logged.instance());
    long endedMs =
        ledgers.stream().mapToLong(each -> each.endOfEpochMs(lastChance)).max().orElse(0);
    if (scenario.mode().isHealthy() && logged.atMs() > endedMs + PROMISED_MS + ALLOWANCE_MS) {
      report(Invariant.UNDECIDED_IS_NOT_OVERDUE, logged, "though its rule ended at " + endedMs);
    }
  }

  private boolean isRight(Logged logged) {
    Oracle.Ruling right = asSaved.rule(logged.instance());
    if (right.verdict() != logged.verdict()) {
      report(Invariant.VERDICTS_ARE_RIGHT, logged, "which is wrong");
      return false;
    }
    if (right.verdict() != Verdict.UNDECIDED && logged.atMs() < right.knownAt()) {
      report(Invariant.VERDICTS_ARE_PROVEN, logged, "before its proof at " + right.knownAt());
    }
    return true;
  }

  private void checkEvidence(Logged logged) {
    Evidence evidence = logged.evidence();
    if (evidence != null
        && evidence.trigger() != null
        && !evidence.trigger().equals(EvidenceTexts.cut(asSaved.triggerOf(logged.instance())))) {
      report(Invariant.EVIDENCE_IS_TRUE, logged, "with the wrong trigger " + evidence.trigger());
    }
  }

  private void checkDelay(Logged logged) {
    if (!scenario.mode().isTimed()) {
      return;
    }
    Oracle.Ruling ruling = asPaced.rule(logged.instance());
    // A node that closed long ago may prove a verdict before its version has even been proposed.
    long dueMs = Math.max(ruling.knownAt(), Ledger.endMs(reign.version().start()));
    long delayMs = logged.atMs() + Sites.SERVE_MS - dueMs;
    boolean decidable = ruling.verdict() != Verdict.UNDECIDED;
    boolean healthy = scenario.mode().isHealthy();
    String late = "a delay of " + delayMs + " ms";
    if (healthy && decidable && delayMs > PROMISED_MS) {
      report(Invariant.VERDICTS_ARE_ON_TIME, logged, late);
    } else if (healthy && delayMs > PROMISED_MS + ALLOWANCE_MS) {
      report(Invariant.UNDECIDED_IS_NOT_OVERDUE, logged, late);
    } else if (decidable && delayMs > PROMISED_MS + ALLOWANCE_MS) {
      report(Invariant.SILENCE_DELAYS_NOTHING_ELSE, logged, late);
    }
  }

  /** Tries two ways in which the ledgers could have gone on, when the verdict was logged. */
  private void checkNoFutureDecides(Logged logged) {
    for (boolean quiet : List.of(true, false)) {
      List<List<Batch>> other = new ArrayList<>();
      for (int node = 0; node < ledgers.size(); node++) {
        other.add(anotherFuture(node, logged.atMs(), quiet));
      }
      Instance instance = logged.instance();
      if (instance.triggered()
          && ledgers.get(instance.node()).savedAtMs(instance.epoch()) > logged.atMs()) {
        report(Invariant.UNDECIDED_IS_NOT_EARLY, logged, "before its own epoch was saved");
        return;
      }
      Verdict then =
          new Oracle(ruleSet, new Trace(other), Knowledge.BY_EPOCH).rule(instance).verdict();
      if (then != Verdict.UNDECIDED) {
        report(Invariant.UNDECIDED_IS_NOT_EARLY, logged, "when it could still have been " + then);
        return;
      }
    }
  }

  /** What was saved by a time, and then either nothing or the real events, all of it sealed. */
  private List<Batch> anotherFuture(int node, long timeMs, boolean quiet) {
    List<Batch> real = scenario.workload().batches().get(node);
    int saved = ledgers.get(node).batchesSavedBy(timeMs);
    if (saved == real.size()) {
      return real;
    }
    List<Batch> other = new ArrayList<>(real.subList(0, saved));
    for (Batch batch : quiet ? List.<Batch>of() : real.subList(saved, real.size())) {
      Batch.End end = batch.end() == Batch.End.GAP ? Batch.End.SEAL : batch.end();
      other.add(
          new Batch(
              batch.epoch(), batch.offset(), batch.events(), end, batch.through(), false, false));
    }
    Position at = other.isEmpty() ? Position.START : other.getLast().next();
    long through = (long) trace.length() + QUIET_EPOCHS;
    other.add(new Batch(at.epoch(), at.offset(), List.of(), Batch.End.SEAL, through, true, false));
    return other;
  }

  private void report(Invariant invariant, Logged logged, String what) {
    report(
        invariant,
        logged.instance(),
        "was logged %s at %d ms, %s".formatted(logged.verdict(), logged.atMs(), what));
  }

  private void report(Invariant invariant, Instance instance, String what) {
    Oracle.Ruling right = byEpoch.rule(instance);
    String when = right.knownAt() == Knowledge.NEVER ? "the close" : "epoch " + right.knownAt();
    violations.add(
        new Violation(
            invariant,
            "%s %s. It is %s by %s.\n  %s (version %d, from epoch %d)"
                .formatted(
                    instance.describe(ruleSet),
                    what,
                    right.verdict(),
                    when,
                    textOf(instance),
                    reign.version().number(),
                    reign.version().start())));
  }

  private String textOf(Instance instance) {
    return ruleSet
        .sources()
        .getFirst()
        .text()
        .lines()
        .filter(line -> line.startsWith("rule "))
        .toList()
        .get(instance.rule());
  }
}
