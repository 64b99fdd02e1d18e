package obligo.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.VerdictBlock;
import obligo.golden.KnownBug;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.Group;
import obligo.storage.Settings;
import obligo.storage.disk.Disk;
import obligo.storage.disk.Pieces;
import obligo.storage.raft.Peers;
import obligo.storage.raft.Replica;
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

  @Test
  @KnownBug("U10")
  void aBuildThatReadsItOtherwiseServesNoOtherVerdict() throws IOException {
    List<Verdict> beforeTheCrash = servedBy(new Build(Verdict.MET));
    List<Verdict> afterwards = servedBy(new Build(Verdict.BROKEN));

    assertThat(afterwards).isSubsetOf(beforeTheCrash);
  }

  private List<Verdict> servedBy(Build build) throws IOException {
    Path folder = Files.createDirectory(root.resolve(build.verdict.name()));
    var settings = new Settings("p", folder, 0, Long.MAX_VALUE, 0, Duration.ZERO, 1 << 20);
    var peers =
        new Peers(new Group(0, List.of("p")), settings, (_, _, _) -> new CompletableFuture<>());
    var replica = new Replica(settings, peers, folder);
    Disk disk = replica.disk();
    List<Verdict> served = new ArrayList<>();
    try (var machine =
        new PartitionMachine(settings, disk.recover(), build, disk, replica.keeper(), () -> {})) {
      var proposals = new ByteWriter();
      proposals.writeBytes(new byte[] {1});
      byte[] command = PartitionMachine.command(1, machine.checksum(), proposals);
      machine.apply(new Pieces.Command(new Pieces.Span(1, 1, 1), command));
      for (var block : machine.archive().read(0, 1000)) {
        new VerdictBlock(block.bytes()).replay((_, _, _, _, verdict, _) -> served.add(verdict));
      }
    }
    return served;
  }
}
