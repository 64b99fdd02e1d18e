package obligo.kafka;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import obligo.client.Endpoints;
import obligo.formats.InertOutput;
import obligo.formats.Sha256;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.AppliedRules;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.deployment.KafkaDuties;
import obligo.node.deployment.ProcessSpec;
import obligo.node.security.Secrets;
import obligo.sources.settings.Sink;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.SourceSettings;
import obligo.sources.settings.Sources;
import obligo.storage.NativeLibraries;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the readers and the writers of one machine's processes, each on a thread. */
public final class Connector {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);

  private final Directory directory;
  private final Deployment deployment;
  private final List<String> local;

  private Connector(Directory directory, List<String> local) {
    this.directory = directory;
    this.deployment = directory.deployment();
    this.local = local;
  }

  /** The arguments are the deployment file, and the names of the machine's processes. */
  public static void main(String[] arguments) throws IOException {
    System.setErr(InertOutput.over(System.err));
    // Whoever started it starts it again.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    endWithItsStarter();
    try {
      var local = List.of(arguments).subList(1, arguments.length);
      var directory = new Directory(Path.of(arguments[0]));
      NativeLibraries.unpackIfNeededIn(Path.of(directory.process(local.getFirst()).data()));
      new Connector(directory, local).start();
    } catch (BadInput e) {
      System.err.println(e.getMessage());
      System.exit(2);
    }
  }

  /** Else the next one would run beside it, and their sinks would fence each other for ever. */
  private static void endWithItsStarter() {
    var _ =
        ProcessHandle.of(Long.getLong("obligo.starter", ProcessHandle.current().pid()))
            .map(ProcessHandle::onExit)
            .orElse(CompletableFuture.completedFuture(ProcessHandle.current()))
            .thenRun(() -> Runtime.getRuntime().halt(1));
  }

  private void start() {
    Path folder = Path.of(deployment.rules());
    WorkloadFolder workload = WorkloadFolder.loadStored(folder);
    SourceHistory history = AppliedRules.sourcesOf(deployment, workload);
    Sources sources = history.sources();
    var duties = new KafkaDuties(deployment, sources);
    List<Thread> threads = new ArrayList<>();
    Map<Clients, BrokerWatch> watches = new HashMap<>();
    for (int node : duties.readyNodesOf(local)) {
      String name = deployment.names().name(node);
      SourceSettings settings = history.at(node).orElseThrow();
      Source source = settings.source();
      var clients = new Clients(source.requireKafka().topic(), folder);
      BrokerWatch watch = watches.computeIfAbsent(clients, BrokerWatch::new);
      Duty.Maker reader =
          () -> {
            Endpoints any = endpoints(duties.tokenOf(node));
            var leader = new LocalLeader(any, localSeatsOf(node), "/v1/nodes/" + name + "/topic");
            return new TopicReader(name, source, beginningMs(settings), watch, leader);
          };
      threads.add(new Thread(new Duty("The source of " + name, reader), name));
    }
    watches.forEach((of, watch) -> threads.add(new Thread(watch, "watch " + of.topic().name())));
    for (Sink sink : duties.sinksOf(local)) {
      String name = sink.topic().name();
      Duty.Maker writer =
          () -> writer(sink, endpoints(duties.sinksToken()), origin(sources, workload));
      threads.add(new Thread(new Duty("The sink " + name, writer), name));
    }
    threads.forEach(Thread::start);
  }

  private VerdictWriter writer(Sink sink, Endpoints any, SinkHistory.Origin origin) {
    String name = sink.topic().name();
    Path scratch = Path.of(deployment.process(local.getFirst()).data(), "sink-" + name);
    var watcher =
        new LocalLeader(any, localSeatsOf(deployment.layout().hub(0)), "/v1/sinks/" + name);
    return new VerdictWriter(
        sink, origin, Path.of(deployment.rules()), scratch, () -> any.at(allUrls()), watcher);
  }

  private SinkHistory.Origin origin(Sources sources, WorkloadFolder workload) {
    return new SinkHistory.Origin(
        HexFormat.of().formatHex(Sha256.of("sink " + deployment.digestSecret()), 0, Long.BYTES),
        deployment.settings().incarnation(),
        deployment.partitions().size(),
        namesOf(sources.nodes()),
        namesOf(sources.nodesWithTopics()),
        sources.sinks().stream().map(Sink::topic).toList(),
        workload.ruleSet().schema());
  }

  private Set<String> namesOf(List<Integer> nodes) {
    return Set.copyOf(nodes.stream().map(deployment.names()::name).toList());
  }

  private long beginningMs(SourceSettings settings) {
    return settings
        .source()
        .times()
        .startMs(settings.firstEpoch(deployment.settings().timetable().firstEpoch()));
  }

  private Supplier<List<URI>> localSeatsOf(int participant) {
    return () -> urlsOf(deployment.seats(participant).stream().filter(local::contains));
  }

  private List<URI> allUrls() {
    return urlsOf(deployment.processes().reversed().stream().map(ProcessSpec::name));
  }

  private List<URI> urlsOf(Stream<String> processes) {
    try {
      var _ = directory.refresh();
    } catch (BadInput unusable) {
      LOG.warn("Keeping the addresses as they were. {}", unusable.getMessage());
    }
    return processes.map(directory::url).toList();
  }

  private Endpoints endpoints(Path tokenFile) throws IOException {
    if (!Files.isReadable(tokenFile)) {
      throw new BadInput(
          tokenFile + " cannot be read; ./obligo certs makes it, and pack copies it");
    }
    Endpoints plain = Endpoints.of(allUrls(), Files.readString(tokenFile));
    return deployment.settings().clientTls()
        ? plain.trusting(Secrets.of(deployment).authorityCertificate())
        : plain;
  }
}
