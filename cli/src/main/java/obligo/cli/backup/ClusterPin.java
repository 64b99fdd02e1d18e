package obligo.cli.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import obligo.cli.cluster.Connection;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.client.Unavailable;
import obligo.model.BadInput;
import obligo.node.deployment.ChangingFiles;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.BackupReply;
import obligo.node.report.BackupReply.Step;
import obligo.node.report.ReportJson;
import obligo.storage.ControlLog;

/**
 * Has the leaders of all groups pin images that fit together, and keeps those until it is closed.
 */
final class ClusterPin implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int RENEW_EVERY_S = 10;
  private static final int BEGIN_WITHIN_S = 15;
  private static final int CONFLICT = 409;

  /** The cluster could not go through with this attempt, and may with another. */
  static final class Interrupted extends RuntimeException {
    Interrupted(String why) {
      super(why);
    }
  }

  private final Connection connection;
  private final Cluster cluster;
  private final String path = "/v1/backups/" + UUID.randomUUID().toString().replace("-", "") + "/";
  private final Map<String, Operator> leaders = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService renewer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final boolean mayLackJournals;
  private Instant taken = Instant.MIN;
  private List<String> lacking = List.of();

  ClusterPin(Connection connection, Cluster cluster, boolean mayLackJournals) {
    this.mayLackJournals = mayLackJournals;
    this.connection = connection;
    this.cluster = cluster;
  }

  /** Returns what each process that leads has pinned. */
  Map<String, BackupReply> pin(Consumer<Step> beforeStep) {
    begin();
    var _ =
        renewer.scheduleWithFixedDelay(this::renew, RENEW_EVERY_S, RENEW_EVERY_S, TimeUnit.SECONDS);
    taken = Instant.now();
    for (Step step : List.of(Step.HOLD, Step.CUT_PARTITIONS, Step.CUT_JOURNALS, Step.RELEASE)) {
      beforeStep.accept(step);
      var _ = askAll(step);
    }
    beforeStep.accept(Step.PIN);
    return askAll(Step.PIN);
  }

  /** All that was acknowledged or logged before this moment is in the images. */
  Instant taken() {
    return taken;
  }

  /** The nodes whose journals are away, and so have no image. */
  List<String> lacking() {
    return lacking;
  }

  <T> T fetch(String process, int number, Operator.Download<T> reader) {
    return attempt(process, leader -> leader.download(path + "fetch?file=" + number, reader));
  }

  /** A process that is away does not matter, as long as every group is led by one that is not. */
  private void begin() {
    for (ProcessSpec process : connection.deployment().processes()) {
      leaders.put(process.name(), new Operator(connection.only(process).withPatience(PATIENCE)));
    }
    List<Integer> led = new ArrayList<>();
    List<String> lost = new ArrayList<>();
    List<String> troubles = new ArrayList<>();
    Map<String, CompletableFuture<BackupReply>> answers = start(Step.BEGIN);
    answers.forEach(
        (process, answer) ->
            CompletableFuture.delayedExecutor(BEGIN_WITHIN_S, TimeUnit.SECONDS)
                .execute(
                    () -> answer.completeExceptionally(new Interrupted(process + " is silent"))));
    answers.forEach(
        (process, answer) -> {
          Optional<BackupReply> reply = outcomeOf(answer, troubles);
          reply.ifPresent(this::requireSameCluster);
          reply.ifPresent(its -> led.addAll(its.groups()));
          reply
              .filter(its -> its.groups().contains(ControlLog.GROUP))
              .map(BackupReply::lost)
              .ifPresent(lost::addAll);
          if (reply.filter(its -> !its.groups().isEmpty()).isEmpty()) {
            leaders.remove(process);
          }
        });
    List<Integer> leaderless =
        IntStream.concat(
                IntStream.range(0, connection.deployment().participants()),
                IntStream.of(ControlLog.GROUP))
            .filter(group -> Collections.frequency(led, group) != 1)
            .filter(group -> led.contains(group) || !isGoneForGood(group, lost))
            .boxed()
            .toList();
    lacking = leaderless.stream().map(this::nameOf).toList();
    if (!leaderless.stream()
        .allMatch(it -> mayLackJournals && isJournal(it) && !led.contains(it))) {
      troubles.addFirst("no one process can give " + String.join(", ", lacking));
      throw new Interrupted(String.join("; ", troubles.subList(0, Math.min(4, troubles.size()))));
    }
  }

  /** A copy that has outlived its site is still judged, so its process must give it. */
  private boolean isGoneForGood(int group, List<String> lost) {
    return isJournal(group) && lost.containsAll(cluster.seats().of(group));
  }

  private boolean isJournal(int group) {
    return group != ControlLog.GROUP && !cluster.layout().isHub(group);
  }

  private String nameOf(int group) {
    return group == ControlLog.GROUP ? "the control log" : cluster.nameOf(group);
  }

  private void requireSameCluster(BackupReply reply) {
    if (!reply.cluster().equals(HexFormat.of().formatHex(cluster.digest()))) {
      throw new BadInput(
          "the deployment file or the rules in --data are not those that the cluster runs with");
    } else if (reply.revision() == null) {
      throw new BadInput("the cluster runs an earlier release; back it up with that release");
    } else if (reply.revision() > ChangingFiles.revision(connection.deployment())) {
      throw new BadInput(
          "the deployment file in --data is from before a node was added or a process moved; back up from the cluster's present folder");
    }
  }

  private Map<String, BackupReply> askAll(Step step) {
    Map<String, BackupReply> replies = new TreeMap<>();
    List<String> troubles = new ArrayList<>();
    start(step)
        .forEach(
            (process, answer) -> {
              outcomeOf(answer, troubles).ifPresent(reply -> replies.put(process, reply));
              if (!troubles.isEmpty()) {
                throw new Interrupted(troubles.getFirst());
              }
            });
    replies.values().forEach(this::requireSameCluster);
    return replies;
  }

  private void renew() {
    var _ = tellAll(Step.RENEW);
  }

  /** A process that does not hear this gives the backup up by itself, and a later request fails. */
  private CompletableFuture<?> tellAll(Step step) {
    return CompletableFuture.allOf(start(step).values().toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null);
  }

  private Map<String, CompletableFuture<BackupReply>> start(Step step) {
    Map<String, CompletableFuture<BackupReply>> answers = new TreeMap<>();
    for (String process : leaders.keySet()) {
      answers.put(
          process,
          CompletableFuture.supplyAsync(() -> ask(process, step), Thread::startVirtualThread));
    }
    return answers;
  }

  private BackupReply ask(String process, Step step) {
    String target = path + step.name().toLowerCase(Locale.ROOT);
    return ReportJson.read(attempt(process, it -> it.post(target, "{}")), BackupReply.class);
  }

  private <T> T attempt(String process, Function<Operator, T> request) {
    try {
      return request.apply(Objects.requireNonNull(leaders.get(process)));
    } catch (Unavailable e) {
      throw new Interrupted(process + " does not answer: " + e.getMessage());
    } catch (Refused e) {
      throw e.status() == CONFLICT ? new Interrupted(String.valueOf(e.getMessage())) : e;
    }
  }

  private static Optional<BackupReply> outcomeOf(
      CompletableFuture<BackupReply> answer, List<String> troubles) {
    try {
      return Optional.of(answer.join());
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof Interrupted trouble)) {
        throw e;
      }
      troubles.add(String.valueOf(trouble.getMessage()));
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    renewer.shutdownNow();
    var _ = tellAll(Step.END).completeOnTimeout(null, RENEW_EVERY_S, TimeUnit.SECONDS).join();
  }
}
