import obligo.cli.cluster.Connection;
import obligo.cli.cluster.Feed;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.report.Report;
import obligo.cli.report.Traffic;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.formats.Vocabulary;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.node.baseline.Baseline;
import obligo.node.baseline.TraceBaseline;
import obligo.node.deployment.Settings;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Trace;

// Plays a folder through real processes, in real time and with local journals. Prints the steady
// shares, and the delays of a random sample of the verdicts that one subscriber got. The oracle
// says when each became decidable, and is too slow for them all. Build with ./obligo first.
//
//   java --enable-native-access=ALL-UNNAMED -Dobligo.lib=$PWD/build/lib -cp 'build/lib/*' \
//     tools/businesses/Timed.java FOLDER

static final int WARMUP_EPOCHS = 40;
static final int EPOCHS_LEFT_AFTER_READING = 20;
static final int MOST_SAMPLED = 100_000;
static final Duration ORACLE_TIME = Duration.ofSeconds(20);
static final Duration SILENCE = Duration.ofSeconds(3);
static final Duration EPOCH = Duration.ofMillis(100);
static final Settings SETTINGS = Settings.DEFAULT.withJournal(Settings.JournalMode.LOCAL);

record Arrival(Instance instance, Verdict verdict, long atNanos) {}

record Checked(Arrival arrival, boolean right, long decidable, long delayMs) {}

final Random random = new Random();
final List<Arrival> sample = new ArrayList<>();
final CompletableFuture<Feed.Clock> started = new CompletableFuture<>();
volatile long arrived;

void main(String[] arguments) throws Exception {
  WorkloadFolder folder = WorkloadFolder.load(Path.of(arguments[0]));
  List<Map<Long, Baseline>> baselines = TraceBaseline.byEpoch(folder);
  long last = Collections.max(baselines.getFirst().keySet()) - EPOCHS_LEFT_AFTER_READING;
  Traffic traffic = play(folder, last);
  Baseline baseline =
      baselines.stream()
          .flatMap(epochs -> epochs.entrySet().stream())
          .filter(epoch -> epoch.getKey() >= WARMUP_EPOCHS && epoch.getKey() <= last)
          .map(Map.Entry::getValue)
          .reduce(Baseline.ZERO, Baseline::plus);
  IO.println("steady: " + new Report(SETTINGS.journal(), 0, baseline, traffic).shares());
  List<Checked> checked = check(folder);
  long wrong = checked.stream().filter(each -> !each.right()).count();
  IO.println("%,d verdicts; wrong in a sample of %,d: %d".formatted(arrived, checked.size(), wrong));
  printDelays("with warm-up", checked.stream(), folder);
  printDelays("steady", checked.stream().filter(it -> it.decidable() >= WARMUP_EPOCHS), folder);
  System.exit(wrong == 0 ? 0 : 1);
}

/** Gives the traffic from the end of the warm-up until the end of epoch {@code last}. */
Traffic play(WorkloadFolder folder, long last) throws Exception {
  try (var cluster = LocalCluster.startTemporary(folder, SETTINGS, Set.of());
      var threads = Executors.newCachedThreadPool();
      var subscriber = new Subscriber(cluster.connection().any(), VerdictQuery.ALL.following())) {
    Connection connection = cluster.connection();
    threads.execute(() -> subscriber.run(this::note));
    connection.traffic(); // The first reading opens connections, and so takes longer.
    Future<Traffic> before = threads.submit(() -> trafficAfter(WARMUP_EPOCHS - 1, connection));
    Future<Traffic> after = threads.submit(() -> trafficAfter(last, connection));
    List<Integer> nodes = IntStream.range(0, folder.topology().nodes().size()).boxed().toList();
    new Feed(connection, folder, true, false).run(nodes, cluster::requireAlive, started::complete);
    IO.println("all saved by the end of epoch " + (started.get().epoch() + 1));
    for (long seen = -1; seen != arrived; Thread.sleep(SILENCE)) {
      seen = arrived;
    }
    return after.get().minus(before.get());
  }
}

Traffic trafficAfter(long epoch, Connection connection) throws Exception {
  started.get().awaitEndOf(epoch);
  return connection.traffic();
}

void note(int rule, int node, long epoch, int index, Verdict verdict, Evidence evidence) {
  long place = random.nextLong(++arrived);
  if (place < MOST_SAMPLED) {
    var arrival = new Arrival(new Instance(rule, node, epoch, index), verdict, System.nanoTime());
    if (sample.size() < MOST_SAMPLED) {
      sample.add(arrival);
    } else {
      sample.set((int) place, arrival);
    }
  }
}

/** Takes the sample in one random order, so that slow rules are not left out when time is up. */
List<Checked> check(WorkloadFolder folder) throws Exception {
  Trace trace = read(folder);
  long startNanos = started.get().startNanos();
  long until = System.nanoTime() + ORACLE_TIME.toNanos();
  Collections.shuffle(sample, random);
  return sample.parallelStream()
      .filter(_ -> System.nanoTime() < until)
      .map(
          arrival -> {
            var oracle = new Oracle(folder.ruleSet(), trace, Knowledge.BY_EPOCH);
            Oracle.Ruling ruling = oracle.rule(arrival.instance());
            long delay = arrival.atNanos() - startNanos - (ruling.knownAt() + 1) * EPOCH.toNanos();
            boolean right = ruling.verdict() == arrival.verdict() && delay >= 0;
            return new Checked(arrival, right, ruling.knownAt(), delay / 1_000_000);
          })
      .toList();
}

Trace read(WorkloadFolder folder) throws IOException {
  var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
  try (var files = new TraceFiles(folder, vocabulary)) {
    return new Trace(files.ledgers().parallelStream().map(this::all).toList());
  }
}

List<Batch> all(Iterator<Batch> ledger) {
  List<Batch> all = new ArrayList<>();
  ledger.forEachRemaining(all::add);
  return all;
}

void printDelays(String name, Stream<Checked> checked, WorkloadFolder folder) {
  List<Checked> sorted = checked.sorted(Comparator.comparingLong(Checked::delayMs)).toList();
  IO.println(
      "%s: %,d of %,d late; p50 %d, p99 %d, p99.9 %d, max %d ms (%s, decidable in %d)"
          .formatted(
              name,
              sorted.stream().filter(each -> each.delayMs() > 500).count(),
              sorted.size(),
              sorted.get(sorted.size() / 2).delayMs(),
              sorted.get(sorted.size() * 99 / 100).delayMs(),
              sorted.get(sorted.size() * 999 / 1000).delayMs(),
              sorted.getLast().delayMs(),
              sorted.getLast().arrival().instance().describe(folder.ruleSet()),
              sorted.getLast().decidable()));
}
