package obligo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.cli.Obligo;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.client.Subscriber;
import obligo.client.Unavailable;
import obligo.formats.Folders;
import obligo.formats.Json;
import obligo.formats.Revocations;
import obligo.formats.VerdictQuery;
import obligo.golden.KnownBug;
import obligo.node.Server;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Settings.JournalMode;
import obligo.node.report.BackupReply.Step;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.node.security.Grant;
import obligo.node.security.Identity;
import obligo.node.security.Secrets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(100)
class BackupTest {
  private static final int BEFORE_THE_BACKUP = 800;

  @TempDir Path folder;

  /**
   * The ledgers go on between the cuts of the log and of the journals, for long enough that old
   * instances are decided and leave the checkpoints.
   */
  @ParameterizedTest
  @CsvSource({"REPLICATED", "LOCAL"})
  void aBackupUnderLoadGivesEveryVerdictOnceAMonthLater(JournalMode journal) throws Exception {
    List<Json> before;
    List<Json> after;
    try (var old = Shop.create(at("old"), Settings.DEFAULT.withJournal(journal))) {
      old.sendBefore(BEFORE_THE_BACKUP, 2, () -> true);
      before = old.awaitVerdictsBefore(BEFORE_THE_BACKUP);
      Manifest manifest =
          backUp(old, once(Step.CUT_JOURNALS, () -> sendForAMoment(old))).manifest();
      assertThat(manifest.files())
          .extracting(Manifest.Entry::name)
          .contains("journal-0/state/CURRENT");
      old.sendBefore(Shop.ORDERS, 20, () -> true);
      after = old.awaitVerdictsBefore(Shop.ORDERS);
    }
    Folders.delete(at("old"));

    assertThat(run("restore", at("backups"), "--data", at("new"), "--free-ports")).isEmpty();
    try (var restored = new Shop(at("new"))) {
      assertThat(restored.position("till")).isBetween((long) BEFORE_THE_BACKUP, Shop.ORDERS - 1L);
      restored.finish();

      assertThat(restored.verdicts("").stream().map(Shop::outcome).sorted())
          .isEqualTo(Shop.expected().stream().sorted().toList());
      assertThat(restored.verdicts("after=" + before.getLast().get("cursor").text()))
          .hasSize(Shop.expected().size() - before.size());
      assertThatThrownBy(() -> restored.verdicts("after=" + after.getLast().get("cursor").text()))
          .isInstanceOfSatisfying(Refused.class, it -> assertThat(it.status()).isEqualTo(410));
    }
  }

  @Test
  void itOutlastsARestartCopiesOnlyWhatIsNewAndLeavesNoPins() throws Exception {
    try (var shop = Shop.create(at("old"), Settings.DEFAULT)) {
      shop.sendBefore(200, 1, () -> true);
      for (String seat : List.of("log-0", "log-1", "log-2")) {
        shop.stop(seat); // That closes the files of its logs.
        shop.start(seat);
      }
      Runnable restart =
          () -> {
            shop.stop("till");
            shop.start("till");
          };
      Taken first = backUp(shop, once(Step.PIN, restart));
      shop.stop("idle");
      Taken second = backUp(shop, _ -> {});
      Taken third = backUp(shop, _ -> {});

      assertThat(first.copiedBytes()).isGreaterThan(first.manifest().bytes() / 2);
      assertThat(third.copiedBytes()).isLessThan(second.manifest().bytes() * 9 / 10);
      assertThat(Folders.walk(at("old/data")))
          .filteredOn(file -> file.resolveSibling("").endsWith("pins"))
          .isEmpty();
      assertThat(run("backup", at("backups"), "--data", at("old"), "--keep", 1)).isEmpty();
      assertThat(backups().names()).hasSize(1);
      assertThat(run("backup", at("backups"), "--verify")).isEmpty();
    }
  }

