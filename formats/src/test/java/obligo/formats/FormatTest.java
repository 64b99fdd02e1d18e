package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import obligo.golden.Golden;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class FormatTest {
  private static final List<String> KEPT_AT_LEVEL_1 =
      List.of(
          "snapshot.2",
          "raft-log.1",
          "journal.2",
          "verdict-records.7",
          "verdict-log.3",
          "checkpoint.11",
          "batch-request.1",
          "verdict-stream.2",
          "cursor.2",
          "alert-file.1",
          "deployment-file.3",
          "token-file.1");
  private static final List<String> SENT_AT_LEVEL_1 =
      List.of("link.4", "replication.3", "monitor-packets.15");

  /** Only processes of the old core spoke these. None was stored, so nothing reads them now. */
  private static final List<String> SENT_BY_THE_OLD_CORE =
      List.of(
          "monitor-packets.16",
          "monitor-packets.17",
          "monitor-packets.18",
          "monitor-packets.19",
          "monitor-packets.20");

  private static final List<String> SENT_LATER =
      List.of(
          "monitor-frames.1",
          "monitor-frames.2",
          "monitor-frames.4",
          "monitor-frames.5",
          "monitor-frames.6",
          "monitor-frames.7",
          "monitor-frames.8",
          "monitor-frames.9",
          "monitor-frames.10",
          "replication.4",
          "replication.5",
          "replication.6",
          "replication.7",
          "replication.8",
          "replication.9");

  @Test
  void allThatUsersKeptAtLevelOneIsStillRead() {
    assertThat(readableIds()).containsAll(KEPT_AT_LEVEL_1);
  }

  @Test
  void theGoldenFoldersAreThoseOfLevelOneAndOfEveryVersionThatIsRead() throws IOException {
    Assumptions.assumeTrue(System.getProperty("golden.record") == null, "they are being recorded");
    try (Stream<Path> folders = Files.list(Golden.DATA)) {
      assertThat(folders.map(folder -> folder.getFileName().toString()))
          .as("record a new version's files, and keep those of every release")
          .containsExactlyInAnyOrderElementsOf(
              Stream.of(
                      KEPT_AT_LEVEL_1,
                      SENT_AT_LEVEL_1,
                      SENT_BY_THE_OLD_CORE,
                      SENT_LATER,
                      readableIds(),
                      List.of("clusters"))
                  .flatMap(List::stream)
                  .distinct()
                  .toList());
    }
  }

  @Test
  void aProcessThatSpeaksTheOldCoresPacketsIsRefusedByNamingThem() {
    String ours = Format.manifest(Format.Scope.BETWEEN_PROCESSES);
    for (String id : SENT_BY_THE_OLD_CORE) {
      assertThatThrownBy(
              () -> Format.requireManifest(ours + " " + id, Format.Scope.BETWEEN_PROCESSES))
          .isInstanceOf(UnreadableData.class)
          .hasMessageContaining("[" + id + "]");
    }
  }

  @Test
  void aHeaderIsReadOnlyAsItsOwnFormatAndVersion() {
    for (Format written : Format.values()) {
      var out = new ByteWriter();
      written.writeHeader(out);
      byte[] header = out.toByteArray();
      written.readHeader(new ByteReader(header));
      for (Format other : Format.values()) {
        if (other != written) {
          assertThatThrownBy(() -> other.readHeader(new ByteReader(header)))
              .isInstanceOf(UnreadableData.class);
        }
      }
      header[1]++;
      assertThatThrownBy(() -> written.readHeader(new ByteReader(header)))
          .isInstanceOf(UnreadableData.class)
          .hasMessageContaining("version " + (written.version() + 1));
    }
  }

  @Test
  void aManifestThatDiffersIsRefusedByNamingTheDifference() {
    String theirs = Format.manifest(Format.Scope.STORED).replace(Format.JOURNAL.id(), "journal.0");

    assertThatThrownBy(() -> Format.requireManifest(theirs, Format.Scope.STORED))
        .hasMessageContainingAll("[journal.0]", "[" + Format.JOURNAL.id() + "]");
  }

  private static List<String> readableIds() {
    return Stream.of(Format.values()).flatMap(format -> format.readableIds().stream()).toList();
  }
}
