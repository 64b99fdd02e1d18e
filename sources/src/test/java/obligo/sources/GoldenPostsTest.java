package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.MappingTest;
import obligo.sources.topics.OffsetsAtBirth;
import obligo.sources.topics.TopicPost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GoldenPostsTest {
  private static final Golden GOLDEN = Golden.of(Format.JOURNAL.id());

  /** The digests of ids are part of it: a build with others would not know repeats. */
  @Test
  void aPostAndAPositionAreWrittenAsTheyWere() {
    var node = new TestNode("'lateness': '2s', 'writers': ['a']");
    node.runUntil(20_000);
    node.post("a", "");
    node.runUntil(20_100);
    String lines = sale(1, 19_001) + record("opened", 2, 5) + record("noise", 3, 21_000);
    GOLDEN.pin("source-post", node.take("a", lines, false).entry());
    node.runUntil(22_000);
    GOLDEN.pin("source-position", node.position.orElseThrow());
  }

  @Test
  void positionsOfVersionFourAreRead() throws IOException {
    var node = new TestNode("'lateness': '2s', 'writers': 'any'");
    node.position =
        Optional.of(
            Files.readAllBytes(Golden.DATA.resolve("journal.4/source-position-with-writers")));
    node.failOverFor(30_000);
    assertThat(node.status().records()).isEqualTo(new RecordCounts(1, 0, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal.7", "journal.8", "journal.9"})
  void theIdsInAPostOfAnEarlierVersionAreKnown(String version) throws IOException {
    var node = new TestNode("'lateness': '2s', 'writers': ['a']");
    node.inherit(Files.readAllBytes(Golden.DATA.resolve(version + "/source-post")));
    node.failOverFor(30_000);
    assertThat(node.post("a", sale(1, 19_001) + sale(4, 19_002)))
        .isEqualTo(new RecordCounts(1, 0, 1, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal.7", "journal.8", "journal.9"})
  void idsWithoutTheirMembersAreReportedUntilTheyExpire(String version) throws IOException {
    var node = new TestNode("'lateness': '2s', 'writers': ['a']");
    node.inherit(Files.readAllBytes(Golden.DATA.resolve(version + "/source-post")));
    node.failOverFor(30_000);
    node.runUntil(200_000);
    assertThat(node.status().hasOldIds())
        .as("while their epochs are open")
        .isEqualTo(!version.equals("journal.9"));
    node.post("a", "");
    node.runUntil(201_000);
    assertThat(node.status().hasOldIds()).isFalse();
  }

  @Test
  void mappedAndBadRecordsAreWrittenAsTheyWere() {
    var node =
        new TestNode(
            MappingTest.BASKETS
                + "'bad': 'gap', 'id': ['/id'], 'lateness': '2s', 'writers': ['a']");
    node.post("a", MappingTest.basket(1, 100, 7, 7) + MappingTest.basket(2, 200, "'x'") + "17");
    GOLDEN.pin("source-post-with-bad-records", node.lastEntry());
  }

  @Test
  void aRestoreIsWrittenAsItWas() {
    var node = new TestNode("'lateness': '2s', 'writers': 'any'");
    node.runUntil(20_000);
    node.restoreAfter(5_000);
    GOLDEN.pin("source-post-after-a-restore", node.lastEntry());
    node.take(LiveSource.NO_WRITER, "", true);
    node.runUntil(40_000);
    GOLDEN.pin("source-position-with-a-loss", node.position.orElseThrow());
  }

  @Test
  void exactWritersAndDoubtsAreWrittenAsTheyWere() {
    var node = new TestNode(ExactWritersTest.ONE);
    node.post("a", 1, 1_000, sale(1, 500));
    node.post("a", 2, 9_000, "", "gap");
    GOLDEN.pin("source-post-of-an-exact-writer", node.lastEntry());
    node.runUntil(2_000);
    GOLDEN.pin("source-position-with-an-exact-writer", node.position.orElseThrow());
  }

  @Test
  void aRefusalAndARepeatThatMayBeRestatedAreWrittenAsTheyWere() {
    var node = new TestNode("'lateness': '2s', 'writers': ['a'], 'states': 'reset'");
    node.post("a", record("opened", 1, 500));
    node.refuse("a", sale(2, 600));
    GOLDEN.pin("source-post-after-a-refusal", node.lastEntry());
    node.post("a", record("opened", 1, 700));
    GOLDEN.pin("source-post-that-may-be-restated", node.lastEntry());
  }

  @Test
  void aWriterThatIsLockedOutIsWrittenAsItWas() {
    var node = new TestNode("'time': 'arrival'");
    node.lockOut("a");
    GOLDEN.pin("source-post-with-a-lost-token", node.lastEntry());
  }

  @Test
  void aPromiseToExpectTypesIsWrittenAsItWas() {
    var node = new TestNode("'time': 'arrival'");
    node.expectTypes(9);
    GOLDEN.pin("source-post-with-expected-types", node.lastEntry());
  }

  @Test
  void aWritersTokenIsWrittenAsItWas() {
    var node = new TestNode("'time': 'arrival'");
    node.postWithToken("a", 7, sale(1, 0));
    GOLDEN.pin("source-post-with-a-token-in-use", node.lastEntry());
  }

  @ParameterizedTest
  @CsvSource({
    "journal.12/source-post-with-a-token",
    "journal.12/source-post-with-a-locked-out-writer",
    "journal.13/source-post-with-a-token",
    "journal.13/source-post-with-a-locked-out-writer"
  })
  void aWriterOfAnEarlierPostIsLockedOutUntilItHasANewToken(String sample) throws IOException {
    var node = new TestNode("'time': 'arrival'");
    node.inherit(Files.readAllBytes(Golden.DATA.resolve(sample)));
    node.failOverFor(100);
    node.revoke(7);
    assertThat(node.status().waiting()).contains("revoked: a.");
    node.postWithToken("a", 8, "");
    assertThat(String.valueOf(node.status().waiting())).doesNotContain("revoked: a.");
  }

  @Test
  void theHabitOfASilentWriterIsWrittenAsItWas() {
    var node = new TestNode("'lateness': '2s', 'writers': ['a']");
    for (int second = 1; second <= 30; second++) {
      node.runUntil(second * 1_000L);
      node.post("a", sale(second, node.nowMs));
    }
    node.runUntil(45_000);
    GOLDEN.pin("source-post-with-a-silent-writer", node.lastEntry());
  }

  @Test
  void soIsThatOfOneWhichHasStoodStill() {
    TestNode node = DoubtsTest.steady("'lateness': '2s', 'writers': ['a']");
    node.failOverFor(20_000);
    node.post("a", record("tick", 0, 31_000));

    GOLDEN.pin("source-post-after-a-wait", node.lastEntry());
    var wait = new ByteWriter();
    LongStream.of(Shop.NOON_MS + 30_000, 19_000).forEach(wait::writeVarint);
    assertThat(node.lastEntry()).containsSequence(wait.toByteArray());
  }

  @Test
  void steadyWritersAreWrittenAsTheyWere() {
    var node = new TestNode("'lateness': '2s', 'writers': 'any'");
    node.runUntil(20_000);
    node.post("web-1", sale(1, 20_000));
    node.runUntil(21_000);
    GOLDEN.pin("source-position-with-writers", node.position.orElseThrow());
  }

  @Test
  void theOffsetsAtAClustersBirthAreWrittenAndReadAsTheyWere(@TempDir Path folder)
      throws IOException {
    var birth = new OffsetsAtBirth(Shop.NOON_MS, Map.of("id", List.of(0L, 70_000L)));
    Golden.of(Format.OFFSETS_AT_BIRTH.id()).pin("file", birth.toBytes());
    Files.write(folder.resolve(OffsetsAtBirth.FILE), birth.toBytes());
    assertThat(OffsetsAtBirth.in(folder)).isEqualTo(birth);
  }

  @Test
  void aTopicsOffsetsAreWrittenAsTheyWere() {
    var node = new TestNode(TopicSourceTest.TOPIC);
    node.runUntil(20_000);
    node.feed(1, List.of());
    node.feed(1, List.of(TopicSourceTest.part(0, TopicPost.NO_OFFSET, List.of(sale(1, 9_000)))));
    GOLDEN.pin("topic-post", node.lastEntry());
    node.runUntil(21_000);
    GOLDEN.pin("topic-position", node.position.orElseThrow());
  }

  @Test
  void andTheTimeOfAFirstTickThatCameLate() {
    var node = new TestNode(TopicSourceTest.TOPIC + ", 'ticks': true");
    node.beginAt(0);
    TopicSourceTest.begun(node, 1);
    node.feed(1, List.of(TopicSourceTest.part(0, 0, List.of(record("tick", 0, 30_000)))));

    GOLDEN.pin("topic-post-with-a-late-first-tick", node.lastEntry());
    var watch = new ByteWriter();
    LongStream.of(FirstWatch.TAG, 0, 0, Shop.NOON_MS + 32_000).forEach(watch::writeVarint);
    assertThat(node.lastEntry()).containsSequence(watch.toByteArray());
  }

  @Test
  void soIsWhenItsBrokersWereLastSeen() {
    var node = new TestNode(TopicSourceTest.TOPIC);
    node.runUntil(20_000);
    node.feed(TopicPost.saying("", TopicPost.Trouble.SILENCE).withSightings(node.clock() - 9, 0));
    GOLDEN.pin("topic-sighting", node.lastEntry());
  }
}
