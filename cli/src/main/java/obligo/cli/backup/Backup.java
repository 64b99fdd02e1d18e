package obligo.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import obligo.cli.backup.Manifest.Entry;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.KafkaSetUp;
import obligo.model.BadInput;
import obligo.node.deployment.ChangingFiles;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.report.BackupReply;
import obligo.node.security.Secrets;
import obligo.storage.Parallel;

/** Copies a running cluster into a {@link BackupFolder}, whose lock the caller holds. */
final class Backup {
  static final int ATTEMPTS = 6;

  /** So many more go on without the journals that are still away. */
  private static final int ATTEMPTS_AT_A_PARTIAL_ONE = 3;

  private static final Duration BETWEEN_ATTEMPTS = Duration.ofSeconds(2);
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  private final DataFolder data;
  private final Connection connection;
  private final Cluster cluster;
  private final BackupFolder folder;
  private final long bytesASecond;
  private final Consumer<BackupReply.Step> beforeStep;

  /** By stamp: the files of the last backup, and those that any attempt of this one has copied. */
  private final Map<String, Entry> known = new ConcurrentHashMap<>();

  private final LongAdder copied = new LongAdder();
  private List<String> lacking = List.of();

  Backup(DataFolder data, Connection connection, BackupFolder folder, long bytesASecond) {
    this(data, connection, folder, bytesASecond, _ -> {});
  }

  /** For tests, which make things happen between the steps. */
  Backup(
      DataFolder data,
      Connection connection,
      BackupFolder folder,
      long bytesASecond,
      Consumer<BackupReply.Step> beforeStep) {
    this.beforeStep = beforeStep;
    this.data = data;
    this.connection = connection;
    this.cluster = Cluster.of(connection.deployment());
    this.folder = folder;
    this.bytesASecond = bytesASecond;
  }

  /** How much has come over the network. */
  long copiedBytes() {
    return copied.sum();
  }

  /** The nodes whose journals the backup that was taken lacks. */
  List<String> lacking() {
    return lacking;
  }

  /**
   * Deletes what failed backups have left, and the backups beyond those to keep, since a full disk
   * would never let another succeed. No backup goes unless the newest is whole.
   */
  void makeRoom(int keep) throws IOException, InterruptedException {
    try {
      folder.keep(mayPrune(keep) ? keep : Integer.MAX_VALUE);
    } catch (BadInput damaged) {
      System.err.println("nothing was deleted beforehand: " + damaged.getMessage());
    }
  }

  /** The disk has filled. Returns whether partial backups beyond those to keep have made room. */
  boolean dropPartialOnes(int keep) throws IOException, InterruptedException {
    List<String> whole = folder.namesOfWholeOnes();
    if (whole.isEmpty() || whole.equals(folder.names()) || !mayPrune(keep)) {
      return false;
    }
    System.err.println("deleting the partial backups, to make room");
    folder.keepOnly(whole);
    return true;
  }

  private boolean mayPrune(int keep) throws IOException, InterruptedException {
    List<String> all = folder.names();
    if (all.size() <= keep) {
      return false;
    }
    List<String> whole = folder.namesOfWholeOnes();
    Manifest best = folder.manifest((whole.isEmpty() ? all : whole).getLast());
    return best.lineage().equals(lineage()) && new BackupCheck(folder, best).faults().isEmpty();
  }

  /** Returns the manifest once all its files are in the folder. */
  Manifest take(int attempts) throws IOException, InterruptedException {
    List<String> earlier = folder.names();
    if (!earlier.isEmpty()) {
      learnFrom(folder.manifest(earlier.getLast()));
    }
    for (int attempt = 1; ; attempt++) {
      try (var pin = new ClusterPin(connection, cluster, attempt > attempts)) {
        Manifest manifest = copy(pin);
        if (!earlier.isEmpty()
            && manifest.taken().replace(':', '-').compareTo(earlier.getLast()) <= 0) {
          throw new BadInput(
              "the backup %s is later than this machine's clock, and would be restored in place of this one"
                  .formatted(earlier.getLast()));
        }
        lacking = pin.lacking();
        return manifest;
      } catch (ClusterPin.Interrupted e) {
        if (attempt == attempts + ATTEMPTS_AT_A_PARTIAL_ONE) {
          throw new IOException("no backup was made: " + e.getMessage(), e);
        }
        System.err.println("beginning again: " + e.getMessage());
      }
      Thread.sleep(BETWEEN_ATTEMPTS);
    }
  }

