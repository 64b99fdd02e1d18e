package obligo.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.LongStream;
import obligo.cli.Obligo;
import obligo.cli.cluster.LocalCluster;
import obligo.client.Ledger;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rules change on real processes, while a node is paused and across a restart of them all. */
@Timeout(300)
class RuleChangeTest {
  private static final List<String> NODES = List.of("a", "b", "gone");

  /** With local journals nobody takes over from a paused node, so it does miss the change. */
  private static final Settings SETTINGS = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);

  private static final String FIRST =
      """
      event ask() event reply()
      rule answered on q: ask at all expect eventually[0,2] reply at crew
      rule someday on q: ask at b expect eventually reply at a
      """;
  private static final String SECOND =
      """
      event ask() event reply()
      rule quiet on epoch expect not reply at crew
      rule answered on q: ask at all expect eventually[0,1] reply at crew
      """;

  @TempDir Path temp;

  @Test
  void aNewVersionStartsAtOneEpochEvenAtANodeThatMissedIt() throws Exception {
    write(FIRST, "a", "gone");
    long start;
    try (LocalCluster cluster = start()) {
      send(cluster, "gone", Ledger::closeNode);
      send(cluster, "a", ledger -> ledger.endThrough(4, Batch.End.SEAL));
      send(cluster, "b", ledger -> askAt(1, ledger));
      send(cluster, "a", ledger -> askAt(5, ledger));
      send(cluster, "a", ledger -> ledger.endThrough(7, Batch.End.SEAL));
      while (verdicts(cluster, VerdictQuery.ALL).size() < 2) {
        cluster.requireAlive();
      }
      write(SECOND, "a");
      assertThat(obligo(0, "apply", rules(), "--dry-run"))
          .contains(
              "- node gone in group crew", "+ rule quiet", "~ rule answered", "- rule someday");

      signal(cluster, "b", "STOP");
      String applied = obligo(0, "apply", rules());
      start = Long.parseLong(applied.replaceAll("(?s).*version 2 starts at epoch (\\d+).*", "$1"));
      send(cluster, "a", ledger -> ledger.endThrough(start + 5, Batch.End.SEAL));
      signal(cluster, "b", "CONT");
      send(cluster, "b", ledger -> askAt(start - 1, ledger));
      send(cluster, "b", ledger -> askAt(start, ledger));
      cluster.connection().awaitSettled(cluster::requireAlive);
      obligo(2, "apply", rules(), "--base", "1", "--dry-run");
    }
    try (LocalCluster cluster = start()) {
      assertThat(obligo(0, "apply", rules())).startsWith("nothing to change");
      assertThat(obligo(0, "show")).contains("# version 2, from epoch " + start, "rule quiet");
      String shown = rules() + "-shown";
      obligo(0, "show", "--into", shown);
      assertThat(obligo(0, "apply", shown)).startsWith("nothing to change");
      write(SECOND.replace("ask()", "ask(id: int)"), "a");
      obligo(2, "apply", rules());
      cluster.connection().awaitSettled(cluster::requireAlive);

      // Under version 1 the closed node blinds its group; version 2 has retired it.
      List<String> expected = new ArrayList<>(List.of("answered 1 5 UNDECIDED"));
      for (long at : List.of(1L, start - 1)) {
        expected.addAll(
            List.of("answered 1 " + at + " UNDECIDED", "someday 1 " + at + " UNDECIDED"));
      }
      expected.add("answered 2 " + start + " BROKEN");
      LongStream.rangeClosed(start, start + 5)
          .forEach(at -> expected.add("quiet 2 " + at + " MET"));
      assertThat(verdicts(cluster, VerdictQuery.ALL)).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(verdicts(cluster, VerdictQuery.ALL.withRules("answered"))).hasSize(4);

      aDryRunRefusesWhatTheRealCommandDoes();
      addAnEventUnderARunningLedger(cluster);
    }
  }

  private void aDryRunRefusesWhatTheRealCommandDoes() throws IOException {
    write(SECOND.replace("eventually[0,1] reply", "once[0,9000] reply"), "a");
    obligo(2, "apply", rules(), "--allow-late-start", "--dry-run");
    obligo(2, "apply", rules(), "--allow-late-start");

    write(SECOND + "rule earlier on q: ask at a expect once[0,9000] reply at a", "a");
    assertThat(obligo(2, "apply", rules(), "--dry-run")).contains("+ rule earlier");
    obligo(0, "apply", rules(), "--allow-late-start", "--dry-run");

    write(SECOND, "a");
    Path topology = rules().resolve("topology.json");
    Files.writeString(
        topology, Files.readString(topology).replace("\"gone\"", "\"gone\", \"new\""));
    obligo(2, "apply", rules(), "--machine", "nowhere", "--dry-run");
  }

  private void addAnEventUnderARunningLedger(LocalCluster cluster) throws Exception {
    try (Ledger ledger = Ledger.open(cluster.connection().replicasOf(0), "a");
        Ledger unaware = Ledger.open(cluster.connection().replicasOf(0), "a")) {
      write("event oops(n: int) rule never on o: oops at a expect not oops at here " + SECOND, "a");
      String applied = obligo(0, "apply", rules());
      long start = Long.parseLong(applied.replaceAll("(?s).*starts at epoch (\\d+).*", "$1"));
      assertThat(applied).contains("+ event oops");

      var _ = ledger.endThrough(start, Batch.End.SEAL);
      var _ = ledger.seal(List.of(ledger.event("oops").set("n", -3).build()));
      ledger.flush();
      var _ = unaware.endThrough(start, Batch.End.SEAL);
      unaware.flush();
    }
    try (var subscriber =
        new Subscriber(
            cluster.connection().any(), VerdictQuery.ALL.withRules("never").following())) {
      subscriber.forEach(
          verdict -> {
            assertThat(verdict.trigger()).containsEntry("type", "oops").containsEntry("n", -3L);
            subscriber.close();
          });
    }
  }

  private static Future<?> askAt(long epoch, Ledger ledger) {
    if (ledger.position().epoch() < epoch) {
      var _ = ledger.endThrough(epoch - 1, Batch.End.SEAL);
    }
    return ledger.seal(List.of(ledger.event("ask").build()));
  }

  private Path rules() {
    return temp.resolve("rules");
  }

  private void write(String text, String... crew) throws IOException {
    Files.writeString(Files.createDirectories(rules()).resolve("rules.obl"), text);
    Files.writeString(
        rules().resolve("topology.json"),
        "{\"nodes\": [\"%s\"], \"groups\": {\"crew\": [\"%s\"]}}"
            .formatted(String.join("\", \"", NODES), String.join("\", \"", crew)));
  }

  private LocalCluster start() throws IOException, InterruptedException {
    return LocalCluster.start(
        WorkloadFolder.load(rules()), temp.resolve("data"), SETTINGS, Set.of());
  }

  private static void send(LocalCluster cluster, String node, Function<Ledger, Future<?>> batches) {
    try (Ledger ledger = Ledger.open(cluster.connection().replicasOf(NODES.indexOf(node)), node)) {
      var _ = batches.apply(ledger);
      ledger.flush();
    }
  }

  private static void signal(LocalCluster cluster, String node, String signal) throws Exception {
    var child =
        cluster.children().stream().filter(each -> each.spec().name().equals(node)).findAny();
    String command = "kill -" + signal + " " + child.orElseThrow().process().pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private static List<String> verdicts(LocalCluster cluster, VerdictQuery query) {
    List<String> all = new ArrayList<>();
    try (var subscriber = new Subscriber(cluster.connection().any(), query)) {
      subscriber.forEach(
          each ->
              all.add(
                  "%s %d %d %s"
                      .formatted(each.rule(), each.version(), each.epoch(), each.verdict())));
    }
    return all;
  }

  /** Runs {@code ./obligo rules}, and returns what it printed. */
  private String obligo(int status, Object... arguments) {
    List<String> words = new ArrayList<>(List.of("rules"));
    List.of(arguments).forEach(word -> words.add(word.toString()));
    words.add("--data=" + temp.resolve("data"));
    PrintStream real = System.out;
    var out = new ByteArrayOutputStream();
    System.setOut(new PrintStream(out, true, UTF_8));
    try {
      assertThat(Obligo.commandLine().execute(words.toArray(String[]::new))).isEqualTo(status);
    } finally {
      System.setOut(real);
    }
    return out.toString(UTF_8);
  }
}
