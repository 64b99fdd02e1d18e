package obligo.testbed.bench.check;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.testbed.bench.check.VerdictRecord.Arrival;
import obligo.testbed.bench.plan.Phases;
import obligo.testbed.oracle.Digest;
import obligo.testbed.oracle.IndexedOracle;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Rulings;
import obligo.testbed.workload.Sizing;

/**
 * Checks a {@link VerdictRecord}: all its verdicts by their checksum, and the sampled ones singly,
 * which also gives their delays. A checksum shows that something is wrong but not how much, so when
 * the counts of what is wrong are not zero, they are only lower bounds.
 */
public final class RecordCheck {
  private record Judged(Arrival arrival, Optional<Oracle.Ruling> right) {}

  private record OwnerAndStep(int node, int step) {}

  private final VerdictRecord record;
  private final Phases phases;
  private final Delays delays;
  private final Map<OwnerAndStep, Late> late = new HashMap<>();
  private final List<String> examples = new ArrayList<>();
  private long wrongInSample;
  private long wrongChecksums;
  private long missing;
  private long extra;
  private long early;

  public RecordCheck(VerdictRecord record, Phases phases) {
    this.record = record;
    this.phases = phases;
    this.delays = new Delays(phases);
  }

  /** Says whether the verdicts have this checksum. If not, one of them counts as wrong. */
  public boolean compareWith(String expectedChecksum) {
    String checksum = record.digest().checksum();
    boolean same = checksum.equalsIgnoreCase(expectedChecksum);
    if (!same) {
      wrongChecksums = 1;
      note("the checksum is " + checksum + ", and not " + expectedChecksum);
    }
    return same;
  }

  /**
   * Judges and times the sample. Unless the verdicts have the expected checksum, the oracle also
   * judges every instance, which takes much longer.
   */
  public void compareWith(IndexedOracle oracle, RuleSet rules, Optional<String> expectedChecksum) {
    compareSampleWith(oracle, rules);
    if (expectedChecksum.isEmpty() || !compareWith(expectedChecksum.get())) {
      compareWith(oracle.digest(), rules);
    }
  }

  /** Judges and times the sample, and says nothing of the other verdicts. */
  public void compareSampleWith(Rulings oracle, RuleSet rules) {
    if (record.digest().rules() != rules.rules().size()) {
      throw new BadInput("the folder's rules are not those of the run");
    }
    record.arrivals().collect(groupingBy(it -> it.instance().rule())).values().stream()
        .flatMap(RecordCheck::inRuns)
        .toList()
        .parallelStream()
        .map(run -> judge(run, oracle))
        .forEachOrdered(run -> run.forEach(each -> take(each, rules, oracle.endsEpochsAhead())));
  }

  public Assessment assessment() {
    Findings counts = record.counts();
    var histograms = new Histograms();
    delays.addTo(histograms);
    long mistaken = Math.max(wrongInSample, wrongChecksums - missing - extra);
    var amiss =
        new Findings(missing - extra, 0, 0, 0, 0, mistaken, missing, extra, 0, early, examples);
    return new Assessment(
        counts.plus(amiss),
        histograms,
        late.values().stream().sorted(Comparator.comparing(Late::owner)).toList(),
        Optional.of(record.digest().checksum()));
  }

  /** A broad rule has most of the sample, so it is cut up for the cores to share. */
  private static Stream<List<Arrival>> inRuns(List<Arrival> ofOneRule) {
    return ofOneRule.stream().gather(Gatherers.windowFixed(1_000));
  }

  private static List<Judged> judge(List<Arrival> ofOneRule, Rulings oracle) {
    var judge = oracle.judgeOf(ofOneRule.getFirst().instance().rule());
    return ofOneRule.stream().map(it -> new Judged(it, judge.apply(it.instance()))).toList();
  }

  private void take(Judged judged, RuleSet rules, boolean mayBeEarly) {
    Instance instance = judged.arrival.instance();
    Verdict verdict = judged.arrival.verdict();
    Optional<Verdict> right = judged.right.map(Oracle.Ruling::verdict);
    if (!right.equals(Optional.of(verdict))) {
      wrongInSample++;
      String instead = right.map(String::valueOf).orElse("no instance");
      note(verdict + " for " + instead + ": " + instance.describe(rules));
      return;
    }
    long decidable = judged.right.orElseThrow().knownAt();
    long millis = judged.arrival.atMs() - (decidable + 1) * Sizing.EPOCH_MICROS / 1000;
    // A batch with "through" seals epochs that have not ended yet, and verdicts may rest on those.
    early += millis < 0 && !mayBeEarly ? 1 : 0;
    long epoch = Math.min(decidable, phases.epochs() - 1);
    delays.verdict(epoch, verdict, Delays.Need.INDEPENDENT, Math.max(0, millis));
    String owner = instance.triggered() ? rules.topology().nodes().get(instance.node()) : "no node";
    delays.atNode(Delays.Measure.DELAY_AT_NODE, owner, epoch, millis);
    if (millis > Late.PROMISED_MS) {
      late.merge(
          new OwnerAndStep(instance.node(), phases.stepOf(epoch)),
          new Late(owner, 1, millis, epoch, instance.rule(), instance.epoch(), instance.index()),
          Late::plus);
    }
  }

  private void compareWith(Digest right, RuleSet rules) {
    Digest came = record.digest();
    long differing = 0;
    for (int rule = 0; rule < right.rules(); rule++) {
      long surplus = came.instancesOf(rule) - right.instancesOf(rule);
      missing += Math.max(0, -surplus);
      extra += Math.max(0, surplus);
      if (surplus != 0 || came.checksumOf(rule) != right.checksumOf(rule)) {
        differing++;
        note(
            "%s has the wrong checksum, with %d verdicts for %d instances"
                .formatted(
                    rules.rules().get(rule).name(),
                    came.instancesOf(rule),
                    right.instancesOf(rule)));
      }
    }
    wrongChecksums = Math.max(wrongChecksums, differing);
  }

  private void note(String example) {
    if (examples.size() < Findings.MOST_EXAMPLES) {
      examples.add(example);
    }
  }
}
