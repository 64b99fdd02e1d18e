package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import obligo.formats.UnreadableData;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SalvageTest {
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final RaftGroupId GROUP = RaftGroupId.randomId();

  @TempDir Path root;

  @Test
  void paddingAfterTheLargestEntryIsNoDamage() throws IOException {
    byte[] written = writeLargestEntry();
    Files.write(segment(), Arrays.copyOf(written, SEGMENT_BYTES));

    new ReplicaFolder(root, GROUP).recover();

    assertThat(root.resolve("damaged")).doesNotExist();
    assertThat(segment().resolveSibling("log_0-0")).hasBinaryContent(written);
  }

  @Test
  void aStrayByteInThePaddingIsDamageThatCostsNoEntry() throws IOException {
    byte[] written = writeLargestEntry();
    byte[] torn = Arrays.copyOf(written, SEGMENT_BYTES);
    torn[SEGMENT_BYTES - 1] = 1;
    Files.write(segment(), torn);

    new ReplicaFolder(root, GROUP).recover();

    assertThat(root.resolve("damaged")).isNotEmptyDirectory();
    assertThat(segment().resolveSibling("log_0-0")).hasBinaryContent(written);
  }

  @Test
  void aFileThatCannotBeReadIsNotTakenForDamaged() throws IOException {
    // It opens, and then every read fails, as on a disk that is briefly out of order.
    Files.createDirectories(segment());

    assertThatThrownBy(new ReplicaFolder(root, GROUP)::recover).isInstanceOf(IOException.class);

    assertThat(root.resolve("damaged")).doesNotExist();
    assertThat(segment()).exists();
  }

  @Test
  void aSnapshotThatCannotBeLookedUpIsNotTakenForAbsent() throws IOException {
    var disk = new ReplicaFolder(root, GROUP);
    var _ = writeLargestEntry();
    Path afterTheSnapshot = Files.move(segment(), segment().resolveSibling("log_inprogress_9"));
    // A link to itself fails every look-up, and not with "no such file".
    Files.createSymbolicLink(disk.snapshotFile(), disk.snapshotFile());

    assertThatThrownBy(disk::recover).isInstanceOf(IOException.class);

    assertThat(afterTheSnapshot).exists();
  }

  /** Nothing says which of the two is wanted. */
  @ParameterizedTest
  @ValueSource(strings = {"log_0-0", "log_inprogress_1", "log_5-9"})
  void aFolderThatMixesTwoCopiesIsRefusedAndLeftAsItIs(String ofTheOther) throws IOException {
    byte[] written = writeLargestEntry();
    Path other = Files.write(segment().resolveSibling(ofTheOther), written);

    assertThatThrownBy(new ReplicaFolder(root, GROUP)::recover)
        .isInstanceOf(UnreadableData.class)
        .hasMessageContaining("Empty the");

    assertThat(segment()).hasBinaryContent(written);
    assertThat(other).hasBinaryContent(written);
  }

  /** Ratis begins the next file even if it has failed to cut the last, but puts no entry in it. */
  @Test
  void anOpenFileWithNoEntriesIsNoSignOfThat() throws IOException {
    byte[] written = writeLargestEntry();
    byte[] header = Arrays.copyOf(written, SegmentedRaftLogFormat.getHeaderLength());
    Files.write(segment().resolveSibling("log_inprogress_1"), Arrays.copyOf(header, SEGMENT_BYTES));

    new ReplicaFolder(root, GROUP).recover();

    assertThat(segment().resolveSibling("log_0-0")).hasBinaryContent(written);
  }

  @Test
  void anEntryThatMatchesItsChecksumIsNeverDropped() throws IOException {
    byte[] notAnEntry = {2, -1, -1};
    var checksum = new CRC32C();
    checksum.update(notAnEntry);
    byte[] written = writeLargestEntry();
    byte[] file =
        ByteBuffer.allocate(written.length + 7)
            .put(written)
            .put(notAnEntry)
            .putInt((int) checksum.getValue())
            .array();
    Files.write(segment(), file);

    assertThatThrownBy(new ReplicaFolder(root, GROUP)::recover).isInstanceOf(UnreadableData.class);

    assertThat(segment()).hasBinaryContent(file);
  }

  /** The second link stands for the disk's blocks, which the entry reached only in the cache. */
  @Test
  void anEntryWhoseSyncFailedIsWrittenAgainAndSoOutlivesThePageCache() throws IOException {
    byte[] written = writeLargestEntry();
    Path blocks = Files.createLink(root.resolve("blocks"), segment());

    new ReplicaFolder(root, GROUP).recover();
    Files.write(blocks, new byte[written.length]);
    new ReplicaFolder(root, GROUP).recover();

    assertThat(segment().resolveSibling("log_0-0")).hasBinaryContent(written);
  }

  @Test
  void noDraftOrDownloadIsKeptWhoseSyncMayHaveFailed() throws IOException {
    var disk = new ReplicaFolder(root, GROUP);
    disk.recover();
    Path download = Files.writeString(root.resolve("incoming/0.chunk"), "whole in the cache");
    Path draft = Files.writeString(segment().resolveSibling("log_inprogress_0.next"), "the same");

    disk.recover();

    assertThat(download).doesNotExist();
    assertThat(draft).doesNotExist();
  }

  @Test
  void aClosedFileWhoseSyncFailedIsWrittenAgainEvenByAnotherProcess() throws IOException {
    byte[] written = writeLargestEntry();
    Path blocks = Files.createLink(root.resolve("blocks"), segment());
    var hasFailed = new AtomicBoolean();
    CheckedConsumer<Path, IOException> sync =
        _ -> {
          if (!hasFailed.getAndSet(true)) {
            throw new IOException("Input/output error");
          }
        };

    assertThatThrownBy(() -> new FileSyncs(sync).makeDurable(segment(), written))
        .isInstanceOf(IOException.class);
    new FileSyncs(sync).makeDurable(segment(), written);
    Files.write(blocks, new byte[written.length]);

    assertThat(segment()).hasBinaryContent(written);
  }

  @Test
  void aNameThatComesWithinOneTickOfTheClockIsSyncedToo() throws IOException {
    List<Path> synced = new ArrayList<>();
    var names = new FolderSyncs(root, synced::add);
    for (String name : List.of("first", "second")) {
      Files.createFile(root.resolve(name));
      Files.setLastModifiedTime(root, FileTime.fromMillis(1000));
      names.syncIfChanged();
      names.syncIfChanged();
    }

    assertThat(synced).hasSize(2);
  }

  private byte[] writeLargestEntry() throws IOException {
    Files.createDirectories(segment().getParent());
    var data = ByteString.copyFrom(new byte[Pieces.PIECE_BYTES]);
    try (var out =
        new SegmentedRaftLogOutputStream(
            segment().toFile(),
            false,
            SEGMENT_BYTES,
            SEGMENT_BYTES,
            ByteBuffer.allocateDirect(SEGMENT_BYTES))) {
      out.write(
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(data))
              .build());
    }
    return Files.readAllBytes(segment());
  }

  private Path segment() {
    return root.resolve("raft/" + GROUP.getUuid() + "/current/log_inprogress_0");
  }
}
