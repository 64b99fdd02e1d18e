package obligo.testbed.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import obligo.formats.BatchJson;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.language.WorkloadFolder;
import obligo.model.Topology;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.CentralEstimate;
import obligo.node.baseline.TraceBaseline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CentralEstimateTest {
  private static final int EPOCHS_BETWEEN_LOOKS = 30;

  @Test
  void aFewWeighedBatchesComeCloseToWeighingThemAll(@TempDir Path path) throws IOException {
    var workload = new Meridian(new Sizing(Variant.MERIDIAN, 8, 10_000, 200, 12, 1), 0);
    Folders.writeRules(workload, path);
    Folders.writeTrace(workload, path, () -> {});
    WorkloadFolder folder = WorkloadFolder.load(path);
    long central = 0;
    long lean = 0;
    for (String node : folder.topology().nodes()) {
      List<String> lines = Files.readAllLines(folder.path().resolve("trace/" + node + ".jsonl"));
      CentralEstimate.Totals seen = watch(folder, lines, true);
      CentralEstimate.Totals bare = watch(folder, lines, false);

      assertThat(seen.bareEvents()).isZero();
      assertThat(bare.bareEvents()).isPositive();
      assertThat(bare.centralBytes()).isLessThan(seen.centralBytes());
      central += seen.centralBytes();
      lean += seen.leanCentralBytes();
    }

    Baseline exact = TraceBaseline.of(folder);
    assertThat(central).isCloseTo(exact.centralBytes(), withinPercentage(5));
    assertThat(lean).isCloseTo(exact.leanCentralBytes(), withinPercentage(5));
  }

  @Test
  void aBatchIsWeighedThoughAFieldThatItsPayloadDoesNotFitWasAddedSince() {
    var topology = new Topology(List.of("a"), Map.of());
    RuleSet before = Rules.compile("event sale(id: int)", topology);
    RuleSet after = Rules.compile("event sale(id: int, fee: int?)", topology);
    byte[] request =
        "{'node':'a','epoch':0,'events':[{'type':'sale','id':1,'fee':'none'}]}"
            .replace('\'', '"')
            .getBytes(UTF_8);
    var estimate = new CentralEstimate(() -> after);
    estimate.saved(
        new BatchJson(new Vocabulary(before.schema(), topology)).read(request).getFirst().batch());
    estimate.sample(request);

    assertThat(estimate.totals().bareEvents()).isEqualTo(1);
  }

  private static CentralEstimate.Totals watch(
      WorkloadFolder folder, List<String> lines, boolean inJson) {
    var format = new BatchJson(new Vocabulary(folder.ruleSet().schema(), folder.topology()));
    var estimate = new CentralEstimate(folder::ruleSet);
    for (int epoch = 0; epoch < lines.size(); epoch++) {
      byte[] request = lines.get(epoch).getBytes(UTF_8);
      estimate.saved(format.read(request).getFirst().batch());
      if (inJson) {
        estimate.sample(request);
      }
      if ((epoch + 1) % EPOCHS_BETWEEN_LOOKS == 0) {
        estimate.totals();
      }
    }
    return estimate.totals();
  }
}