  @Test
  void whatIsTornPartialOrMixedIsRefused() throws Exception {
    Manifest manifest;
    try (var shop = Shop.create(at("old"), Settings.DEFAULT)) {
      shop.sendBefore(20, 5, () -> true);
      manifest = backUp(shop, _ -> {}).manifest();
      assertThat(run("backup", at("old"), "--data", at("old"))).contains("holds other files");
    }
    Path list = at("backups/backups").resolve(backups().choose(Optional.empty()));
    for (Path file :
        Stream.concat(
                Stream.of(list), manifest.files().stream().map(it -> backups().pathOf(it.sha256())))
            .toList()) {
      byte[] whole = Files.readAllBytes(file);
      byte[] flipped = whole.clone();
      flipped[whole.length / 2] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 1))) {
        Files.write(file, damaged);
        assertRefused();
      }
      Files.delete(file);
      assertRefused();
      Files.write(file, whole);
    }

    assertThat(run("restore", at("backups"), "--data", at("old"))).contains("is not empty");
    assertThat(run("restore", at("backups"), "--data", at("new"), "--move", "m9=x"))
        .contains("no machine named m9");
    assertThat(run("restore", at("backups"), "--data", at("new"), "--move", "local=m1,127.0.0.1"))
        .isEmpty();
    Path deployment = new DataFolder(at("new")).deploymentFile();
    assertThat(run("pack", deployment, "m1", at("m1"))).isEmpty();
    assertThat(at("m1/data/till/journal-0")).isNotEmptyDirectory();
    assertThat(at("new/data/till")).doesNotExist();
    assertThat(at("new/secrets/ca.crt")).content().isNotEqualTo(read("old/secrets/ca.crt"));
    var ofOldClients = new Revocations(Map.of("till", 1000), Set.of());
    Identity till = Identity.load(new Secrets(at("new/secrets")), "till");
    assertThat(ofOldClients.covers(till.certificate())).isFalse();

    Files.move(at("old/data/till"), at("new/data/till"));
    assertThatThrownBy(() -> Server.start(deployment, "till"))
        .hasMessageContaining("on the other side of a restore");
  }

  @Test
  void whatAStartWouldDropIsNotCalledWhole() throws Exception {
    try (var shop = Shop.create(at("old"), Settings.DEFAULT)) {
      shop.sendBefore(BEFORE_THE_BACKUP, 20, () -> true);
      var _ = shop.awaitVerdictsBefore(BEFORE_THE_BACKUP);
      Manifest whole;
      do {
        whole = backUp(shop, _ -> {}).manifest();
      } while (whole.files().stream().noneMatch(it -> it.name().matches("journal-0/.*sst")));
      assertThat(run("backup", at("backups"), "--verify")).isEmpty();

      for (String kind : List.of("/log_", "journal-0/state/MANIFEST-")) {
        for (boolean isCutShort : List.of(false, true)) {
          backups().add(withADamagedFile(whole, kind, isCutShort));
          assertThat(run("backup", at("backups"), "--verify")).as(kind).contains("damaged");
        }
      }
    }
  }

  /** As if the damage had come before the file was copied. */
  private Manifest withADamagedFile(Manifest whole, String kind, boolean isCutShort)
      throws IOException {
    List<Manifest.Entry> files = new ArrayList<>(whole.files());
    var old = files.stream().filter(it -> it.name().contains(kind)).findFirst().orElseThrow();
    byte[] content = Files.readAllBytes(backups().pathOf(old.sha256()));
    if (isCutShort) {
      content = Arrays.copyOf(content, content.length - 1);
    } else {
      content[0] ^= 1;
    }
    String sha256 = backups().put(new ByteArrayInputStream(content), content.length);
    files.set(
        files.indexOf(old),
        new Manifest.Entry(old.group(), old.name(), content.length, "", sha256));
    return new Manifest(whole.taken(), whole.lineage(), whole.formats(), files);
  }

  @Test
  void aStaleCopyOfTheClustersFolderIsRefused() throws Exception {
    try (var shop = Shop.create(at("old"), Settings.DEFAULT)) {
      for (String name : List.of("secrets", "workload")) {
        Files.createDirectories(at("stale/" + name));
        for (Path file : Folders.walk(at("old/" + name))) {
          if (Files.isRegularFile(file)) {
            Path copy = at("stale").resolve(at("old").relativize(file));
            Files.createDirectories(copy.resolveSibling(""));
            Files.copy(file, copy);
          }
        }
      }
      Files.copy(at("old/token"), at("stale/token"));
      Files.copy(at("old/deployment.json"), at("stale/deployment.json"));
      assertThat(run("backup", at("backups"), "--data", at("stale"))).isEmpty();

      var _ = Secrets.of(shop.connection.deployment()).tokens().issue(new Grant.Operator());
      assertThat(run("backup", at("backups"), "--data", at("stale"))).contains("secrets/tokens");

      Path file = shop.data.deploymentFile();
      Deployment first = DeploymentFile.readAsWritten(file);
      DeploymentFile.write(AddedNodes.place("added", "local", first), file);
      assertThat(run("backup", at("backups"), "--data", at("stale"))).contains("a node was added");
    }
  }

  @Test
  void aLowerKeepFreesTheDiskThoughNoBackupSucceeds() throws Exception {
    try (var shop = Shop.create(at("old"), Settings.DEFAULT)) {
      var _ = backUp(shop, _ -> {});
      Manifest newest = backUp(shop, _ -> {}).manifest();
      Path leftover = backups().pathOf(backups().put(new ByteArrayInputStream(new byte[9]), 9));
      shop.data.writeToken("refused");
      Path needed = backups().pathOf(newest.files().getLast().sha256());

      Files.move(needed, at("aside"));
      assertThat(run("backup", at("backups"), "--data", at("old"), "--keep", 1)).isNotEmpty();
      assertThat(backups().names()).as("while the newest is damaged").hasSize(2);
      assertThat(leftover).doesNotExist();

      Files.move(at("aside"), needed);
      assertThat(run("backup", at("backups"), "--data", at("old"), "--keep", 1)).isNotEmpty();
      assertThat(backups().names()).hasSize(1);
      assertThat(run("backup", at("backups"), "--verify")).isEmpty();
    }
  }

  @Test
  void partialBackupsGiveWayOnceNothingMoreCanBeWritten() throws Exception {
    try (var shop = Shop.create(at("old"), Settings.DEFAULT)) {
      var _ = backUp(shop, _ -> {});
      List<String> whole = backups().names();
      var backup = new Backup(shop.data, shop.connection, backups(), Long.MAX_VALUE);
      backups().addPartial(backup.take(Backup.ATTEMPTS));
      shop.sendBefore(20, 5, () -> true);
      // Files in the places of the folders make new writes fail, as a full disk does.
      for (int part = 0; part < 256; part++) {
        Path place = at("backups/files/%02x".formatted(part));
        if (Files.notExists(place)) {
          Files.createFile(place);
        }
      }

      assertThat(run("backup", at("backups"), "--data", at("old"))).contains("in the way");
      assertThat(backups().names()).as("with no --keep").hasSize(2);
      assertThat(run("backup", at("backups"), "--data", at("old"), "--keep", 1))
          .contains("in the way");
      assertThat(backups().names()).isEqualTo(whole);
    }
  }

  @Test
  void noPackLacksRestoredDataInSilence() throws Exception {
    try (var _ = Shop.create(at("old"), Settings.DEFAULT)) {
      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
    }
    assertThat(run("restore", at("backups"), "--data", at("new"), "--free-ports")).isEmpty();
    Path file = at("new/deployment.json");

    // A file in the last folder that cannot be read stops a pack half-way.
    Path unreadable = Files.createSymbolicLink(at("new/data/log-2/link"), at("nowhere"));
    assertThat(run("pack", file, "local", at("cut-short"))).isNotEmpty();
    Files.delete(unreadable);

    assertThat(run("pack", file, "local", at("first"))).isEmpty();
    assertThat(at("first/data/till/journal-0")).isNotEmptyDirectory();
    assertThat(at("cut-short/deployment.json")).doesNotExist();
    assertThat(run("pack", file, "local", at("second"))).contains(at("first").toString());
    assertThat(run("pack", file, "local", at("second"), "--without-data")).isEmpty();

    Files.copy(at("new/token"), at("first/token"));
    try (var _ = new Shop(at("first"))) {
      assertThat(run("pack", file, "local", at("third"))).isEmpty();
    }
    assertThat(run("pack", file, "local", at("fourth"))).isEmpty();
    assertThat(at("fourth/data")).doesNotExist();
  }

  @Test
  void aClusterThatHadLostASiteIsRestoredWithoutIt() throws Exception {
    try (var old =
        Shop.create(at("old"), Settings.DEFAULT.withJournal(JournalMode.SITES), threeSites())) {
      old.sendBefore(200, 20, () -> true);
      old.connection.deployment().processesOn("west").forEach(it -> old.stop(it.name()));
      assertThat(run("lose-site", "west", "--data", at("old"), "--yes")).isEmpty();
      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
    }
    assertThat(run("restore", at("backups"), "--data", at("new"), "--free-ports")).isEmpty();

    try (var restored = new Shop(at("new"), process -> !process.site().equals("west"))) {
      assertThat(restored.position("till")).isEqualTo(200);
      restored.sendBefore(400, 20, () -> true);
      assertThat(restored.awaitVerdictsBefore(400).stream().map(Shop::outcome))
          .isSubsetOf(Shop.expected());
    }
  }

  @Test
  void noFileOfTheUsersIsDeletedAndARestoreThatWasKilledStartsNothing() throws Exception {
    Path report = Files.createDirectories(at("own/files")).resolve("report.txt");
    Files.writeString(report, "the only copy");
    try (var _ = Shop.create(at("old"), Settings.DEFAULT)) {
      assertThat(run("backup", at("own"), "--data", at("old"))).contains("holds other files");
      Files.createDirectory(at("own/backups"));
      assertThat(run("backup", at("own"), "--data", at("old"))).contains("holds other files");

      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
      Path note = Files.copy(report, at("backups/files/note.txt"));
      Path draft = Files.createTempFile(at("backups/files/drafts"), "", "");
      assertThat(run("backup", at("backups"), "--data", at("old"), "--keep", 1)).isEmpty();
      assertThat(List.of(report, note)).allMatch(Files::exists);
      assertThat(draft).doesNotExist();
    }

    assertThat(run("restore", at("backups"), "--data", at("new"))).isEmpty();
    Folders.delete(at("new/data"));
    Files.move(at("new/deployment.json"), at("new/deployment.draft"));
    String cutShort = "a restore that is under way or was cut short";
    assertThat(run("status", "--data", at("new"))).contains(cutShort);
    assertThat(run("place", at("new/workload"), "--data", at("new"), "--machine", "m1"))
        .contains(cutShort);
    assertThat(run("up", at("new/workload"), "--data", at("new"))).contains(cutShort);
  }

  @Test
  void aRestoredClusterWhoseDataNeverReachedItHaltsUntilThatIsAccepted() throws Exception {
    try (var _ = Shop.create(at("old"), Settings.DEFAULT)) {
      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
    }
    assertThat(run("restore", at("backups"), "--data", at("new"), "--free-ports")).isEmpty();
    assertThat(run("pack", at("new/deployment.json"), "local", at("mislaid"))).isEmpty();

    try (var empty = new Shop(at("new"))) {
      var operator = new Operator(empty.connection.any());
      String status;
      do {
        Thread.sleep(100);
        status = operator.get("/v1/status");
      } while (!status.contains("has none of the restored data"));
      assertThatThrownBy(
              () ->
                  new Operator(empty.connection.any().withPatience(Duration.ZERO))
                      .get("/v1/verdicts"))
          .isInstanceOf(Unavailable.class);

      while (!run("accept-loss", "--data", at("new"), "--yes").isEmpty()) {
        Thread.sleep(100);
      }
      assertThat(empty.verdicts("")).isEmpty();
    }
  }

  @Test
  void aRestoreIsRefusedUntilTheOldClusterIsKnownToHaveStopped() throws Exception {
    int port;
    try (var old = Shop.create(at("old"), Settings.DEFAULT)) {
      port = old.connection.deployment().process("bank").ports().http();
      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
      old.stop("till");
      assertThat(run("restore", at("backups"), "--data", at("new"), "--move", "local=n,127.0.0.2"))
          .contains("the old cluster still runs: bank");
      assertThat(run("restore", at("backups"), "--data", at("trial"), "--free-ports")).isEmpty();
    }

    // With its queue full, a port drops what comes, as the way to a machine that is cut off does.
    InetAddress here = InetAddress.getLoopbackAddress();
    try (var _ = new ServerSocket(port, 1, here);
        var _ = new Socket(here, port);
        var _ = new Socket(here, port)) {
      assertThat(run("restore", at("backups"), "--data", at("new")))
          .contains("do not answer", "--gone local");
      assertThat(run("restore", at("backups"), "--data", at("new"), "--gone", "m9"))
          .contains("no machine named m9");
      assertThat(run("restore", at("backups"), "--data", at("new"), "--gone", "local")).isEmpty();
    }
  }

  @Test
  void aLogGoesOnPastAChunkThatNoReplicaHasOnceThatIsAccepted() throws Exception {
    int logged;
    try (var shop = Shop.create(at("old"), Settings.DEFAULT)) {
      shop.finish();
      logged = shop.logUntil(() -> inPartitions("snapshot").size() == 3);
    }
    for (Path chunk : inPartitions("archive/0.chunk")) {
      Files.write(chunk, Arrays.copyOf(Files.readAllBytes(chunk), 200));
    }

    List<String> left;
    try (var shop = new Shop(at("old"))) {
      var operator = new Operator(shop.connection.any());
      while (!operator.get("/v1/status").contains("0.chunk")) {
        Thread.sleep(100);
      }
      assertThat(run("accept-loss", "--data", at("old"), "--yes")).isEmpty();
      int kept = shop.verdicts("").size();
      assertThat(kept).isLessThan(logged);
      assertThat(operator.get("/v1/counts")).contains("what partition 0 has lost");
      ClusterStatus status = ReportJson.read(operator.get("/v1/status"), ClusterStatus.class);
      assertThat(status.partitions().getFirst().missingBefore()).isPositive();
      assertThat(status.settled()).isFalse();
      assertThat(shop.logUntil(() -> true)).isGreaterThan(kept);
      left = shop.verdicts("").stream().map(Shop::outcome).toList();
      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
    }

    assertThat(run("restore", at("backups"), "--data", at("new"), "--free-ports")).isEmpty();
    try (var shop = new Shop(at("new"))) {
      assertThat(shop.verdicts("").stream().map(Shop::outcome)).isEqualTo(left);
      List<String> warnings = new ArrayList<>();
      try (var reader = new Subscriber(shop.connection.any(), VerdictQuery.ALL, warnings::add)) {
        reader.forEach(_ -> {});
      }
      assertThat(warnings).anyMatch(it -> it.contains("partition 0 may lack verdicts"));
    }
  }

  private List<Path> inPartitions(String name) {
    return Stream.of("log-0", "log-1", "log-2")
        .map(seat -> at("old/data/" + seat + "/partition-3/" + name))
        .filter(Files::exists)
        .toList();
  }

  private void assertRefused() {
    String faults = "(?s).*(damaged|missing|no finished backup).*";
    assertThat(run("backup", at("backups"), "--verify")).matches(faults);
    assertThat(run("restore", at("backups"), "--data", at("new"))).matches(faults);
    assertThat(at("new/deployment.json")).doesNotExist();
  }

  /** It stays well within the limit of a hold. If it does not, the backup begins again. */
  private static void sendForAMoment(Shop shop) {
    long untilNanos = System.nanoTime() + 800_000_000;
    shop.sendBefore(BEFORE_THE_BACKUP + 200, 1, () -> System.nanoTime() < untilNanos);
  }

  private static Consumer<Step> once(Step before, Runnable action) {
    var isDone = new AtomicBoolean();
    return step -> {
      if (step == before && !isDone.getAndSet(true)) {
        action.run();
      }
    };
  }

  private record Taken(Manifest manifest, long copiedBytes) {}

  @Test
  void aPartialBackupIsMadeWhileAJournalIsAwayAndDisplacesNoWholeOne() throws Exception {
    List<Json> logged;
    try (Shop shop = Shop.create(at("old"), Settings.DEFAULT.withJournal(JournalMode.LOCAL))) {
      var _ = backUp(shop, _ -> {});
      shop.sendBefore(400, 20, () -> true);
      logged = shop.awaitVerdictsBefore(400);
      shop.stop("idle");

      var command = new BackupCommand();
      command.path = at("backups");
      command.data = at("old");
      command.keep = 1;
      command.attempts = 0;
      assertThatThrownBy(command::call)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("lacks the journals of idle");
    }
    List<String> names = backups().names();
    assertThat(names).hasSize(2).startsWith(backups().choose(Optional.empty()));

    assertThat(run("restore", at("backups"), "--data", at("new"), "--backup", names.getLast()))
        .isEmpty();
    try (var restored = new Shop(at("new"))) {
      assertThat(restored.verdicts("").stream().map(Shop::outcome))
          .containsAll(logged.stream().map(Shop::outcome).toList());
      assertThat(List.of(restored.position("till"), restored.position("idle")))
          .containsExactly(400L, 0L);
      restored.sendBefore(500, 20, () -> true);
      assertThat(restored.awaitVerdictsBefore(500).stream().map(Shop::outcome))
          .doesNotHaveDuplicates()
          .isSubsetOf(Shop.expected());
    }
  }

  @Test
  @KnownBug(value = "backup", fails = "no one process can give .*partition 0")
  void aBackupIsMadeWhileTheLogHasNoLeader() throws Exception {
    try (Shop shop = Shop.create(at("old"), Settings.DEFAULT.withJournal(JournalMode.LOCAL))) {
      List.of("log-0", "log-1", "log-2").forEach(shop::stop);
      Cluster cluster = Cluster.of(shop.connection.deployment());
      try (var pin = new ClusterPin(shop.connection, cluster, true)) {
        assertThatCode(() -> pin.pin(_ -> {})).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aChangeThatIsAppliedAgainGivesTheSameVerdicts() throws Exception {
    List<String> before;
    try (Shop old = Shop.create(at("old"), Settings.DEFAULT.withJournal(JournalMode.LOCAL))) {
      var _ = backUp(old, _ -> {});
      old.sendBefore(100, 50, () -> true);
      Files.writeString(
          at("old/rules/rules.obl"), read("old/rules/rules.obl").replace("[0,2]", "[2,2]"));
      before = outcomesAfterTheChange(old);
    }
    assertThat(run("restore", at("backups"), "--data", at("new"), "--free-ports")).isEmpty();
    try (var restored = new Shop(at("new"))) {
      assertThat(outcomesAfterTheChange(restored))
          .filteredOn(it -> !before.contains(it))
          .as("the verdicts after the restore")
          .isEmpty();
    }
  }

  private List<String> outcomesAfterTheChange(Shop shop) throws InterruptedException {
    assertThat(run("rules", "apply", at("old/rules"), "--data", shop.data.path())).isEmpty();
    shop.sendBefore(400, 50, () -> true);
    return shop.awaitVerdictsBefore(400).stream().map(Shop::outcome).toList();
  }

  @Test
  void aBackupNeedsNoJournalThatIsLostWithItsSite() throws Exception {
    String site;
    try (var old =
        Shop.create(at("old"), Settings.DEFAULT.withJournal(JournalMode.LOCAL), threeSites())) {
      old.sendBefore(400, 20, () -> true);
      site = old.connection.deployment().process("idle").site();
      old.connection.deployment().processesOn(site).forEach(it -> old.stop(it.name()));
      assertThat(run("lose-site", site, "--data", at("old"), "--yes")).isEmpty();

      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
    }
    assertThat(run("restore", at("backups"), "--data", at("new"))).isEmpty();
    try (var restored = new Shop(at("new"), process -> !process.site().equals(site))) {
      assertThat(restored.awaitVerdictsBefore(400).stream().map(Shop::outcome))
          .isSubsetOf(Shop.expected());
      while (!new Operator(restored.connection.any())
          .get("/v1/status")
          .contains("count as a gap")) {
        Thread.sleep(100);
      }
    }
  }

  @Test
  void aRestoreLooksForTheOldClusterWhereItHasMovedSinceTheBackup() throws Exception {
    Path file = new DataFolder(at("old")).deploymentFile();
    try (var _ = Shop.create(at("old"), Settings.DEFAULT)) {
      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
    }
    String first = backups().choose(Optional.empty());
    DeploymentFile.write(
        DeploymentFile.readAsWritten(file)
            .withProcesses(it -> it.withPorts(PortPlan.free().next(Machine.LOCAL))),
        file);

    try (var _ = new Shop(at("old"))) {
      assertThat(run("restore", at("backups"), "--data", at("new"))).contains("still runs");

      assertThat(run("backup", at("backups"), "--data", at("old"))).isEmpty();
      Files.delete(file);
      assertThat(run("restore", at("backups"), "--data", at("new"), "--backup", first))
          .contains("still runs");
    }
  }

  private static List<Machine> threeSites() {
    return Stream.of("east", "north", "west")
        .map(site -> Machine.parse(site + "," + site + ",127.0.0.1"))
        .toList();
  }

  private Taken backUp(Shop shop, Consumer<Step> beforeStep) throws Exception {
    var backup = new Backup(shop.data, shop.connection, backups(), Long.MAX_VALUE, beforeStep);
    try (var _ = backups().lock()) {
      Manifest manifest = backup.take(Backup.ATTEMPTS);
      backups().add(manifest);
      return new Taken(manifest, backup.copiedBytes());
    }
  }

  /** Empty if the command succeeds, and otherwise its complaint. */
  static String run(Object... words) {
    var errors = new StringWriter();
    int status =
        Obligo.commandLine()
            .setErr(new PrintWriter(errors, true))
            .execute(Stream.of(words).map(String::valueOf).toArray(String[]::new));
    return status == 0 ? "" : "status " + status + ": " + errors;
  }

  private BackupFolder backups() {
    return new BackupFolder(at("backups"));
  }

  private String read(String name) throws IOException {
    return Files.readString(at(name));
  }

  private Path at(String name) {
    return folder.resolve(name);
  }
}
