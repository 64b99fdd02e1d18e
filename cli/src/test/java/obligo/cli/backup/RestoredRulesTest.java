package obligo.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.cli.backup.BackupTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.formats.Folders;
import obligo.formats.Json;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleHistory;
import obligo.node.security.Secrets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(100)
class RestoredRulesTest {
  private static final Settings LOCAL = Settings.DEFAULT.withJournal(JournalMode.LOCAL);

  @TempDir Path folder;
  private int restores;

  @Test
  void laterVersionsStartWhereTheyDidBringTheirNodesAndAbandonNoVerdict() throws Exception {
    List<String> before;
    String versions;
    try (Shop old = Shop.create(at("old"), LOCAL)) {
      old.sendBefore(50, 50, () -> true);
      var _ = backUp();
      old.sendBefore(100, 50, () -> true);
      change("[0,2]", "[2,2]");
      old.sendBefore(250, 50, () -> true);
      addNode(old, "late");
      change("[2,2]", "[1,2]");
      before = outcomes(old);
      change("[0,30d]", "[0,29d]", "--abandon", "filled");
      versions = new Operator(old.connection.any()).get("/v1/rules");
    }
    Folders.delete(at("old/data"));

    assertThat(run("restore", at("backups"), "--data", at("new"), "--free-ports")).isEmpty();

    try (var restored = new Shop(at("new"))) {
      assertThat(outcomes(restored)).isEqualTo(before);
      assertThat(new Operator(restored.connection.any()).get("/v1/rules")).isEqualTo(versions);
      assertThat(restored.position("late")).isNotNegative();
    }
  }

  @Test
  void theyAreFoundWhereverACopyIsLeft() throws Exception {
    String first;
    try (Shop old = Shop.create(at("old"), LOCAL)) {
      old.sendBefore(50, 50, () -> true);
      first = backUp();
      change("[0,2]", "[2,2]");
      var _ = backUp();
      Files.copy(at("old/rule-history.json"), at("outdated"));
      change("[2,2]", "[1,2]");
      var _ = outcomes(old);
    }
    assertThat(versionAfter("--backup", first, "--without-later-rules")).isEqualTo(1);
    Path history = Files.move(at("old/rule-history.json"), at("history"));
    assertThat(versionAfter("--backup", first)).as("from the machines' data").isEqualTo(3);
    Files.move(at("old"), at("machine"));
    assertThat(versionAfter("--backup", first)).as("from the newer backup").isEqualTo(2);
    assertThat(versionAfter("--tokens", at("machine/secrets/tokens"))).isEqualTo(3);
    assertThat(versionAfter("--rules", history)).isEqualTo(3);
    assertThat(versionAfter("--rules", at("machine/data/log-1"))).isEqualTo(3);
    Folders.delete(at("machine/data/log-1/control"));
    assertThat(versionAfter("--rules", at("machine/data/log-1")))
        .as("from a partition")
        .isEqualTo(3);
    assertThat(noticesOf("--rules", at("outdated"))).contains("found is 2", "had a later one");

    Files.writeString(
        history, Files.readString(history).replaceFirst("(\"history\".{40})", "$1AAAA"));
    assertThat(refusalOf(history)).contains("damaged");
    assertThat(refusalOf(at("backups"))).contains("holds neither");
    try (Shop other = Shop.create(at("other"), LOCAL)) {
      Files.writeString(history, new Operator(other.connection.any()).get(RuleHistory.PATH));
    }
    assertThat(refusalOf(history)).contains("another cluster");
    Folders.delete(at("other/data/log-1/control"));
    assertThat(refusalOf(at("other/data/log-1"))).contains("partition-", "another cluster");
  }

  @Test
  void aVersionThatARestoreHasUndoneStaysUndoneOnceThatClusterHasRun() throws Exception {
    String first;
    try (Shop old = Shop.create(at("old"), LOCAL)) {
      old.sendBefore(50, 50, () -> true);
      first = backUp();
      change("[0,2]", "[2,2]");
      var _ = backUp();
    }
    assertThat(
            run(
                "restore",
                at("backups"),
                "--data",
                at("undone"),
                "--backup",
                first,
                "--without-later-rules"))
        .isEmpty();
    assertThat(versionAfter("--backup", first)).as("while it has never run").isEqualTo(2);

    new Shop(at("undone")).close();

    assertThat(versionAfter("--backup", first)).isEqualTo(1);
    assertThat(versionAfter("--backup", first, "--rules", at("old"))).isEqualTo(2);
  }

  private String refusalOf(Path rules) {
    return run("restore", at("backups"), "--data", at("refused"), "--free-ports", "--rules", rules);
  }

  private String noticesOf(Object... options) throws IOException {
    PrintStream real = System.err;
    var notices = new ByteArrayOutputStream();
    System.setErr(new PrintStream(notices, true, UTF_8));
    try {
      var _ = versionAfter(options);
    } finally {
      System.setErr(real);
    }
    return notices.toString(UTF_8);
  }

  private int versionAfter(Object... options) throws IOException {
    var data = new DataFolder(at("new-" + restores++));
    List<Object> words = new ArrayList<>(List.of("restore", at("backups"), "--free-ports"));
    words.addAll(List.of("--data", data.path()));
    words.addAll(List.of(options));
    assertThat(run(words.toArray())).isEmpty();
    return ReportJson.read(Files.readString(data.ruleHistoryFile()), RuleHistory.class).version();
  }

  private static List<String> outcomes(Shop shop) throws InterruptedException {
    shop.sendBefore(500, 50, () -> true);
    List<Json> logged = shop.awaitVerdictsBefore(500);
    return logged.stream()
        .map(it -> Shop.outcome(it) + it.find("version").map(Json::integer))
        .sorted()
        .toList();
  }

  private void addNode(Shop shop, String name) throws IOException {
    Path file = shop.data.deploymentFile();
    var after = AddedNodes.place(name, Machine.LOCAL.name(), DeploymentFile.readAsWritten(file));
    Secrets.of(shop.data.deployment()).certify(List.of(after.process(name)));
    DeploymentFile.write(after, file);
    shop.start(name);
    Path topology = at("old/rules/topology.json");
    Files.writeString(topology, Files.readString(topology).replace("]", ", \"" + name + "\"]"));
  }

  private void change(String from, String to, String... options) throws IOException {
    Path rules = at("old/rules/rules.obl");
    Files.writeString(rules, Files.readString(rules).replace(from, to));
    List<Object> words = new ArrayList<>(List.of("rules", "apply", at("old/rules")));
    words.addAll(List.of("--data", at("old")));
    words.addAll(List.of(options));
    assertThat(run(words.toArray())).isEmpty();
  }

  private String backUp() throws IOException {
    assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
    return new BackupFolder(at("backups")).names().getLast();
  }

  private Path at(String name) {
    return folder.resolve(name);
  }
}
