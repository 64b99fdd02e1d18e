package obligo.storage.journal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.golden.Mutations;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.DeclaredType;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.FieldType;
import obligo.model.Schema;
import obligo.storage.SourceJournal;
import obligo.storage.copies.Packer;
import obligo.storage.copies.Unpacker;
import obligo.storage.disk.Pieces;
import org.junit.jupiter.api.Test;

class PackedCopiesTest {
  private static final Schema SCHEMA = new Schema(List.of(type(0, "sent"), type(1, "delivered")));
  private static final BatchBytes CODEC = BatchBytes.stored(SCHEMA);

  private final Mutations mutations = new Mutations();
  private final Packer packer = new Packer(CommandOutline.layout(SCHEMA));
  private final Unpacker unpacker = new Unpacker();
  private BooleanSupplier hasTime = () -> true;
  private long index;

  @Test
  void aKeyIsPaidForOnce() {
    long packed = 0;
    for (int epoch = 0; epoch < 40; epoch++) {
      packed += copy(batch(epoch, 200, PackedCopiesTest::parcel));
    }

    // Half of the events bring a new uuid, which has 122 random bits.
    assertThat(packed / 8000.0).isBetween(7.6, 11.0);
  }

  @Test
  void aCommandOfManyPiecesIsPackedAsWell() {
    long _ = copy(batch(0, 1000, PackedCopiesTest::parcel));
    byte[] command = batch(1, 40_000, PackedCopiesTest::parcel);

    assertThat(Pieces.cut(command)).hasSizeGreaterThan(4);
    assertThat(copy(command) / 40_000.0).isLessThan(11.0);
  }

  @Test
  void aTypeThatWasDeclaredLaterIsPackedToo() {
    byte[] command =
        batch(0, 4000, i -> new Event(7 + i % 2, parcel(i).words(), parcel(i).texts()));

    assertThat(copy(command) / 4000.0).isLessThan(14.0);
  }

  @Test
  void aSealCostsLittleAfterItsPost() {
    List<Event> events = IntStream.range(0, 300).mapToObj(i -> parcel(2 * i)).toList();

    assertThat(copy(post(events)) / 300.0).isLessThan(20.0);
    assertThat(
            copy(JournalCommand.seal(0, 0, new byte[9], List.of(Batch.sealed(0, events)), CODEC)))
        .isLessThan(150);
  }

  @Test
  void anEmptyEpochTakesAFewBytes() {
    IntStream.range(1000, 1020).forEach(epoch -> copy(batch(epoch, 0, PackedCopiesTest::parcel)));

    assertThat(copy(batch(1020, 0, PackedCopiesTest::parcel))).isLessThan(10);
  }

  @Test
  void rowsShrinkAndNoiseHardlyGrows() {
    byte[] noise = new byte[100_000];
    mutations.random().nextBytes(noise);
    byte[] rows = HexFormat.of().formatHex(noise).getBytes(UTF_8);

    assertThat(copy(JournalCommand.checkpointPart(0, rows, 0, rows.length))).isLessThan(125_000);
    assertThat(copy(noise)).isLessThan(100_030);
  }

  @Test
  void oddEventsComeBackAsTheyWere() {
    Random random = mutations.random();
    for (int epoch = 0; epoch < 300; epoch++) {
      long _ = copy(batch(epoch, random.nextInt(epoch % 50 == 0 ? 5000 : 60), _ -> odd(random)));
    }
  }

  @Test
  void soDoesWhatOnlyResemblesACommand() {
    byte[] batch = batch(0, 30, PackedCopiesTest::parcel);
    byte[] post = post(IntStream.range(0, 30).mapToObj(PackedCopiesTest::parcel).toList());

    mutations.check(
        3000, () -> mutations.damage(mutations.oneOf(List.of(batch, post))), this::copy);
  }

  @Test
  void packingMayStopAndResumeAtAnyEntryEvenWithinACommand() {
    Random random = mutations.random();
    hasTime = () -> random.nextInt(3) > 0;
    for (int epoch = 0; epoch < 200; epoch++) {
      int count = random.nextInt(epoch % 10 == 0 ? 30_000 : 60);
      long _ = copy(batch(epoch, count, i -> i % 50 == 0 ? odd(random) : parcel(i)));
    }

    hasTime = () -> true;
    long _ = copy(batch(0, 1000, PackedCopiesTest::parcel));
    assertThat(copy(batch(1, 1000, PackedCopiesTest::parcel)) / 1000.0).isLessThan(14.0);
  }

  @Test
  void aDamagedPlainEntryIsRefusedAndHarmsNoLaterOne() {
    List<byte[]> entries =
        IntStream.range(0, 3)
            .mapToObj(i -> entryOf(batch(i, 20, PackedCopiesTest::parcel)))
            .toList();
    byte[] before = packer.pack(entries.get(0));
    byte[] good = packer.plain(entries.get(1));
    byte[] after = packer.pack(entries.get(2));

    mutations.check(
        3000,
        () -> mutations.damage(good),
        damaged -> {
          var _ = unpacker.unpack(0, before);
          try {
            assertThat(unpacker.unpack(1, damaged)).isEqualTo(entries.get(1));
          } catch (BadInput _) {
            // The leader sends it again.
          }
          assertThat(unpacker.unpack(2, after)).isEqualTo(entries.get(2));
        });
  }

