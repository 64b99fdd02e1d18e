package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.LogPosition;
import obligo.formats.UnreadableData;
import obligo.golden.Golden;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GoldenDiskTest {
  private static final RaftGroupId GROUP = RaftGroupId.randomId();
  private static final Boundary START = new Boundary(new LogPosition(1, 50), 600);
  private static final Boundary END = new Boundary(new LogPosition(200, 70), 3600);
  private static final List<ArchiveFile> FILES =
      List.of(new ArchiveFile(0, START, 200, 3000, 40_000));
  private static final Snapshot SNAPSHOT =
      new Snapshot(TermIndex.valueOf(3, 500), new Catalog(FILES, START, END), new byte[] {7, 8});

  @TempDir Path root;

  @Test
  void aLossNoteIsWrittenAndReadAsItWas() {
    var file = new ArchiveFile(0, Boundary.START, 10, 200, 3000);
    Golden.of(Format.SNAPSHOT.id()).pin("loss-note", LossNote.text(file, 40));
    assertThat(LossNote.epochIn(Golden.DATA.resolve("snapshot.2/loss-note"), file)).hasValue(40);
  }

  @Test
  void aSnapshotIsWrittenAndReadAsItWas() {
    Golden.of(Format.SNAPSHOT.id()).pin("snapshot", SNAPSHOT.encode().toByteArray());

    assertThat(
            Snapshot.decode(SNAPSHOT.encode().toByteArray()).orElseThrow().encode().toByteArray())
        .isEqualTo(SNAPSHOT.encode().toByteArray());
  }

  @Test
  void soIsOneThatNamesItsLeader() {
    byte[] file =
        new Snapshot(SNAPSHOT.last(), SNAPSHOT.catalog(), SNAPSHOT.state(), SNAPSHOT.shelf(), 4711)
            .encode()
            .toByteArray();
    Golden.of(Format.SNAPSHOT_LEADER.id()).pin("snapshot", file);

    assertThat(Snapshot.decode(file).orElseThrow().leader()).isEqualTo(4711);
  }

  @Test
  void aListOfTheArchiveIsWrittenAndReadAsItWas() throws IOException {
    var disk = new ReplicaFolder(root, GROUP);
    disk.recover();

    ArchiveFile list = ArchiveFile.list(FILES, disk);

    Golden.of(Format.SNAPSHOT.id())
        .pin("199.list1", Files.readAllBytes(root.resolve("archive/199.list1")));
    assertThat(disk.filesListedIn(list)).isEqualTo(FILES);
  }

  @Test
  void anIntactSnapshotOfAnotherVersionIsNotSetAsideAsDamaged() throws IOException {
    byte[] file = SNAPSHOT.encode().toByteArray();
    file[Long.BYTES + 1]++;
    var checksum = new CRC32C();
    checksum.update(file, Long.BYTES, file.length - Long.BYTES);
    ByteBuffer.wrap(file).putLong(checksum.getValue());
    Files.write(root.resolve("snapshot"), file);

    assertThatThrownBy(new ReplicaFolder(root, GROUP)::recover)
        .isInstanceOf(UnreadableData.class)
        .hasMessageContaining("snapshot format");
    assertThat(root.resolve("snapshot")).hasBinaryContent(file);
  }

  /** This also fails if a new release of Ratis changes its files. */
  @Test
  void aLogFileIsWrittenAndReadAsItWas() throws IOException {
    byte[] command = {1, 2, 3};
    var entry =
        LogEntryProto.newBuilder()
            .setTerm(1)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder().setLogData(Pieces.cut(command).getFirst()))
            .build();
    Path segment = root.resolve("raft/" + GROUP.getUuid() + "/current/log_inprogress_0");
    Files.createDirectories(segment.getParent());
    try (var out =
        new SegmentedRaftLogOutputStream(
            segment.toFile(), false, 4096, 4096, ByteBuffer.allocateDirect(4096))) {
      out.write(entry);
    }

    new ReplicaFolder(root, GROUP).recover();

    Golden golden = Golden.of(Format.RAFT_LOG.id());
    golden.pin("log_inprogress_0", Files.readAllBytes(segment.resolveSibling("log_0-0")));
    golden.pin("raft-meta", Files.readAllBytes(segment.resolveSibling("raft-meta")));
    assertThat(Objects.requireNonNull(new Pieces().join(entry)).bytes()).isEqualTo(command);

    var heads = new ByteWriter();
    Pieces.cut(new byte[2 * Pieces.PIECE_BYTES + 1])
        .forEach(piece -> heads.writeBytes(piece.substring(0, 4).toByteArray()));
    golden.pin("heads-of-three-pieces", heads.toByteArray());
  }
}
