package obligo.testbed.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.WorkloadFolder;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.Collector;
import obligo.node.baseline.TraceBaseline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class MeridianTest {
  private static final Meridian FULL_SIZE =
      new Meridian(new Sizing(Variant.MERIDIAN, 400, 2_000_000, 5000, 300, 1));

  @Test
  void hasTheStatedNumberOfDistinctRulesInEachFamily() {
    var counts = FULL_SIZE.policies().stream().collect(groupingBy(Policy::family, counting()));
    counts.forEach((family, count) -> assertThat(count).isEqualTo(family.rulesAtFullSize));
    assertThat(FULL_SIZE.rules().rules().stream().map(r -> List.of(r.trigger(), r.formula())))
        .hasSize(5000)
        .doesNotHaveDuplicates();
  }

  @Test
  void theBusiestOf384RegionsStartsAboutSixPercentOfPayments() {
    assertThat(FULL_SIZE.topology().members("settlement").orElseThrow()).hasSize(16);
    long started =
        sheets(FULL_SIZE, 0, 10)
            .flatMap(MeridianTest::events)
            .filter(is(Events.AUTHORISED))
            .count();
    assertThat(started / 500_000.0).isBetween(0.055, 0.065);
  }

  @Test
  void centralForwardingCostsAbout51BytesAnEventAnd22IfLean() {
    Collector collector = new Collector(FULL_SIZE.rules());
    Baseline sum =
        IntStream.iterate(19, node -> node < 400, node -> node + 20)
            .mapToObj(node -> sheets(FULL_SIZE, node, 20).skip(15))
            .flatMap(sheets -> sheets.map(sheet -> sheet.weigh(collector)))
            .reduce(Baseline.ZERO, Baseline::plus);
    assertThat(1.0 * sum.centralBytes() / sum.events()).isCloseTo(51, withinPercentage(6));
    assertThat(1.0 * sum.leanCentralBytes() / sum.events()).isCloseTo(22, withinPercentage(10));
  }

  @ParameterizedTest
  @CsvSource({"MERIDIAN,5000", "MERIDIAN,100", "HOLDS_ONLY,1000", "SCATTERED,500"})
  void aPaymentTriggersAboutTenInstancesOfWhichFewAreBroken(Variant variant, int rules) {
    Meridian workload = new Meridian(new Sizing(variant, 20, 16_000, rules, 20, 2));
    long[] verdicts = new long[Verdict.values().length];
    long events = 0;
    long holds = 0;
    for (int node = 0; node < 20; node++) {
      NodeOracle oracle = workload.oracle();
      for (Sheet sheet : sheets(workload, node, 200).toList()) {
        oracle.judge(sheet, (_, _, verdict, _, _, _) -> verdicts[verdict.ordinal()]++);
        events += sheet.entries().size();
        holds += events(sheet).filter(is(Events.HOLD)).count();
      }
    }
    double instances = verdicts[0] + verdicts[1] + verdicts[2];
    assertThat(events / 20.0).isCloseTo(16_000, withinPercentage(4));
    assertThat(instances / holds).isBetween(10.0, 10.8);
    assertThat(verdicts[Verdict.BROKEN.ordinal()] / instances).isBetween(0.0001, 0.001);
  }

  @Test
  void theRulesOfAbsenceCoverAQuarterOfHoldsAndThoseOfOriginATwentiethOfCaptures() {
    assertThat(covered(Family.WITHIN_AMOUNT, 0)).isBetween(0.24, 0.26);
    assertThat(covered(Family.WAS_HELD, 399)).isBetween(0.045, 0.055);
  }

  @ParameterizedTest
  @EnumSource
  void nodesThatGenerateAloneAgreeOnEveryPayment(Variant variant) {
    Meridian workload = new Meridian(new Sizing(variant, 6, 4000, 20, 5, 3));
    Set<List<Object>> sent = new HashSet<>();
    Set<List<Object>> foreseen = new HashSet<>();
    for (int node = 0; node < 6; node++) {
      for (Entry entry : sheets(workload, node, 50).flatMap(s -> s.entries().stream()).toList()) {
        if (entry.payload() != null) {
          sent.add(List.of(node, entry.epoch(), entry.event()));
          entry.related().stream()
              .filter(other -> other.epoch() < 50)
              .forEach(other -> foreseen.add(List.of(other.node(), other.epoch(), other.event())));
        }
      }
    }
    assertThat(sent.size()).isGreaterThan(10_000);
    assertThat(sent.equals(foreseen)).isTrue();
  }

  @Test
  void paymentsHaveTheStatedMix() {
    List<Entry> holds = new ArrayList<>();
    sheets(FULL_SIZE, 0, 40)
        .forEach(
            s ->
                s.entries().stream()
                    .filter(e -> e.event().type() == Events.HOLD)
                    .forEach(holds::add));
    Map<Object, Double> shares = new HashMap<>();
    for (Entry hold : holds) {
      Event event = hold.event();
      boolean released = hold.related().stream().anyMatch(e -> e.event().type() == Events.RELEASE);
      Stream.of(Events.channel(event), Events.currency(event), Events.settle(event), released)
          .forEach(value -> shares.merge(value, 1.0 / holds.size(), Double::sum));
    }
    Map.of("pos", .5, "web", .3, "app", .18, "wire", .02, "USD", .9, 384, .803, true, .1)
        .forEach((of, share) -> assertThat(shares.get(of)).isCloseTo(share, withinPercentage(5)));
  }

  @Test
  void aWrittenFolderWeighsTheSameAsTheWorkload(@TempDir Path folder) throws IOException {
    Meridian workload = new Meridian(new Sizing(Variant.MERIDIAN, 5, 2000, 50, 3, 4));
    Folders.writeRules(workload, folder);
    Folders.writeTrace(workload, folder, () -> {});
    Collector collector = new Collector(workload.rules());
    assertThat(TraceBaseline.of(WorkloadFolder.load(folder)))
        .isEqualTo(
            IntStream.range(0, 5)
                .boxed()
                .flatMap(node -> sheets(workload, node, 30))
                .map(sheet -> sheet.weigh(collector))
                .reduce(Baseline.ZERO, Baseline::plus));
  }

  private static double covered(Family family, int node) {
    var rules = FULL_SIZE.policies().stream().filter(p -> p.family() == family).toList();
    return sheets(FULL_SIZE, node, 20)
        .flatMap(MeridianTest::events)
        .filter(is(family.trigger))
        .mapToInt(event -> rules.stream().anyMatch(p -> p.narrowing().admits(event)) ? 1 : 0)
        .average()
        .orElseThrow();
  }

  private static Stream<Sheet> sheets(Meridian workload, int node, int epochs) {
    return Stream.generate(workload.ledger(node)::next).limit(epochs);
  }

  private static Stream<Event> events(Sheet sheet) {
    return sheet.batch().events().stream();
  }

  private static Predicate<Event> is(int type) {
    return event -> event.type() == type;
  }
}
