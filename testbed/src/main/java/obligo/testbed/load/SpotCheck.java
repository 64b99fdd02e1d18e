package obligo.testbed.load;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.model.Verdict;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Trace;

/**
 * Holds a random sample of each kind of verdict against the oracle, which reads whole windows and
 * would take hours over them all. It cannot see that a verdict is missing.
 */
final class SpotCheck {
  private static final int SAMPLED_OF_A_KIND = 2_000;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Noted(Instance instance, Verdict verdict, long atMs) {}

  private record Checked(Noted noted, Oracle.Ruling right) {
    long delayMs() {
      return noted.atMs - right.knownAt();
    }

    boolean isWrong() {
      return right.verdict() != noted.verdict
          || (noted.verdict != Verdict.UNDECIDED && delayMs() < 0);
    }
  }

  private static final class Sample {
    final List<Noted> kept = new ArrayList<>();
    long among;
  }

  private final RuleSet rules;
  private final Trace trace;
  private final SplittableRandom random;
  private final Map<Verdict, Sample> samples = new EnumMap<>(Verdict.class);

  SpotCheck(RuleSet rules, Trace trace, long seed) {
    this.rules = rules;
    this.trace = trace;
    this.random = new SplittableRandom(seed);
  }

  void note(Instance instance, Verdict verdict, long atMs) {
    Sample sample = sampleOf(verdict);
    long place = random.nextLong(++sample.among);
    if (sample.kept.size() < SAMPLED_OF_A_KIND) {
      sample.kept.add(new Noted(instance, verdict, atMs));
    } else if (place < SAMPLED_OF_A_KIND) {
      sample.kept.set((int) place, new Noted(instance, verdict, atMs));
    }
  }

  Load.Marks marks() {
    List<Checked> checked = checkAsManyAsThereIsTimeFor();
    List<String> wrong = checked.stream().filter(Checked::isWrong).map(this::describe).toList();
    String verdicts =
        String.format(
            Locale.ROOT,
            "verdicts: %,d met, %,d broken, %,d undecided; wrong in a sample of %,d: %,d %s",
            sampleOf(Verdict.MET).among,
            sampleOf(Verdict.BROKEN).among,
            sampleOf(Verdict.UNDECIDED).among,
            checked.size(),
            wrong.size(),
            wrong.stream().limit(5).toList());
    return new Load.Marks(
        samples.values().stream().mapToLong(sample -> sample.among).sum(),
        wrong.size(),
        String.join(
            "\n",
            verdicts,
            "delay:    met    " + delays(checked.stream(), Verdict.MET),
            "          broken " + delays(checked.stream(), Verdict.BROKEN)));
  }

  private List<Checked> checkAsManyAsThereIsTimeFor() {
    List<Noted> sampled = new ArrayList<>();
    samples.values().forEach(sample -> sampled.addAll(sample.kept));
    Collections.shuffle(sampled, random);
    long startNanos = System.nanoTime();
    return sampled.parallelStream()
        .filter(_ -> System.nanoTime() - startNanos < PATIENCE.toNanos())
        .map(this::check)
        .toList();
  }

  private Checked check(Noted noted) {
    var oracle = new Oracle(rules, trace, (_, epoch) -> LoadRun.endOfEpochMs(epoch));
    return new Checked(noted, oracle.rule(noted.instance));
  }

  private String delays(Stream<Checked> checked, Verdict verdict) {
    List<Checked> sorted =
        checked
            .filter(each -> each.noted.verdict == verdict && !each.isWrong())
            .sorted(comparingLong(Checked::delayMs))
            .toList();
    return sorted.isEmpty()
        ? "none"
        : "p50 %d ms, p99 %d, max %d: %s"
            .formatted(
                sorted.get(sorted.size() / 2).delayMs(),
                sorted.get(sorted.size() * 99 / 100).delayMs(),
                sorted.getLast().delayMs(),
                describe(sorted.getLast()));
  }

  private String describe(Checked checked) {
    return checked.noted.instance.describe(rules);
  }

  private Sample sampleOf(Verdict verdict) {
    return samples.computeIfAbsent(verdict, _ -> new Sample());
  }
}
