package obligo.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Vocabulary;
import obligo.language.Rules;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.EntryIds;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.EpochPart;
import obligo.sources.records.MemberDigester;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RecordMaker;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two records with one id come to leaders that know so many of the added fields. */
class RepeatsWithAddedFieldsTest {
  private static final EventType SALE =
      Rules.compile("event sale(n: int, fee: int?, tip.sum: text?)", Shop.NODES)
          .schema()
          .type(0)
          .firstDeclaredWith(1);
  private Source source = Shop.source("'time': 'arrival', 'id': '/n'");

  private final List<byte[]> entries = new ArrayList<>();
  private long stampMs;

  private Batcher successor() {
    var batcher =
        new Batcher(
            new SourceContext(
                source,
                0,
                /* expectsHistory= */ false,
                schema(0),
                () -> schema(2),
                EpochLimits.NONE,
                (_, _, reader) -> entries.forEach(reader),
                () -> 1 << 24),
            source.times().epochAt(Shop.NOON_MS));
    entries.forEach(entry -> batcher.add(new ByteReader(entry)));
    return batcher;
  }

  @ParameterizedTest
  @CsvSource({
    "1, 10, 1, 500",
    "1, null, 1, 500",
    "1, 10, 1, null",
    "1, 10, 2, 500",
    "2, 10, 1, 500"
  })
  void oneThatDiffersInAFieldWhichBothKnowIsSaved(
      int known, String fee, int thenKnown, String thenFee) {
    assertThat(saved(known, fee)).isOne();
    assertThat(saved(thenKnown, thenFee)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 2", "2, 2", "2, 1", "2, 0", "1, 0"})
  void theSameIsSavedOnceWhateverEachKnows(int known, int thenKnown) {
    assertThat(saved(known, "10")).isOne();
    assertThat(saved(thenKnown, "10")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, 500", "null, 500", "10, 100", "-1, -2"})
  void oneThatDiffersFromARecordBeforeTheDeclarationIsSaved(String fee, String thenFee) {
    var _ = saved(0, fee);
    assertThat(saved(1, thenFee)).isOne();
    assertThat(saved(1, thenFee) + saved(1, fee) + saved(2, thenFee) + saved(2, fee)).isZero();
  }

  @Test
  void onlyTheAddedFieldsTellARecordFromOneBeforeTheDeclaration() {
    String payload = "'note': '\\'%s', 'list': [{'fee': 3}], ".formatted("x".repeat(3 << 20));
    assertThat(savedWith(0, payload + "'sent': 1, 'fee': 10, 'tip': {'sum': '2'}")).isOne();
    assertThat(savedWith(2, "'tip' :\n{'sum'  :  '2' }, 'sent': 2,'fee':10")).isZero();
    assertThat(savedWith(2, "'fee': 2, 'tip': {'sum': '10'}")).isOne();
    assertThat(savedWith(2, "'fee': 10, 'tip': {'sum': '3'}")).isOne();
    assertThat(savedWith(2, "'fee': 3, 'tip': {'sum': '2'}")).isOne();
  }

  @Test
  void oneThatLacksAValueOfARecordBeforeTheDeclarationIsSaved() {
    assertThat(saved(0, "10")).isOne();
    assertThat(saved(1, "null")).as("the second").isOne();
    assertThat(saved(1, "10") + saved(1, "null")).as("both again").isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'tip': {'sum': 'a/b'} | 'tip': {'sum': 'a\\/b'}
          'tip': {'sum': '\\u00e9'} | 'tip': {'sum': '\u00e9'}
          'fee': 10.0 | 'fee': 10
          'fee': 1e1, 'far': 1e999999999999 | 'fee': 10
          """)
  void theSameValueInAnotherSpellingIsSavedOnce(String first, String second) {
    assertThat(savedWith(0, first)).isOne();
    assertThat(savedWith(2, second)).as("the second").isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 2", "2, 0", "2, 2"})
  void aListOfPointersAloneDecidesWhateverIsDeclared(int known, int thenKnown) {
    source = Shop.source("'time': 'arrival', 'id': ['/n', '/fee']");
    assertThat(savedWith(known, "'fee': 10, 'tip': {'sum': '2'}")).isOne();
    assertThat(savedWith(thenKnown, "'fee': 10, 'tip': {'sum': '3'}")).isZero();
    assertThat(savedWith(thenKnown, "'fee': 500, 'tip': {'sum': '2'}")).isOne();
    assertThatThrownBy(() -> savedWith(thenKnown, "'fee': null"))
        .hasMessageContaining("there is no id at /fee");
  }

  @Test
  void oneThatDiffersAfterVeryManyMembersIsSaved() {
    String members =
        IntStream.range(0, 70_000).mapToObj("'m%d': 0, "::formatted).collect(Collectors.joining());
    assertThat(savedWith(0, members + "'fee': 10")).isOne();
    assertThat(savedWith(1, members + "'fee': 500")).as("the second").isOne();
  }

  @Test
  void anIdThatOnlyItsOpenEpochKeepsIsToldApartToo() {
    source =
        Shop.source("'time': '/ts', 'unit': 'ms', 'id': '/n', 'lateness': '2s', 'writers': ['a']");
    assertThat(savedLongAfter(0, 10)).isOne();
    assertThat(savedLongAfter(1, 500)).as("the second").isOne();
    assertThat(savedLongAfter(1, 10) + savedLongAfter(1, 500)).as("both again").isZero();
  }

  private long savedLongAfter(int known, int fee) {
    String line =
        "{'type': 'sale', 'n': 1, 'ts': %d, 'fee': %d}"
            .formatted(Shop.NOON_MS, fee)
            .replace('\'', '"');
    stampMs += 600_000;
    long nowMs = Shop.NOON_MS + stampMs;
    List<SourceRecord> records = json(known).read(line.getBytes(UTF_8), 0, nowMs, _ -> {});
    var post = new LiveSource.Post("a", records, nowMs, 0, false);
    Batcher.Placed placed = successor().place(post, _ -> 0, stampMs, nowMs, _ -> {});
    entries.add(placed.entry());
    return placed.counts().saved();
  }

  /** Version 8 digested each value as it was spelled, and kept no paths. */
  @Test
  void theDigestsOfVersionEightTellARecordFromARepeat() {
    assertThat(savedWith(0, "'tip': {'sum': 'a\\/b'}")).isOne();
    Hasher64 hasher = Hashing.xxh3_64();
    int path = MemberDigester.path(MemberDigester.path(MemberDigester.ROOT, "tip"), "sum");
    long value = hasher.hashLongLongToLong(path, hasher.hashBytesToLong("a\\/b".getBytes(UTF_8)));
    var members = new ByteWriter();
    members.writeBytes(ByteBuffer.allocate(4).putInt((int) value).array());
    var entry = new ByteReader(entries.removeLast());
    var older = new ByteWriter();
    EpochPart.writeAll(EpochPart.readAll(entry), older);
    EntryIds ids = EntryIds.read(entry);
    new EntryIds(members.toByteArray(), false, ids.stampMs(), ids.ids()).write(older);
    entries.add(older.toByteArray());
    assertThat(savedWith(2, "'tip': {'sum': 'a\\/b'}")).isZero();
    assertThat(savedWith(2, "'tip': {'sum': 'c'}")).isOne();
  }

  /** Before there were digests, it was charged 16 MiB for the parsers, and 256 bytes a record. */
  @Test
  void digestsLeaveRoomForALargePost() {
    String members =
        IntStream.range(0, 20).mapToObj("'m%d': 'abc', "::formatted).collect(Collectors.joining());
    String line = ("{" + members + "'type': 'sale', 'n': 1}\n").replace('\'', '"');
    var charged = new AtomicLong();
    var _ = json(0).read(line.repeat(45_000).getBytes(UTF_8), 0, Shop.NOON_MS, charged::addAndGet);
    assertThat(charged).hasValueBetween(45_000L * 20 * 4, (16 << 20) + 45_000L * 256);
  }

  private long saved(int known, String fee) {
    return savedWith(known, "'fee': %s, 'tip': {'sum': '2'}".formatted(fee));
  }

  /** Only the first post has a byte order mark. */
  private long savedWith(int known, String members) {
    String line =
        "%s{'type': 'sale', 'n': 1, %s}"
            .formatted(entries.isEmpty() ? "\ufeff" : "", members)
            .replace('\'', '"');
    List<SourceRecord> records = json(known).read(line.getBytes(UTF_8), 0, Shop.NOON_MS, _ -> {});
    stampMs += 1500;
    Batcher.Placed placed = successor().place(records, 0, stampMs, _ -> {});
    entries.add(placed.entry());
    return placed.counts().saved();
  }

  private RecordJson json(int known) {
    var vocabulary = new Vocabulary(schema(known), Shop.NODES);
    return new RecordJson(
        new RecordMaker(source, vocabulary, List.of(), schema(0), 7, /* areFieldsNoted= */ false));
  }

  private static Schema schema(int added) {
    return new Schema(List.of(SALE.form(added)));
  }
}
