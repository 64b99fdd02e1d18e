package obligo.testbed.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A placed cluster whose life has two halves. A released build runs the first and saves a sample,
 * and this build runs the second from that sample. docs/formats.md says how to write samples.
 */
public final class SampledCluster implements AutoCloseable {
  /** The property that names the built checkout of the release that is to write samples. */
  public static final String RELEASE = "samples.release";

  private static final Pattern LOGS_AND_KEYS =
      Pattern.compile(
          "^(out-|errors|broker/(?!data)|cluster/(logs|secrets/ca\\.|secrets/processes))");

  private final Path root;
  private final Commands commands;
  private final Map<String, Process> machines = new HashMap<>();
  private ClusterFolder folder;

  private SampledCluster(Path root, String classPath) {
    this.root = root;
    this.commands = new Commands(root, classPath);
    this.folder = new ClusterFolder(root.resolve("cluster"));
  }

  public static SampledCluster ofRelease(Path root) {
    String jars = System.getProperty(RELEASE) + "/build/lib/";
    return new SampledCluster(root, jars + "*:" + jars + "kafka/*");
  }

  public static SampledCluster ofSample(String name, Path root) throws IOException {
    Samples.unzip(name, root);
    return new SampledCluster(root, Commands.THIS_BUILD);
  }

  public void write(String file, String text) throws IOException {
    Files.writeString(Files.createDirectories(rules()).resolve(file), text);
  }

  Path rules() {
    return root.resolve("rules");
  }

  public void place(String options) throws IOException, InterruptedException {
    run(Stream.concat(Stream.of("place", rules()), Stream.of(options.split(" "))).toArray());
    folder.moveToFreePorts();
    folder.edit(it -> ((ObjectNode) it.get("settings")).put("client_tls", false));
  }

  /** Gives a sample's own folder ports, and the keys that samples leave out. */
  public void reopen() throws IOException, InterruptedException {
    folder.moveToFreePorts();
    commands.run("certs", folder.deploymentFile());
  }

  void backUp() throws IOException, InterruptedException {
    run("backup", root.resolve("backup"));
  }

  void restore() throws IOException, InterruptedException {
    commands.run("backup", root.resolve("backup"), "--verify");
    folder = new ClusterFolder(root.resolve("restored"));
    run("restore", root.resolve("backup"), "--free-ports");
  }

  public void start(String... names) throws IOException {
    for (String name : names) {
      machines.put(name, commands.start("machine", folder.deploymentFile(), name));
    }
  }

  void kill(String... names) {
    Stream.of(names).map(machines::remove).forEach(Commands::kill);
  }

  /** Runs a command that takes the cluster's folder as {@code --data}. */
  void run(Object... words) throws IOException, InterruptedException {
    commands.run(Stream.concat(Stream.of(words), Stream.of("--data", folder.path())).toArray());
  }

  public void post(String route, String body) throws IOException, InterruptedException {
    folder.ask("POST", route, body).close();
  }

  String get(String route) throws IOException, InterruptedException {
    return String.join("\n", folder.ask("GET", route, "").toList());
  }

  /** The log, once it has at least so many verdicts. */
  public List<String> awaitVerdicts(int count) throws IOException, InterruptedException {
    for (; ; Thread.sleep(200)) {
      List<String> log = get("/v1/verdicts").lines().toList();
      if (log.size() >= count) {
        return log;
      }
    }
  }

  /** Kills the cluster once it has logged so many verdicts. */
  public void killAfter(int verdicts) throws IOException, InterruptedException {
    Files.write(root.resolve("logged.jsonl"), awaitVerdicts(verdicts));
    close();
  }

  public void save(String name) throws IOException {
    Samples.zip(
        root, LOGS_AND_KEYS.asPredicate(), System.getProperty("samples.folder") + "/" + name);
  }

  /** Checks the whole log, and what follows the last cursor that the release gave out. */
  public void assertLogBecomes(List<String> outcomes) throws IOException, InterruptedException {
    assertOutcomes(awaitVerdicts(outcomes.size()).stream(), outcomes);
    List<String> old = Files.readAllLines(root.resolve("logged.jsonl"));
    String cursor = JsonMapper.shared().readTree(old.getLast()).get("cursor").asString();
    assertOutcomes(
        Stream.concat(old.stream(), get("/v1/verdicts?after=" + cursor).lines()), outcomes);
  }

  /** Sorts both, since to compare long lists in any order takes minutes. */
  private static void assertOutcomes(Stream<String> lines, List<String> outcomes) {
    assertThat(lines.map(SampledCluster::outcome).sorted().toList())
        .isEqualTo(outcomes.stream().sorted().toList());
  }

  /** A verdict as its rule, epoch and index, and what it says. */
  public static String outcome(String line) {
    JsonNode verdict = JsonMapper.shared().readTree(line);
    return String.join(
        " ",
        Stream.of("/rule", "/epoch", "/index", "/verdict")
            .map(field -> verdict.at(field).asString("-"))
            .toList());
  }

  @Override
  public void close() {
    commands.close();
  }
}
