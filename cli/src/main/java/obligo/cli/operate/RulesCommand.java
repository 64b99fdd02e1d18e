package obligo.cli.operate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import obligo.cli.ConnectionOptions;
import obligo.cli.Subcommand;
import obligo.client.Operator;
import obligo.formats.Json;
import obligo.formats.TopologyJson;
import obligo.language.Difference;
import obligo.language.RuleFile;
import obligo.language.RuleSetJson;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.report.ClusterStatus;
import obligo.node.report.LateStart;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleChange;
import obligo.node.report.RuleVersions;
import obligo.sources.settings.SourceChange;
import obligo.sources.settings.Sources;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo rules}. */
@Command(
    name = "rules",
    description = "Show or change the rules, events, nodes and sources of a running cluster.",
    subcommands = {RulesCommand.Apply.class, RulesCommand.Show.class},
    footer = {
      "",
      "Examples:",
      "  ./obligo rules show --data /tmp/obligo",
      "  ./obligo rules apply my-rules --data /tmp/obligo"
    })
public final class RulesCommand implements Subcommand {
  private static final String PATH = "/v1/rules";

  @Override
  public Integer call() {
    throw new BadInput("say 'rules apply' or 'rules show'; see ./obligo rules --help");
  }

  private static String lineOf(RuleVersions.LateRule late) {
    return "rule %s starts at epoch %d, when the journals hold all that it reads"
        .formatted(late.rule(), late.start());
  }

  private static Optional<String> originOf(RuleVersions.Version version) {
    return Optional.ofNullable(version.madeAt())
        .map(
            time ->
                "applied at "
                    + time
                    + (version.startsNow() ? " with --start now" : "")
                    + (version.by() == null ? "" : " by " + version.by())
                    + (version.why() == null ? "" : ": " + version.why()));
  }

  private static RuleVersions versions(Operator operator) {
    return ReportJson.read(operator.get(PATH), RuleVersions.class);
  }

  /** {@code ./obligo rules apply}. */
  @Command(
      name = "apply",
      description = "Show what would change, and change all of it or none, from one epoch on.",
      footer = {"", "Example:", "  ./obligo rules apply my-rules --data /tmp/obligo --dry-run"})
  static final class Apply implements Callable<Integer> {

    @Parameters(
        paramLabel = "FOLDER",
        description = "Holds topology.json, all the rules, and any sources.json.")
    Path folder = Path.of("");

    @Mixin ConnectionOptions cluster = new ConnectionOptions();

    @Option(
        names = "--dry-run",
        description = "Only show what would change, or why it would be refused.")
    boolean dryRun;

    @Option(
        names = "--machine",
        paramLabel = "NAME",
        description = "Where new nodes are to run, if the cluster has several machines.")
    @Nullable String machine;

    @Option(
        names = "--base",
        paramLabel = "VERSION",
        description = "Refuse unless the rules are at this version.")
    @Nullable Integer base;

    /**
     * Lets a change look further back than journals have kept (journal/changing-rules.md). There is
     * no gain to measure. It is off because the whole change then starts as much later, which would
     * surprise. Turn it on once that wait is acceptable.
     */
    @Option(
        names = "--allow-late-start",
        description = "Apply rules that look over 600 epochs further back, and so start as late.")
    boolean allowLateStart;

    /**
     * Frees the room and time that a rule's open instances take
     * (journal/bugs/p3-removing-a-rule-did-not-free-its-node.md), a gain that was not measured. It
     * is off because verdicts that the events could prove are then lost
     * (journal/bugs/w4-a-change-of-rules-gave-up-instances.md). Turn it on when status or a refusal
     * names the rule, and its verdicts can be spared.
     */
    @Option(
        names = "--abandon",
        paramLabel = "RULE",
        description =
            "End the open instances of a rule that is changed or removed, now or earlier, as undecided. May be repeated.")
    List<String> abandon = new ArrayList<>();

    /**
     * Has a rule that looks far back find at once what the events since then prove
     * (journal/starting-rules-now.md). It is off because instances that need the older time, which
     * are often most, are then undecided. Turn it on where an early alarm is worth that.
     */
    @Option(
        names = "--start",
        paramLabel = "now",
        description = "Start every rule with the version. History that was not kept is unknown.")
    @Nullable String start;

