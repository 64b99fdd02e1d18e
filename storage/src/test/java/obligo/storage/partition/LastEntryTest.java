package obligo.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.UnreadableData;
import obligo.formats.VerdictBlock;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.Group;
import obligo.storage.Settings;
import obligo.storage.StoredBlock;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.Peers;
import obligo.storage.raft.Replica;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A crash comes before the entry that would have brought the last verdicts' checksum. */
class LastEntryTest {
  /** A build that makes this verdict of any proposal. */
  private record Build(Verdict verdict) implements Clerk {
    @Override
    public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
      sink.accept(0, 0, 0, 0, verdict, verdict == Verdict.MET ? null : new Evidence(null, "late"));
      return command;
    }

    @Override
    public ByteRope save() {
      return new ByteRope();
    }

    @Override
    public void load(ByteRope state) {}
  }

  @TempDir Path root;
  private final List<PartitionMachine> started = new ArrayList<>();

  @AfterEach
  void close() throws IOException {
    for (PartitionMachine machine : started) {
      machine.close();
    }
  }

  @Test
  void aBuildThatReadsItOtherwiseServesNoOtherVerdict() throws IOException {
    PartitionMachine old = start(Verdict.MET);
    PartitionMachine upgraded = start(Verdict.BROKEN);
    Pieces.Command last = entry(1, old, 1);

    old.apply(last);
    upgraded.apply(last);

    assertThat(servedBy(old)).isEmpty();
    assertThat(servedBy(upgraded)).isEmpty();
  }

  @Test
  void onceAVerdictCanBeServedSuchABuildStops() throws IOException {
    PartitionMachine old = start(Verdict.MET);
    PartitionMachine upgraded = start(Verdict.BROKEN);
    Pieces.Command first = entry(1, old, 1);
    old.apply(first);
    upgraded.apply(first);
    Pieces.Command checksum = entry(2, old, 0);

    old.apply(checksum);

    assertThat(servedBy(old)).containsExactly(Verdict.MET);
    assertThatThrownBy(() -> upgraded.apply(checksum)).isInstanceOf(UnreadableData.class);
    assertThat(servedBy(upgraded)).isEmpty();
  }

  @Test
  void aSnapshotKeepsWhatIsConfirmedApartFromWhatIsNot() throws IOException {
    PartitionMachine old = start(Verdict.MET);
    old.apply(entry(1, old, 1));
    Pieces.Command late = entry(4, old, 0);
    old.apply(entry(2, old, 1));
    old.apply(entry(3, old, 1));

    PartitionMachine restarted = start(Verdict.MET, old.dueCut().orElseThrow().snapshot());
    assertThat(servedBy(restarted)).hasSize(2);
    restarted.apply(late);
    assertThat(servedBy(restarted)).hasSize(2);
    restarted.apply(entry(5, restarted, 0));
    assertThat(servedBy(restarted)).hasSize(3);
  }

  private PartitionMachine start(Verdict makes) throws IOException {
    return start(makes, null);
  }

  private PartitionMachine start(Verdict makes, @Nullable Snapshot from) throws IOException {
    Path folder = Files.createDirectories(root.resolve(makes.name()));
    var settings =
        new Settings("p", folder, 0, Long.MAX_VALUE, () -> Instant.MIN, 0, Duration.ZERO, 1000);
    var peers =
        new Peers(new Group(0, List.of("p")), settings, (_, _, _) -> new CompletableFuture<>());
    var replica = new Replica(settings, peers, folder);
    ReplicaFolder disk = replica.disk();
    Snapshot snapshot = from == null ? disk.recover() : from;
    started.add(
        new PartitionMachine(
            settings, snapshot, new Build(makes), disk, replica.supervisor(), () -> {}));
    return started.getLast();
  }

  private static Pieces.Command entry(long index, PartitionMachine leader, int proposalCount) {
    var proposals = new ByteWriter();
    for (int i = 0; i < proposalCount; i++) {
      proposals.writeBytes(new byte[] {1});
    }
    return new Pieces.Command(
        new Pieces.Span(1, index, index),
        PartitionMachine.command(1, leader.checksum(), proposals));
  }

  private static List<Verdict> servedBy(PartitionMachine machine) throws IOException {
    List<Verdict> served = new ArrayList<>();
    List<StoredBlock> blocks = machine.read(0, 0);
    while (!blocks.isEmpty()) {
      new VerdictBlock(blocks.getFirst().bytes())
          .replay((_, _, _, _, verdict, _) -> served.add(verdict));
      blocks = machine.read(served.size(), 0);
    }
    return served;
  }
}
