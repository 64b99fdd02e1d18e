package obligo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import obligo.cli.cluster.DataFolder;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that need no running cluster. */
class CommandsTest {
  private static final Path EXAMPLES = Path.of("..", "examples");
  private static final Path RESPONSE = EXAMPLES.resolve("response");

  private record Outcome(int status, String out, String err) {}

  @TempDir Path folder;

  static List<Path> recipes() throws IOException {
    try (var all = Files.list(EXAMPLES)) {
      return all.filter(example -> Files.exists(example.resolve("rules.test"))).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("recipes")
  void aRecipeIsTidyAndItsScenariosPass(Path recipe) {
    assertThat(run("fmt", "--check", recipe)).isEqualTo(new Outcome(0, "", ""));
    Outcome tested = run("test", recipe);
    assertThat(tested.status()).as(tested.toString()).isZero();
  }

  @Test
  void aCommandThatNamesTheNewCoreWorksAndOneThatNamesTheOldIsRefused() {
    Path recipe = EXAMPLES.resolve("saga");
    assertThat(run("check", recipe, "--core", "new")).isEqualTo(run("check", recipe));
    Outcome refused = run("check", recipe, "--core", "old");
    assertThat(refused.status()).isEqualTo(2);
    assertThat(refused.toString()).contains("leave out --core");
  }

  @Test
  void aWrongExpectationFailsAndSaysWhatWasFound() throws IOException {
    write("event a() rule r on e: a at n expect next a at n");
    Files.writeString(
        folder.resolve("rules.test"),
        """
        scenario "s" through 9
          1..2: a() at n
          expect r: met
          expect r in 5: met
          expect r: broken, met
          expect r: met, broken
        """);
    Outcome outcome = run("test", folder);
    assertThat(outcome.status()).isEqualTo(1);
    assertThat(outcome.out())
        .contains(":3:3: expected met, but found broken at n in 2")
        .contains(":4:3: expected met, but found no instance")
        .contains(":5:3: expected broken, met, but found met at n in 1, broken at n in 2")
        .doesNotContain(":6:3:");
  }

  @Test
  void aStrayWordInAScenarioIsTheOnlyMistake() throws IOException {
    write("event a() rule r on e: a at n expect a at n");
    Files.writeString(
        folder.resolve("rules.test"), "scenario \"s\" through 9 1: a() at n oops expect r: met");
    assertThat(run("test", folder).err()).contains("found 'oops'").doesNotContain("cannot fail");
  }

  @Test
  void aScenarioCannotExpectAGlobalRuleAtANode() throws IOException {
    write("event a() rule r on start expect a at n");
    Files.writeString(folder.resolve("rules.test"), "scenario \"s\" through 9 expect r at n: none");
    assertThat(run("test", folder).err()).contains("no event triggers r");
  }

  @Test
  void aRecordsControlCharactersDoNotReachTheTerminal() throws IOException {
    write("event a() rule r on e: a at n expect a at n");
    Files.writeString(
        Files.createDirectories(folder.resolve("trace")).resolve("n.jsonl"),
        "{\"epoch\": x\033c\007\u009b}");
    assertThat(run("backtest", folder).err())
        .contains("001Bc")
        .doesNotContain("\033", "\007", "\u009b");
  }

  @Test
  void aListWithDecimalCommasIsRefused() throws IOException {
    write("event a(p: decimal(2)) rule r on e: a(p in [9,99, 19,99]) at n expect a at n");
    assertThat(run("check", folder).err()).contains("a comma in a list begins another number");
  }

  @Test
  void checkLocatesAMistakeInAFolderOfRules() throws IOException {
    write("event a()");
    Path file = Files.createDirectories(folder.resolve("rules")).resolve("team.obl");
    Files.writeString(file, "rule r\n  on start\n  expect a at nowhere");
    Outcome outcome = run("check", folder);
    assertThat(outcome.status()).isEqualTo(2);
    assertThat(outcome.err()).startsWith(file + ":3:15: no node or group is called 'nowhere'");
  }

  @Test
  void aBacktestMayBeginAtAnyEpoch() throws IOException {
    write("event a() rule r on e: a at n expect historically[1,5] a at n");
    Files.writeString(
        Files.createDirectories(folder.resolve("trace")).resolve("n.jsonl"),
        """
        {"node": "n", "epoch": 17990000000, "events": [{"type": "a"}]}
        """);

    assertThat(run("backtest", folder, "--first-epoch", "17990000000").out())
        .contains("\"verdict\":\"undecided\"", "before the first epoch is unknown");
    assertThat(run("backtest", folder, "--first-epoch", "17990000000", "--no-past").out())
        .contains("\"epoch\":17990000000,", "\"verdict\":\"met\"");
    assertThat(run("backtest", folder).status()).isEqualTo(2);
  }

  @Test
  void aBacktestSaysThatItHasNoTrace() throws IOException {
    write("event a() rule r on e: a at n expect next a at n");

    assertThat(run("backtest", folder))
        .isEqualTo(
            new Outcome(0, "", "there are no events; put each node's in trace/NODE.jsonl\n"));
  }

  @Test
  void aBacktestOfLogLinesAsksForTheirSource() throws IOException {
    write("event a() rule r on e: a at n expect next a at n");
    Path file = Files.createDirectories(folder.resolve("trace")).resolve("n.jsonl");

    Files.writeString(file, "{\"ts\": \"2030-01-31T14:00:00Z\", \"type\": \"a\"}");
    assertThat(run("backtest", folder).err()).contains("no field \"ts\"", "sources.json");

    Files.writeString(file, "{\"node\": \"n\", \"epoch\": \"soon\"}");
    assertThat(run("backtest", folder).err()).contains("epoch").doesNotContain("sources.json");
  }

  @Test
  void checkNamesTheSettingsOfSourcesThatRestOnAnAssumption() throws IOException {
    write("event a()");
    String sources = "{\"sources\": [{\"from\": \"http\", \"at\": \"n\", %s}]}";
    Path file = folder.resolve("sources.json");

    Files.writeString(file, sources.formatted("\"time\": \"arrival\""));
    assertThat(run("check", folder).out()).contains("\"time\": \"arrival\" at n: nothing holds");

    Files.writeString(
        file, sources.formatted("\"time\": \"/ts\", \"writers\": [\"w\"], \"exact\": true"));
    assertThat(run("check", folder).out()).startsWith("ok").doesNotContain("assume");
  }

  @Test
  void fmtChangesAFileOnlyWithoutCheck() throws IOException {
    write("event  a ( )");
    assertThat(run("fmt", "--check", folder).status()).isEqualTo(1);
    assertThat(folder.resolve("rules.obl")).hasContent("event  a ( )");
    assertThat(run("fmt", folder).status()).isZero();
    assertThat(folder.resolve("rules.obl")).hasContent("event a()");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chek",
        "check",
        "check missing",
        "fmt missing.obl",
        "replay ../examples/response --journal paper",
        "replay ../examples/response --report missing/report.json",
        "replay ../examples/response --report ../examples",
        "replay ../examples/response --limit max_events=1",
        "replay ../examples/response --limit max_epoch_events=0",
        "backtest ../examples/response --first-epoch soon",
        "backtest ../examples/response --first-epoch -1",
        "up ../examples/response --data pom.xml",
        "feed ../examples/response --data missing",
        "verdicts",
        "alert --data missing --alertmanager http://localhost --cursor-file missing/c.json",
        "status --url nonsense --token-file pom.xml",
        "node missing.json r0"
      })
  void badInputExitsWithTwoAndNoStackTrace(String line) {
    Outcome outcome = run((Object[]) line.split(" ", -1));
    assertThat(outcome.status()).as(outcome.err()).isEqualTo(2);
    assertThat(outcome.out()).isEmpty();
    assertThat(outcome.err()).startsWith("obligo: ").doesNotContain("Exception", "\tat ");
  }

  @Test
  void resultsThatCannotBeWrittenAreAFailureUnlessTheirReaderHasLeft() {
    Outcome full = runInto(failing("No space left on device"), "backtest", RESPONSE);

    assertThat(full.status()).isEqualTo(1);
    assertThat(full.err()).contains("No space left");
    assertThat(runInto(failing("Broken pipe"), "backtest", RESPONSE))
        .isEqualTo(new Outcome(0, "", ""));
  }

  @Test
  void everyCommandHasHelpWithAnExample() {
    for (String command : Obligo.commandLine().getSubcommands().keySet()) {
      assertThat(run(command, "--help").out()).as(command).contains("./obligo " + command);
    }
  }

  @Test
  void upNamesAPortThatIsInUse() throws IOException {
    int port = createCluster().processes().getLast().ports().copy();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      Outcome outcome = run("up", RESPONSE, "--data", folder);
      assertThat(outcome.status()).isEqualTo(2);
      assertThat(outcome.err()).contains("cannot listen on 127.0.0.1:" + port);
    }
  }