  @Test
  void aDamagedEntryIsRefusedOrRight() {
    byte[] first = entryOf(batch(0, 20, PackedCopiesTest::parcel));
    byte[] second = entryOf(batch(1, 40, i -> i < 20 ? parcel(i) : odd(mutations.random())));
    byte[] beginning = packer.pack(first);
    byte[] good = packer.pack(second);

    mutations.check(
        3000,
        () -> mutations.damage(good),
        damaged -> {
          var _ = unpacker.unpack(0, beginning);
          try {
            assertThat(unpacker.unpack(1, damaged)).isEqualTo(second);
          } catch (BadInput _) {
            // What it had learnt from the damage must not be used.
            assertThatThrownBy(() -> unpacker.unpack(1, good)).isInstanceOf(BadInput.class);
          }
        });
  }

  @Test
  void packedEntriesAreWrittenAsTheyWere() {
    var random = new Random(1);
    List<byte[]> entries =
        List.of(
            entryOf(batch(0, 60, PackedCopiesTest::parcel)),
            entryOf(post(List.of(parcel(60), parcel(61)))),
            entryOf(batch(1, 60, i -> i < 20 ? parcel(60 + i) : odd(random))),
            entryOf(new byte[1000]));
    var out = new ByteWriter();
    entries.forEach(entry -> out.writeBytes(packer.pack(entry)));

    var in = new ByteReader(Golden.of(Format.REPLICATION.id()).sample("packed", out::toByteArray));

    // The entries begin with versions of other formats, so their checksums stand for them.
    for (byte[] entry : entries) {
      assertThat(unpacker.unpack(index++, in.readBytes())).hasSameSizeAs(entry);
    }
  }

  /** Sends a command to a follower, and gives the bytes that it took. */
  private long copy(byte[] command) {
    long bytes = 0;
    for (var piece : Pieces.cut(command)) {
      byte[] entry = piece.toByteArray();
      byte[] packed = hasTime.getAsBoolean() ? packer.pack(entry) : packer.plain(entry);
      assertThat(unpacker.unpack(index++, packed)).isEqualTo(entry);
      bytes += packed.length;
    }
    return bytes;
  }

  private static byte[] entryOf(byte[] command) {
    return Pieces.cut(command).getFirst().toByteArray();
  }

  private static byte[] batch(int epoch, int count, IntFunction<Event> events) {
    List<Event> all = IntStream.range(epoch * count, (epoch + 1) * count).mapToObj(events).toList();
    return JournalCommand.batches(0, List.of(Batch.sealed(epoch, all)), CODEC);
  }

  private static byte[] post(List<Event> events) {
    var content = new ByteWriter();
    content.writeRaw(new byte[4], 0, 4);
    for (int i = 0; i < events.size(); i++) {
      content.writeZigzag(i / 3 * 1_000_000L);
      CODEC.writeEvent(events.get(i), content);
    }
    var post = new ByteWriter();
    List.of(1, 0, events.size(), 0, 0).forEach(post::writeVarint);
    post.writeBytes(content.toByteArray());
    post.writeLong(99);
    return JournalCommand.post(0, new SourceJournal.Extent(0, 0, 5), post.toByteArray(), List.of());
  }

  private static EventType type(int id, String name) {
    var fields = new LinkedHashMap<String, DeclaredType>();
    fields.put("id", DeclaredType.of(FieldType.UUID));
    fields.put("weight", DeclaredType.of(FieldType.INT));
    fields.put("label", DeclaredType.of(FieldType.TEXT));
    fields.put("note", DeclaredType.parse("text?").orElseThrow());
    fields.put("fragile", DeclaredType.parse("bool?").orElseThrow());
    return EventType.declare(id, name, fields);
  }

  /** Each parcel is sent, and delivered fifty parcels later. */
  private static Event parcel(int number) {
    int parcel = number % 2 == 0 ? number / 2 + 50 : number / 2;
    var random = new Random(parcel * 0x9E3779B97F4A7C15L);
    long high = (random.nextLong() & ~0xF000L) | 0x4000;
    long low = random.nextLong() >>> 2 | 1L << 63;
    boolean hasNote = random.nextInt(10) == 0;
    return new Event(
        number % 2,
        new long[] {high, low, random.nextInt(16), hasNote ? 0 : 1, 0, parcel % 2},
        new String[] {"parcel-" + (7_000_000 + parcel), hasNote ? "größer" : ""});
  }

  private static Event odd(Random random) {
    List<String> texts = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      String letters =
          List.of("01", "09af", "09AF", "0f-", "0z", "0Z", "aZ_", " é\uD800\0")
              .get(random.nextInt(8));
      var text = new StringBuilder();
      for (int n = random.nextInt(random.nextInt(200) == 0 ? 3000 : 1 << random.nextInt(8));
          n > 0;
          n--) {
        text.append(letters.charAt(random.nextInt(letters.length())));
      }
      texts.add(text + (random.nextBoolean() ? "" : "" + (999_990 + random.nextInt(20))));
    }
    long number = random.nextLong() >> random.nextInt(64);
    long near = List.of(Long.MIN_VALUE, Long.MAX_VALUE, 1L << 16, 0L).get(random.nextInt(4));
    long[] words = {
      number, near, random.nextBoolean() ? number : near + random.nextInt(9) - 4, 0, 1, 0
    };
    int type = random.nextInt(random.nextBoolean() ? 3 : 2000) - 1;
    return type < 0 ? Event.UNDECLARED : new Event(type, words, texts.toArray(String[]::new));
  }
}
