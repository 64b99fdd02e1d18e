package obligo.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import obligo.formats.ByteRope;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.LogPosition;
import obligo.golden.Golden;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.storage.Group;
import obligo.storage.Settings;
import obligo.storage.disk.Pieces;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.Snapshot;
import obligo.storage.raft.Peers;
import obligo.storage.raft.Replica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoldenPartitionTest {
  private static final Golden GOLDEN = Golden.of(Format.VERDICT_LOG.id());

  /** A proposal is a seed, and gives three verdicts. */
  private static final Clerk CLERK =
      new Clerk() {
        @Override
        public byte[] apply(byte[] command, VerdictSink sink, Consumer<String> onRejected) {
          var trigger = new Event(1, new long[] {-5, command[0]}, new String[] {"\u20ac"});
          sink.accept(300, 2, command[0], 7, Verdict.MET, null);
          sink.accept(301, 2, command[0], 7, Verdict.BROKEN, new Evidence(trigger, "no reply"));
          sink.accept(
              0,
              VerdictSink.NONE,
              1,
              VerdictSink.NONE,
              Verdict.UNDECIDED,
              new Evidence(null, "a gap"));
          return command;
        }

        @Override
        public ByteRope save() {
          return ByteRope.of(new byte[] {9});
        }

        @Override
        public void load(ByteRope state) {}
      };

  @TempDir Path root;

  @Test
  void commandsTheArchiveAndTheSnapshotAreWrittenAndReadAsTheyWere() throws IOException {
    var settings =
        new Settings("p", root, 0, Long.MAX_VALUE, () -> Instant.MIN, 0, Duration.ZERO, 700);
    var replica =
        new Replica(
            settings,
            new Peers(new Group(0, List.of("p")), settings, (_, _, _) -> new CompletableFuture<>()),
            root);
    ReplicaFolder disk = replica.disk();
    var commands = new ByteWriter();
    Snapshot snapshot;
    try (var machine =
        new PartitionMachine(
            settings, disk.recover(), CLERK, disk, replica.supervisor(), () -> {})) {
      for (int index = 0; index < 3; index++) {
        var proposals = new ByteWriter();
        proposals.writeBytes(new byte[] {(byte) index});
        byte[] command = PartitionMachine.command(1000 + index / 2, machine.checksum(), proposals);
        commands.writeBytes(command);
        machine.apply(new Pieces.Command(new Pieces.Span(1, index, index), command));
      }
      snapshot = machine.dueCut().orElseThrow().snapshot();
    }
    GOLDEN.pin("commands", commands.toByteArray());
    GOLDEN.pin("snapshot", snapshot.state().toByteArray());
    GOLDEN.pin("0.chunk", Files.readAllBytes(disk.chunkFile(0)));

    try (var restored =
        new PartitionMachine(settings, snapshot, CLERK, disk, replica.supervisor(), () -> {})) {
      List<LogPosition> ends =
          restored.archive().read(0, 1000).stream()
              .map(block -> new LogPosition(block.end(), block.history()))
              .toList();
      assertThat(ends).map(LogPosition::count).containsExactly(3L, 6L, 9L);
      assertThat(restored.archive().beforeEnd(0)).isEqualTo(ends.getLast());
      GOLDEN.pin("positions.txt", ends + "\n");
    }
  }
}
