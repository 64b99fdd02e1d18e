package obligo.node.host;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import obligo.formats.Format;
import obligo.formats.Sha256;
import obligo.node.deployment.ChangingFiles;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.BackupReply;
import obligo.node.report.BackupReply.Step;
import obligo.storage.ControlLog;
import obligo.storage.GroupPin;
import obligo.storage.PinnedFile;

/** This process's part in one backup: the groups that it led when that began, and their files. */
final class BackupSession {
  private final Host host;
  private final Path folder;
  private final List<GroupPin> groups;
  private volatile List<PinnedFile> files = List.of();
  private volatile long heardNanos = System.nanoTime();
  private Step last = Step.BEGIN;

  BackupSession(Host host, Path folder, List<GroupPin> groups) {
    this.host = host;
    this.folder = folder;
    this.groups = groups;
  }

  /** Throws if the step is out of order, or would leave the backup unsound. */
  synchronized BackupReply take(Step step) throws IOException, InterruptedException {
    if (step != Step.BEGIN && step.ordinal() != last.ordinal() + 1) {
      throw new IOException("the step " + step + " cannot follow " + last);
    }
    List<BackupReply.File> listed = new ArrayList<>();
    switch (step) {
      case BEGIN -> {
        requireSound();
        for (GroupPin group : groups) {
          group.pinStore();
        }
      }
      case HOLD -> groups.forEach(GroupPin::hold);
      case CUT_PARTITIONS -> cut(group -> group != ControlLog.GROUP && isPartition(group));
      case CUT_JOURNALS -> cut(group -> group != ControlLog.GROUP && !isPartition(group));
      case RELEASE -> {
        cut(group -> group == ControlLog.GROUP);
        for (GroupPin group : groups) {
          group.release();
        }
      }
      case PIN -> pin(listed);
      case RENEW, END -> throw new IOException("the backup is pinned already");
    }
    last = step == Step.BEGIN ? last : step;
    return reply(listed);
  }

  BackupReply reply(List<BackupReply.File> listed) throws IOException {
    Deployment deployment = host.followDeployment();
    return new BackupReply(
        HexFormat.of().formatHex(host.cluster().digest()),
        Format.manifest(Format.Scope.STORED),
        groups.stream().map(GroupPin::participant).toList(),
        listed,
        ChangingFiles.revision(deployment),
        listed.isEmpty() ? Map.of() : ChangingFiles.digests(deployment),
        host.lostProcesses());
  }

  Optional<PinnedFile> file(int number) {
    List<PinnedFile> all = files;
    return number < all.size() ? Optional.of(all.get(number)) : Optional.empty();
  }

  void renew() {
    heardNanos = System.nanoTime();
  }

  boolean isSilentFor(Duration patience, long nowNanos) {
    return nowNanos - heardNanos > patience.toNanos();
  }

  /** Waits for a step that is under way. Returns the folder of its links, which may now go. */
  synchronized Path end() {
    last = Step.END;
    groups.forEach(GroupPin::close);
    return folder;
  }

  private boolean isPartition(int group) {
    return host.cluster().layout().isHub(group);
  }

  private void cut(IntPredicate chosen) throws IOException, InterruptedException {
    List<GroupPin> some = groups.stream().filter(it -> chosen.test(it.participant())).toList();
    List<? extends CompletableFuture<?>> cuts = some.stream().map(GroupPin::cut).toList();
    for (int each = 0; each < cuts.size(); each++) {
      try {
        cuts.get(each).get();
      } catch (ExecutionException e) {
        throw new IOException(some.get(each).name() + " commits nothing: " + e.getCause(), e);
      }
    }
  }

  private void pin(List<BackupReply.File> listed) throws IOException, InterruptedException {
    List<PinnedFile> all = new ArrayList<>();
    for (GroupPin group : groups) {
      for (PinnedFile file : filesOf(group)) {
        all.add(file);
        listed.add(
            new BackupReply.File(group.participant(), file.name(), file.bytes(), stamp(file)));
      }
    }
    requireSound();
    files = all;
  }

  /** Without the marks, a restored control log would wait for ever for its lost replica. */
  private List<PinnedFile> filesOf(GroupPin group) throws IOException, InterruptedException {
    List<PinnedFile> pinned = new ArrayList<>(group.pin());
    if (group.participant() == ControlLog.GROUP) {
      ProcessSpec own = host.followDeployment().process(host.name());
      for (Path mark : Replacements.lostMarksOf(own)) {
        pinned.add(PinnedFile.of(Path.of(own.data()), mark, _ -> {}));
      }
    }
    return pinned;
  }

  private String stamp(PinnedFile file) {
    String holder = file.isShared() ? "" : host.name();
    String cluster = HexFormat.of().formatHex(host.cluster().digest());
    return HexFormat.of().formatHex(Sha256.of(cluster + " " + holder + " " + file.stamp()), 0, 16);
  }

  /** A backup of a group that has lost data would restore to a cluster that halts. */
  private void requireSound() throws IOException {
    for (GroupPin group : groups) {
      Optional<String> why = whyUnsound(group.participant());
      if (why.isPresent()) {
        throw new IOException(group.name() + ": " + why.get());
      }
    }
  }

  private Optional<String> whyUnsound(int group) {
    if (group == ControlLog.GROUP) {
      return host.controlLog().flatMap(log -> log.state().haltReason());
    }
    return isPartition(group)
        ? host.partition(host.cluster().layout().partitionOf(group))
            .flatMap(PartitionReplica::awaitWhyUnfit)
        : host.journal(group).flatMap(BackupSession::whyUnsound);
  }

  /** A local journal goes on taking events after a loss, since its ledger may send it all again. */
  private static Optional<String> whyUnsound(JournalReplica journal) {
    Optional<String> refusal = journal.review().refusal();
    if (refusal.isPresent() || journal.group().seats().size() > 1) {
      return refusal;
    } else if (journal.firstUnloggedEpoch().isEmpty()) {
      return Optional.of("it has yet to hear from the verdict log whether it has lost epochs");
    }
    return journal
        .lostEpochs()
        .map(it -> "it has lost epochs %d to %d".formatted(it.first(), it.last()));
  }
}
