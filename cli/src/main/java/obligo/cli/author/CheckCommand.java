package obligo.cli.author;

import static obligo.cli.Words.counted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import obligo.cli.Subcommand;
import obligo.cli.UsersFolder;
import obligo.cli.plan.Outlines;
import obligo.cli.plan.RuleOutline;
import obligo.cli.traffic.Floorplan;
import obligo.cli.traffic.TrafficPrediction;
import obligo.formats.Json;
import obligo.language.FolderListing;
import obligo.language.RuleSet;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Settings;
import obligo.node.deployment.StorageAssumptions;
import obligo.sources.settings.Assumption;
import obligo.sources.settings.ClockWarnings;
import obligo.sources.settings.Sources;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo check}. */
@Command(
    name = "check",
    description =
        "Check a folder's rules against its topology, and compile them as a cluster would.",
    footer = {
      "",
      "Examples:",
      "  ./obligo check examples/response",
      "  ./obligo check examples/chain --plan",
      "  ./obligo check my-rules --plan --sample --deployment deployment.json"
    })
public final class CheckCommand implements Subcommand {
  /** Which hub owns a rule is the same in every cluster that has two partitions or more. */
  private static final Layout HUBS = new Layout(List.of(), 2);

  private static final int MOST_WARNINGS = 20;

  @Parameters(paramLabel = "FOLDER", description = "Holds topology.json and the rules.")
  Path folder = Path.of("");

  @Option(
      names = "--plan",
      description = "Say where each rule is judged, what travels, and whether it can stay cheap.")
  boolean plan;

  @Option(names = "--rule", paramLabel = "NAME", description = "Give the plan of just this rule.")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--sample",
      description =
          "Also predict each join's bytes, and those between sites, from the folder's trace/.")
  boolean sample;

  @Option(
      names = "--deployment",
      paramLabel = "FILE",
      description =
          "Name what its placement assumes, and predict for its sites, partitions and settings. Default: four sites.")
  @Nullable Path deploymentFile;

  @Override
  public Integer call() throws IOException {
    WorkloadFolder workload = UsersFolder.load(folder);
    RuleSet rules = workload.ruleSet();
    Sources sources = Sources.of(workload);
    var _ = sources.settingsFilesIn(workload.path());
    warn(ClockWarnings.of(sources, rules));
    if (deploymentFile != null) {
      new StorageAssumptions(DeploymentFile.read(deploymentFile))
          .lines()
          .forEach(System.err::println);
    }
    boolean predicts =
        sample
            || (deploymentFile != null
                && sources.isEmpty()
                && Files.exists(FolderListing.entry(folder, "trace")));
    if (plan || predicts || !names.isEmpty()) {
      System.out.print(PlanText.of(chosen(Outlines.of(rules, HUBS))));
      if (predicts) {
        System.out.print(PredictionText.of(predict(workload), names));
      }
      return 0;
    }

    System.out.printf(
        "ok: %s, %s and %s, on %s%n",
        counted(rules.rules().size(), "rule"),
        counted(rules.schema().types().size(), "event"),
        counted(rules.states().size(), "state"),
        counted(rules.topology().nodes().size(), "node"));
    SequencedMap<String, List<Assumption>> assumptions = new LinkedHashMap<>();
    sources.all().forEach(source -> assumptions.put(source.at(), Assumption.of(source)));
    System.out.print(Assumption.describe(assumptions));
    return 0;
  }

  private static void warn(List<String> aboutClocks) {
    if (!aboutClocks.isEmpty()) {
      System.err.println("warning: these windows compare the clocks of different writers");
    }
    aboutClocks.stream().limit(MOST_WARNINGS).forEach(line -> System.err.println("  " + line));
    if (aboutClocks.size() > MOST_WARNINGS) {
      System.err.println("  and " + (aboutClocks.size() - MOST_WARNINGS) + " more");
    }
  }

  private TrafficPrediction predict(WorkloadFolder workload) throws IOException {
    Floorplan floorplan;
    Settings settings = Settings.DEFAULT;
    if (deploymentFile != null) {
      Deployment deployment = DeploymentFile.read(deploymentFile);
      floorplan = Floorplan.of(deployment, workload);
      settings = deployment.settings();
    } else {
      floorplan = Floorplan.of(workload);
    }
    return TrafficPrediction.of(
        workload,
        floorplan,
        settings,
        epochs -> System.err.println("ran " + epochs + " epochs of the sample"));
  }

  private List<RuleOutline> chosen(List<RuleOutline> all) {
    return names.isEmpty() ? all : names.stream().map(name -> named(name, all)).toList();
  }

  private static RuleOutline named(String name, List<RuleOutline> all) {
    return all.stream()
        .filter(each -> each.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new BadInput("there is no rule " + Json.quote(name)));
  }
}