    @Option(names = "--by", paramLabel = "NAME", description = "Who makes the change.")
    String by = "";

    @Option(
        names = "--why",
        paramLabel = "TEXT",
        description = "The reason. Both are kept with the version.")
    String why = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (start != null && !start.equals("now")) {
        throw new BadInput("--start takes only the word now");
      }
      WorkloadFolder workload = WorkloadFolder.load(folder);

      var operator = new Operator(cluster.endpoints());
      int from = base != null ? base : versions(operator).version();
      RuleChange planned = post(operator, from, workload, true);
      var sources = new NewSources(workload, cluster.folder(), operator);
      if (planned.changesNothing()) {
        System.out.println("nothing to change: these are the rules of version " + from);
        cluster.folder().filter(_ -> !dryRun).ifPresent(own -> own.saveRuleHistory(operator));
        if (!dryRun) {
          sources.saveInTheFolder();
          sources.awaitTheLastChange();
        }
        return 0;
      }
      describe(planned);
      sayIfQueued(operator);
      List<String> joining = planned.difference().nodes().joining();
      List<Path> kafkaSettings = sources.settingsOfAddedTopics(planned.sources());
      if (planned.extraLookBack() > LateStart.LONG_WAIT_EPOCHS
          && !allowLateStart
          && start == null) {
        throw new BadInput(
            "those rules judge nothing until then, and journals grow to hold that much; if that is fine, add --allow-late-start; or add --start now, to have them judge what they can meanwhile");
      }
      Optional<NewNodes> newNodes =
          cluster.folder().filter(_ -> !joining.isEmpty()).map(it -> new NewNodes(it, machine));
      if (newNodes.isPresent()) {
        newNodes.get().requirePlaceable(joining);
      } else if (!joining.isEmpty()) {
        requireProcesses(joining, operator);
      }
      if (dryRun) {
        System.out.println("nothing was applied; the rules stay at version " + from);
        return 0;
      }
      sources.keep(kafkaSettings);
      if (newNodes.isPresent()) {
        newNodes.get().start(joining);
      }
      System.err.println("asking the control log for a first epoch");
      RuleChange made = post(operator, from, workload, false);
      cluster.folder().ifPresent(own -> own.saveRuleHistory(operator));
      System.out.printf("version %d starts at epoch %d%n", made.version(), made.start());
      made.lateRules().forEach(late -> System.out.println(lineOf(late)));
      sources.saveInTheFolder();
      sources.awaitInForce(
          made.sources().stream().map(SourceChange::node).toList(), made.version());
      if (!made.difference().states().isEmpty()) {
        var all = ReportJson.read(operator.get(PATH), RuleVersions.class);
        System.out.printf(
            "a restatement covers the new states from epoch %d%n",
            all.versions().get(made.version() - 1).restatementsFrom());
      }
      return 0;
    }

    private static void requireProcesses(List<String> nodes, Operator operator) {
      var status = ReportJson.read(operator.get("/v1/status"), ClusterStatus.class);
      for (String node : nodes) {
        if (status.processes().stream().noneMatch(it -> it.name().equals(node))) {
          throw new BadInput(
              "the node '%s' is new and has no process; give --data, with which it gets one"
                  .formatted(node));
        }
      }
    }

    private static void sayIfQueued(Operator operator) {
      List<RuleVersions.Version> all = versions(operator).versions();
      var status = ReportJson.read(operator.get("/v1/status"), ClusterStatus.class);
      long epochs = LateStart.epochsUntil(all.getLast().start(), all.getFirst().start(), status);
      if (epochs > LateStart.LONG_WAIT_EPOCHS) {
        System.out.printf(
            "this change cannot start before version %d does, in about %d epochs; until then the present rules stay in force%n",
            all.getLast().version(), epochs);
      }
    }