  @Test
  void aMachineThatCannotListenYetEndsWithAStatusAtWhichItIsStartedAgain() throws IOException {
    var process = createCluster().processes().getLast();
    try (var _ = new ServerSocket(process.ports().copy(), 1, InetAddress.getLoopbackAddress())) {
      Outcome outcome = run("machine", folder.resolve("deployment.json"), process.machine());
      assertThat(outcome.err()).contains("cannot listen");
      assertThat(outcome.status()).isOne();
    }
  }

  @Test
  void upGoesOnToResumeAClusterWhoseFolderHasAMistake(@TempDir Path edited) throws IOException {
    int port = createCluster().processes().getLast().ports().copy();
    Files.copy(RESPONSE.resolve("topology.json"), edited.resolve("topology.json"));
    Files.writeString(edited.resolve("rules.obl"), "evnt a()");
    // The port stops it at the moment when it would start the processes.
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(run("up", edited, "--data", folder).err())
          .contains("rules.obl:1:", "resuming", "cannot listen on 127.0.0.1:" + port);
    }
  }

  @Test
  void fmtNeverWritesIntoTheOnlyCopyOfAFile() throws IOException {
    write("event  a ( )");
    Path file = folder.resolve("rules.obl");
    var mode = PosixFilePermissions.fromString("rw-r-----");
    Files.setPosixFilePermissions(file, mode);
    Path oldCopy = Files.createLink(folder.resolve("old"), file);

    assertThat(run("fmt", folder).status()).isZero();

    assertThat(oldCopy).hasContent("event  a ( )");
    assertThat(file).hasContent("event a()");
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(mode);
  }

  @Test
  void upRefusesTheDataOfAnotherCluster() throws IOException {
    createCluster();
    assertThat(run("up", EXAMPLES.resolve("chain"), "--data", folder).err())
        .contains("other nodes or events");
    assertThat(run("up", RESPONSE, "--data", folder, "--journal", "local").err())
        .contains("holds replicated journals");
  }

  @Test
  void placeLearnsFromASampleTraceWhichNodesAreBusy() throws IOException {
    write("event a() rule r on e: a at n expect next a at n");
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"m\", \"n\"]}");
    Files.writeString(
        Files.createDirectory(folder.resolve("trace")).resolve("n.jsonl"),
        "{\"node\": \"n\", \"epoch\": 0, \"events\": [%s{\"type\": \"a\"}]}"
            .formatted("{\"type\": \"a\"},".repeat(10_000)));

    run("place", folder, "--data", folder.resolve("run"), "--machine=m1");

    Deployment deployment = new DataFolder(folder.resolve("run")).deployment();
    assertThat(deployment.process("n").busy()).isTrue();
    assertThat(deployment.process("m").busy()).isFalse();
  }

  @Test
  void aMachineIsPackedItsOwnKeysAndNoOtherSecret() throws IOException {
    var data = new DataFolder(folder.resolve("cluster"));
    Path packed = folder.resolve("for-m2");
    run("place", RESPONSE, "--data", data.path(), "--machine=m1", "--machine=m2", "--machine=m3");

    assertThat(run("pack", data.deploymentFile(), "m2", packed).status()).isZero();

    List<String> expected =
        new ArrayList<>(
            List.of("deployment.json", "topology.json", "rules.obl", "ca.crt", "tokens"));
    data.deployment().processesOn("m2").forEach(process -> expected.add(process.name() + ".pem"));
    try (var files = Files.walk(packed)) {
      assertThat(files.filter(Files::isRegularFile).map(file -> file.getFileName().toString()))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
    assertThat(run("pack", data.deploymentFile(), "m1", packed).err()).contains("there already");
  }

  @Test
  void aSiteIsLostOnlyIfTheLogCanDoWithoutItAndTheOperatorConfirms() {
    String east = "--machine=m1,east,10.0.0.1";
    String west = "--machine=m2,west,10.0.0.2";
    Path two = folder.resolve("two");
    Path three = folder.resolve("three");
    var _ = run("place", RESPONSE, "--data", two, east, west, "--allow-two-sites");
    var _ = run("place", RESPONSE, "--data", three, east, west, "--witness=m3,north,10.0.0.3");

    assertThat(run("lose-site", "east", "--data", two).err()).contains("most of its replicas");
    assertThat(run("lose-site", "south", "--data", three).err()).contains("no site named south");
    assertThat(run("lose-site", "east", "--data", three).err()).contains("repeat this with --yes");
  }

  @Test
  void twoSitesNeedAWitnessOrTheOperatorsWord() {
    String east = "--machine=m1,east";
    String west = "--machine=m2,west";
    var data = new DataFolder(folder.resolve("three"));

    assertThat(run("place", RESPONSE, "--data", data.path(), east, west).err())
        .contains("--witness", "--allow-two-sites");
    assertThat(run("place", RESPONSE, "--data", data.path(), east, west, "--witness=w,west").err())
        .contains("a site of its own");
    assertThat(data.holdsCluster()).isFalse();
    assertThat(
            run("place", RESPONSE, "--data", folder.resolve("two"), east, west, "--allow-two-sites")
                .status())
        .isZero();

    run("place", RESPONSE, "--data", data.path(), east, west, "--witness=w,north");
    Deployment placed = data.deployment();
    assertThat(placed.nodes())
        .allSatisfy(
            node ->
                assertThat(node.seats().stream().map(seat -> placed.process(seat).site()))
                    .containsExactlyInAnyOrder("east", "west", "north"));
    assertThat(placed.processesOn("w")).hasSize(1);
    assertThat(placed.partitions())
        .allMatch(
            partition -> partition.seats().contains(placed.processesOn("w").getFirst().name()));
  }

  @Test
  void replaceMovesOnlyTheLostMachineAndCertifiesItsProcessesAnew() throws IOException {
    run("place", RESPONSE, "--data", folder, "--machine=m1", "--machine=m2", "--machine=m3");
    var data = new DataFolder(folder);
    Deployment before = data.deployment();
    Secrets secrets = Secrets.of(before);
    assertThat(secrets.tokens().check(data.token())).contains(new Grant.Operator());
    String moved = before.processesOn("m2").getFirst().name();
    String identity = Files.readString(secrets.identity(moved));

    assertThat(run("replace", data.deploymentFile(), "m2", "m9", "--host=no host").status())
        .isEqualTo(2);
    assertThat(secrets.identity(moved)).as("after a refusal").hasContent(identity);
    assertThat(run("replace", data.deploymentFile(), "m2", "m9", "--host=10.0.0.9").status())
        .isZero();

    assertThat(data.deployment().process(moved).host()).isEqualTo("10.0.0.9");
    assertThat(data.deployment().processesOn("m1")).isEqualTo(before.processesOn("m1"));
    assertThat(Files.readString(secrets.identity(moved))).isNotEqualTo(identity);
  }

  @Test
  void givingUpReplacesTheMachineEvenIfSomeSurvivorsDoNotAnswer() {
    run(
        "place",
        RESPONSE,
        "--data",
        folder,
        "--machine=m1,a,127.0.9.1",
        "--machine=m2,a,127.0.9.2");
    var data = new DataFolder(folder);

    Outcome outcome = run("replace", data.deploymentFile(), "m2", "m9", "--give-up");

    assertThat(outcome.status()).as(outcome.err()).isZero();
    assertThat(outcome.err())
        .contains(data.deployment().processesOn("m1").getFirst().name() + " does not answer");
    assertThat(data.deployment().processesOn("m9")).isNotEmpty();

    Deployment replaced = data.deployment();
    Outcome again = run("replace", data.deploymentFile(), "m2", "m9", "--give-up");
    assertThat(again.status()).as(again.err()).isZero();
    assertThat(again.err()).contains(" does not answer");
    assertThat(run("replace", data.deploymentFile(), "m2", "m1", "--host=127.0.9.1").status())
        .as("a machine that has replaced none")
        .isEqualTo(2);
    assertThat(run("replace", data.deploymentFile(), "typo", "m9", "--give-up").status())
        .isEqualTo(2);
    assertThat(data.deployment()).isEqualTo(replaced);
  }

  private Deployment createCluster() throws IOException {
    WorkloadFolder workload = WorkloadFolder.load(RESPONSE);
    List<String> nodes = workload.topology().nodes();
    return new DataFolder(folder)
        .create(
            workload,
            Placement.onThisMachine(DataFolder.WORKLOAD, nodes, Set.of(), Settings.DEFAULT));
  }

  private void write(String rules) throws IOException {
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"n\"]}");
    Files.writeString(folder.resolve("rules.obl"), rules);
  }

  private static OutputStream failing(String why) {
    return new OutputStream() {
      @Override
      public void write(int oneByte) throws IOException {
        throw new IOException(why);
      }
    };
  }

  private static Outcome run(Object... arguments) {
    var out = new ByteArrayOutputStream();
    Outcome outcome = runInto(out, arguments);
    return new Outcome(outcome.status(), out.toString(UTF_8), outcome.err());
  }

  private static Outcome runInto(OutputStream out, Object... arguments) {
    PrintStream realOut = System.out;
    PrintStream realErr = System.err;
    var err = new ByteArrayOutputStream();
    System.setErr(new PrintStream(err, true, UTF_8));
    try {
      String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
      int status = Obligo.run(out, words);
      return new Outcome(status, "", err.toString(UTF_8));
    } finally {
      System.setOut(realOut);
      System.setErr(realErr);
    }
  }
}