  private void learnFrom(Manifest last) {
    if (!last.lineage().equals(lineage())) {
      throw new BadInput(folder.path() + " holds backups of another cluster; name another folder");
    }
    last.files().forEach(entry -> known.put(entry.stamp(), entry));
  }

  private String lineage() {
    return Manifest.digestOf(connection.deployment().digestSecret());
  }

  private Manifest copy(ClusterPin pin) throws IOException, InterruptedException {
    Map<String, BackupReply> pinned = pin.pin(beforeStep);
    requireCurrentFiles(pinned.values());
    List<Entry> entries = configuration();
    Parallel.map(List.copyOf(pinned.entrySet()), its -> copy(pin, its.getKey(), its.getValue()))
        .forEach(entries::addAll);
    String formats = pinned.values().iterator().next().formats();
    return new Manifest(TIME.format(pin.taken()), lineage(), formats, entries);
  }

  private List<Entry> copy(ClusterPin pin, String process, BackupReply pinned)
      throws InterruptedException {
    List<Entry> entries = new ArrayList<>();
    for (BackupReply.File file : pinned.files()) {
      Entry old = known.get(file.stamp());
      String sha256 =
          old != null && folder.has(old) ? old.sha256() : fetch(pin, process, entries.size(), file);
      entries.add(new Entry(file.group(), file.name(), file.bytes(), file.stamp(), sha256));
      known.put(file.stamp(), entries.getLast());
    }
    return entries;
  }

  private String fetch(ClusterPin pin, String process, int number, BackupReply.File file)
      throws InterruptedException {
    long beganNanos = System.nanoTime();
    String sha256 = pin.fetch(process, number, body -> folder.put(body, file.bytes()));
    copied.add(file.bytes());
    Duration due = Duration.ofSeconds(file.bytes()).dividedBy(bytesASecond);
    Thread.sleep(due.minusNanos(System.nanoTime() - beganNanos));
    return sha256;
  }

  /** One leader that has the same is enough, since a change reaches the machines one by one. */
  private void requireCurrentFiles(Collection<BackupReply> leaders) throws IOException {
    ChangingFiles.digests(connection.deployment())
        .forEach(
            (name, digest) -> {
              if (leaders.stream().noneMatch(leader -> digest.equals(leader.digests().get(name)))) {
                throw new BadInput(
                    "%s in --data is not what the cluster runs with. Back up from the cluster's present folder, or if this is it, copy that file to the machines"
                        .formatted(name));
              }
            });
  }

  /** All that a new cluster needs beside its replicas. It gets no key, since it makes its own. */
  private List<Entry> configuration() throws IOException {
    Deployment deployment = connection.deployment();
    List<Entry> entries = new ArrayList<>();
    entries.add(save(Manifest.DEPLOYMENT, data.deploymentFile()));
    Path tokens = Secrets.of(deployment).tokens().file().toAbsolutePath();
    entries.add(save(Manifest.SECRETS + "/tokens", tokens));
    entries.add(
        save(Manifest.SECRETS + "/" + RestoredTokens.ORIGIN, tokens.toString().getBytes(UTF_8)));
    Path rules = Path.of(deployment.rules());
    List<Path> workload = new ArrayList<>(DataFolder.filesOfWorkload(rules));
    workload.addAll(new KafkaSetUp(deployment).sources().settingsFilesIn(rules));
    for (Path file : workload) {
      entries.add(save(DataFolder.WORKLOAD + "/" + rules.relativize(file), file));
    }
    return entries;
  }

  private Entry save(String name, Path file) throws IOException {
    return save(name, Files.readAllBytes(file));
  }

  private Entry save(String name, byte[] content) throws IOException {
    String sha256 = folder.put(new ByteArrayInputStream(content), content.length);
    return new Entry(Manifest.CONFIGURATION, name, content.length, "", sha256);
  }
}