    private RuleChange post(Operator operator, int base, WorkloadFolder workload, boolean dryRun) {
      String body =
          Json.write(
              out -> {
                out.writeStartObject()
                    .writeNumberProperty("base", base)
                    .writeBooleanProperty("dry_run", dryRun)
                    .writeStringProperty("start", start)
                    .writeStringProperty("by", by)
                    .writeStringProperty("why", why);
                out.writeArrayPropertyStart("abandon");
                abandon.forEach(out::writeString);
                out.writeEndArray();
                RuleSetJson.write(workload.ruleSet(), out);
                out.writeStringProperty("sources", workload.sourcesJson().orElse(null));
                out.writeEndObject();
              });
      return ReportJson.read(operator.post(PATH, body), RuleChange.class);
    }

    private void describe(RuleChange change) {
      Difference difference = change.difference();
      list("+ node %s", difference.nodes().joining());
      list("- node %s", difference.nodes().leaving());
      for (Difference.Group group :
          difference.groups().stream().filter(it -> !it.equals(difference.nodes())).toList()) {
        list("+ node %s in group " + group.name(), group.joining());
        list("- node %s in group " + group.name(), group.leaving());
      }
      change.sources().forEach(it -> System.out.println(NewSources.lineOf(it)));
      list("+ event %s", difference.declared());
      list("+ field %s", difference.fields());
      list("+ state %s", difference.states());
      list("+ rule %s", difference.added());
      list("~ rule %s", difference.changed());
      list("~ rule %s (description or labels only)", difference.reworded());
      list("- rule %s", difference.removed());
      list("! rule %s: its open instances become undecided", difference.abandoned());
      list("~ rule %s (it no longer waits for its history)", change.hastened());
      if (change.extraLookBack() > 0 && start != null) {
        System.out.printf(
            "the rules look %d epochs further back, and what needs that time is undecided unless the journals still hold it%n",
            change.extraLookBack());
      } else if (change.extraLookBack() > 0) {
        System.out.printf(
            "the rules look %d epochs further back, so they may start that much later%n",
            change.extraLookBack());
      }
    }

    private static void list(String line, List<String> names) {
      names.forEach(name -> System.out.println(line.formatted(name)));
    }
  }

  /** {@code ./obligo rules show}. */
  @Command(
      name = "show",
      description = "Print the versions and their first epochs as comments, and then the rules.",
      footer = {"", "Example:", "  ./obligo rules show --data /tmp/obligo --version 1 --into old"})
  static final class Show implements Callable<Integer> {
    @Mixin ConnectionOptions cluster = new ConnectionOptions();

    @Option(names = "--version", paramLabel = "N", description = "Default: the newest.")
    @Nullable Integer version;

    @Option(
        names = "--into",
        paramLabel = "FOLDER",
        description = "Write them as a new folder, which can be edited and applied.")
    @Nullable Path into;

    @Override
    public Integer call() throws IOException {
      if (into != null && Files.exists(into)) {
        throw new BadInput(into + " is there already; give --into a name for a new folder");
      }
      var operator = new Operator(cluster.endpoints());
      RuleVersions versions = versions(operator);
      int shown = Objects.requireNonNullElse(version, versions.version());
      Json version = Json.parse(operator.get(PATH + "/" + shown));
      String topology = TopologyJson.toText(TopologyJson.from(version.get("topology")));
      List<String> texts = RuleSetJson.sources(version).stream().map(RuleFile::text).toList();
      for (RuleVersions.Version each : versions.versions()) {
        System.out.printf(
            "# version %d, from epoch %d: %d rules%s%s%n",
            each.version(),
            each.start(),
            each.rules(),
            each.abandoned().isEmpty() ? "" : ", abandons " + String.join(" ", each.abandoned()),
            each.version() == shown ? " (shown)" : "");
        originOf(each).ifPresent(line -> System.out.println("#   " + line));
        if (each.version() == shown) {
          each.lateRules().forEach(late -> System.out.println("# " + lineOf(late)));
        }
      }
      if (into == null) {
        System.out.printf("# topology: %s%n%n", topology);
        texts.forEach(text -> System.out.println(text.stripTrailing()));
      } else {
        Files.writeString(Files.createDirectories(into).resolve("topology.json"), topology + "\n");
        Files.write(into.resolve("rules.obl"), texts);
        Optional<Json> sources = version.find("sources");
        if (sources.isPresent()) {
          Files.writeString(into.resolve(Sources.FILE), sources.get().text());
        }
      }
      return 0;
    }
  }
}
