package obligo.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import obligo.golden.Mutations;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.QueryName;
import obligo.planner.RulePlan;
import obligo.planner.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 0, 0), 1);
  private static final int HUB = 3;
  private static final int KEYS = 1_000;

  private final KeyDigest digest = new KeyDigest(1);
  private long nowMs;

  @ParameterizedTest
  @ValueSource(ints = {Fingerprints.ADAPTIVE, Fingerprints.WHOLE_KEYS, 1, 4, 9})
  void aHubReadsEveryKeyWholeAndInOrderHoweverOftenItGuessesWrong(int setting) {
    var hub = new Fingerprints(setting);
    List<Link> links = List.of(new Link(0, HUB, hub), new Link(1, HUB, hub), new Link(2, HUB, hub));
    var random = new SplittableRandom(setting);
    for (int turn = 0; turn < 3_000; turn++, nowMs += random.nextInt(20)) {
      Link link = links.get(random.nextInt(links.size()));
      switch (random.nextInt(3)) {
        case 0 -> link.ask(batchOf(30, random.longs(5, turn, turn + 40).map(this::scattered)));
        case 1 -> link.ask(batchOf(30, random.longs(5, 0, 1L << 23)));
        default -> link.carryBack();
      }
      link.carry();
    }
    nowMs += KnownKeys.WAIT_MS;
    links.forEach(Link::settle);

    for (Link link : links) {
      assertThat(link.arrived)
          .map(FrameCodecTest::contents)
          .isEqualTo(link.sent.stream().map(FrameCodecTest::contents).toList());
    }
  }

  @Test
  void aKeyIsSpeltToAHubOnceThoughTwoNodesTellOfItTogether() {
    var hub = new Fingerprints(Fingerprints.ADAPTIVE);
    List<Link> links = List.of(new Link(0, HUB, hub), new Link(1, HUB, hub));
    links.forEach(link -> link.ask(batchOf(30, LongStream.range(0, KEYS).map(this::scattered))));
    links.forEach(Link::carry);
    links.forEach(Link::settle);

    assertThat(links).allMatch(link -> link.arrived.size() == 1);
    assertThat(links.getFirst().bytes).isBetween(12 * KEYS, 13 * KEYS);
    assertThat(links.getLast().bytes).isBetween(4 * KEYS, 5 * KEYS);
  }

  @Test
  void aNodeThatNeverSpellsAKeyHoldsUpAnotherOnlyBriefly() {
    var hub = new Fingerprints(Fingerprints.ADAPTIVE);
    var silent = new Link(0, HUB, hub);
    var other = new Link(1, HUB, hub);
    for (Link link : List.of(silent, other)) {
      link.ask(batchOf(30, LongStream.range(0, KEYS).map(this::scattered)));
      link.carry();
    }
    other.settle();
    assertThat(other.arrived).isEmpty();

    nowMs = other.far.dueMs();
    other.settle();
    assertThat(nowMs).isEqualTo(KnownKeys.WAIT_MS);
    assertThat(other.arrived).hasSize(1);
  }

  @Test
  void aHubReadsAFewNewKeysWithoutARoundTrip() {
    var link = new Link(0, HUB, new Fingerprints(Fingerprints.ADAPTIVE));
    link.ask(batchOf(30, LongStream.range(0, Fingerprints.FEW_KEYS).map(this::scattered)));
    link.carry();

    assertThat(link.arrived)
        .map(FrameCodecTest::contents)
        .containsExactly(FrameCodecTest.contents(link.sent.getFirst()));
    assertThat(link.far.hasMessage()).isFalse();
  }

  @Test
  void anUnorderedFeedOfKnownKeysArrivesWholeInAboutThreeBytesEach() {
    var hub = new Fingerprints(Fingerprints.ADAPTIVE);
    var asker = new Link(0, HUB, hub);
    Obligations batch = batchOf(30, LongStream.range(0, KEYS).map(this::scattered));
    asker.ask(batch);
    asker.settle();
    var fed = new Matches();
    fed.setUnordered();
    for (int row = 0; row < KEYS; row++) {
      fed.addFed(
          batch.keyHigh(row), (int) batch.keyLow(row), 1, 7, 1 + row / (KEYS - 1), Values.NONE);
    }
    var answer = new Frame.Answer(0, new Answers(fed, List.of(), Coverage.of(7)));
    var feeder = new Link(1, HUB, hub);
    feeder.near.write(answer);
    feeder.settle();

    assertThat(FrameCodecTest.contents(feeder.arrived.getFirst()))
        .containsExactlyInAnyOrderElementsOf(FrameCodecTest.contents(answer));
    assertThat(feeder.bytes).isLessThan(13 * KEYS / 4);
  }

  @Test
  void serialKeysArriveWholeForAByteOrSo() {
    var link = new Link(0, 1, new Fingerprints(Fingerprints.ADAPTIVE));
    link.ask(batchOf(30, LongStream.range(0, KEYS).map(key -> 7_000_000 + 9 * key)));
    link.settle();

    assertThat(FrameCodecTest.contents(link.arrived.getFirst()))
        .isEqualTo(FrameCodecTest.contents(link.sent.getFirst()));
    assertThat(link.bytes).isLessThan(KEYS);
  }

  @Test
  void sortedPrefixesSaveAByteEachAndMatchesNameTheAskersRows() {
    var settler = new Fingerprints(Fingerprints.ADAPTIVE);
    settler.setCrowd(Crowd.of(1_000, 0));
    var link = new Link(0, 1, settler);
    link.far.write(new Notice.LowWatermark(0));
    link.settle();
    Obligations batch = batchOf(30, LongStream.range(0, KEYS).map(this::scattered));
    RowOrder order = link.near.cheapestOrder(batch);
    link.ask(batch, order);
    link.settle();

    Obligations read = ((Frame.Ask) link.arrived.getLast()).obligations();
    int bits = read.prefixBits(0);
    var matches = new Matches();
    for (int position = 0; position < KEYS; position++) {
      matches.add(position, 1, 0, read.keyHigh(position) >>> -bits);
    }
    order.restore(matches);
    for (int at = 0; at < KEYS; at++) {
      assertThat(matches.value(at)).isEqualTo(batch.keyHigh(matches.obligation(at)) >>> -bits);
    }
    assertThat(link.bytes).isLessThan(KEYS * (bits - 7) / Byte.SIZE);
  }

  @Test
  void aNewTextThatEndsInFourDigitsTakesAboutTwoBytesAndAnyTextArrivesAsItWas() {
    var random = new SplittableRandom(1);
    Obligations batch = batchOf(30, LongStream.of(1));
    List<String> texts = new ArrayList<>(List.of("", "\0", "\ud83d\ude00", "\ud83d\uffff"));
    random.ints(KEYS, 1_000, 10_000).forEach(number -> texts.add("advertiser-" + number));
    for (String text : texts) {
      batch.add(0, 0, 0, new Values(new long[0], new String[] {text}), 0, 30);
    }
    var link = new Link(0, 1, new Fingerprints(Fingerprints.ADAPTIVE));
    link.ask(batch);
    link.settle();

    assertThat(FrameCodecTest.contents(link.arrived.getFirst()))
        .isEqualTo(FrameCodecTest.contents(link.sent.getFirst()));
    assertThat(link.bytes).isLessThan(5 * KEYS / 2);
  }

  @Test
  void aMessageSpellsALongTextOnceHoweverManyMatchesReportIt() {
    List<String> texts = List.of("a".repeat(10_000), "b".repeat(10_000));
    var matches = new Matches();
    for (int row = 0; row < KEYS; row++) {
      matches.add(row, 0, 0, 0, new Values(new long[0], new String[] {texts.get(row % 2)}));
    }
    var link = new Link(0, 1, new Fingerprints(Fingerprints.ADAPTIVE));
    var answer = new Frame.Answer(0, new Answers(matches, List.of(), Coverage.of(0)));
    link.near.write(answer);
    link.settle();

    assertThat(link.bytes).isLessThan(21_000);
    Matches read = ((Frame.Answer) link.arrived.getFirst()).answers().matches();
    for (int row = 0; row < KEYS; row++) {
      assertThat(read.report(row).texts()).containsExactly(texts.get(row % 2));
    }
  }

  @Test
  void aMatchNamesItsNodeWithinItsPlaceAndNeverOneOutsideIt() {
    var asked = new Obligations();
    int question = asked.number(batchOf(30, LongStream.of(1)).questions().getFirst());
    asked.setPlace(asked.add(question, 1, 1, Values.NONE, 0, 30), new int[] {5, 300});
    var matches = new Matches();
    matches.add(0, 300, 0, 1);

    matches.shortenNodes(asked);
    assertThat(matches.node(0)).isEqualTo(1);
    matches.restoreNodes(asked);
    assertThat(matches.node(0)).isEqualTo(300);
    assertThat(catchThrowable(() -> matches.restoreNodes(asked))).isInstanceOf(BadInput.class);
  }

  @Test
  void aNodeGetsPrefixesOnlyOnceItHasToldItsCrowdAndOnlyForShortWindows() {
    var settler = new Fingerprints(Fingerprints.ADAPTIVE);
    settler.setCrowd(Crowd.of(1_000, 0));
    var link = new Link(0, 1, settler);
    link.ask(batchOf(30, LongStream.of(scattered(1))));
    link.far.write(new Notice.LowWatermark(0));
    link.settle();
    Obligations brief = batchOf(30, LongStream.of(scattered(2)));
    brief.add(0, brief.keyHigh(0), brief.keyLow(0), Values.NONE, 0, 500);
    link.ask(brief);
    link.settle();

    Obligations read = ((Frame.Ask) link.arrived.getLast()).obligations();
    assertThat(((Frame.Ask) link.arrived.getFirst()).obligations().prefixBits(0)).isZero();
    assertThat(List.of(read.prefixBits(0), read.prefixBits(1))).containsExactly(25, 0);
    assertThat(read.keyHigh(0)).isEqualTo(brief.keyHigh(0) & -1L << (Long.SIZE - 25));
    assertThat(read.keyHigh(1)).isEqualTo(brief.keyHigh(0));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1000, true", "0, false", "1000, false"})
  void aLastingWindowTakesAPrefixOnlyIfItBeginsInARecentEpoch(int first, boolean hasAnEnd) {
    var settler = new Fingerprints(Fingerprints.ADAPTIVE);
    settler.setCrowd(Crowd.of(1_000, 0));
    var link = new Link(0, 1, settler);
    link.far.write(new Frame.Watermark(1_000));
    link.settle();
    Obligations endless = batchOf(0, LongStream.empty());
    endless.add(0, scattered(1), 1, Values.NONE, first, hasAnEnd ? first + 600 : Epochs.FOREVER);
    link.ask(endless);
    link.settle();

    assertThat(((Frame.Ask) link.arrived.getLast()).obligations().prefixBits(0))
        .isEqualTo(first == 0 ? 0 : 29);
  }

  @Test
  void aNodeSpellsItsKeysAtOnceWhileTheHubWouldWantNearlyAll() {
    var hub = new Fingerprints(Fingerprints.ADAPTIVE);
    var first = new Link(0, HUB, hub);
    var second = new Link(1, HUB, hub);
    int roundTrips = 0;
    for (long key = 0; key < 100 * 30; key += 30) {
      for (Link link : List.of(first, second)) {
        link.ask(batchOf(30, LongStream.range(key, key + 30).map(this::scattered)));
        link.carry();
        roundTrips += link.far.hasReply() ? 1 : 0;
        link.settle();
      }
    }

    assertThat(roundTrips).isLessThan(15);
    assertThat(List.of(first, second)).allMatch(link -> link.arrived.size() == 100);
    assertThat(second.near.guessesKeys()).isTrue();
    assertThat(second.bytes).isLessThan(first.bytes / 2);
  }

  @Test
  void aShapeIsNamedByItsNumberOnlyWhileBothEndsHaveItsVocabulary() {
    var link = new Link(0, 1, new Fingerprints(Fingerprints.ADAPTIVE));
    List<Integer> sizes = new ArrayList<>();
    for (int version = 0; version < 4; version++) {
      Plan plan = planOf(version);
      link.nearHas.add(() -> Vocabulary.of(plan));
      // The far end is a version behind in the third turn.
      Plan far = planOf(version == 2 ? 1 : version);
      link.farHas.add(() -> Vocabulary.of(far));
      link.far.write(new Notice.LowWatermark(0));
      link.settle();
      var batch = new Obligations(new int[] {1});
      for (RulePlan rule : plan.rules()) {
        Lookup lookup = rule.lookups().getFirst();
        int question = batch.number(new Question(lookup.query().name(), lookup.need()));
        batch.add(question, 1, 1, Values.NONE, 100, 100 + lookup.last() + rule.number() % 2);
      }
      link.bytes = 0;
      link.ask(batch);
      link.settle();
      sizes.add(link.bytes);
    }

    assertThat(link.arrived)
        .map(FrameCodecTest::contents)
        .isEqualTo(link.sent.stream().map(FrameCodecTest::contents).toList());
    assertThat(sizes).map(bytes -> bytes < 50 * 5).containsExactly(true, true, false, true);
  }

  private static Plan planOf(int version) {
    var rules = new StringBuilder("event seen(id: int, v: int)\n");
    for (int rule = 0; rule < 50; rule++) {
      rules.append(
          "rule r%d on s: seen at a expect eventually[0,9] seen(id == s.id, v > %d) at b\n"
              .formatted(rule, 50 * version + rule));
    }
    return Plan.of(Rules.compile(rules.toString(), new Topology(List.of("a", "b"), Map.of())));
  }

  @Test
  void damagedMessagesToAHubAreHeldOrReadOrRefusedAsBadInput() {
    var link = new Link(0, HUB, new Fingerprints(Fingerprints.ADAPTIVE));
    link.ask(
        batchOf(
            30,
            LongStream.concat(
                LongStream.of(scattered(1), 5, 6, 7, scattered(1)),
                LongStream.rangeClosed(0, Fingerprints.FEW_KEYS).map(this::scattered))));
    byte[] frames = link.near.takeMessage();
    link.far.receive(frames);
    var _ = link.far.next(0);
    link.near.receive(link.far.takeMessage());
    byte[] spelling = link.near.takeMessage();
    var mutations = new Mutations();
    mutations.check(
        5_000,
        () -> mutations.damage(frames),
        bytes -> {
          var hub =
              new Channel(
                  LAYOUT, HUB, 0, new Fingerprints(Fingerprints.ADAPTIVE), new Vocabularies());
          for (byte[] message : List.of(bytes, spelling)) {
            Throwable thrown = catchThrowable(() -> take(hub, message));
            if (thrown != null) {
              assertThat(thrown).isInstanceOf(BadInput.class);
              return;
            }
          }
        });
  }

  private static void take(Channel channel, byte[] message) {
    channel.receive(message);
    var _ = channel.next(0);
  }

  /** A number that has no neighbours. */
  private long scattered(long key) {
    return new SplittableRandom(key).nextLong();
  }

  private Obligations batchOf(long lastEpoch, LongStream keys) {
    var batch = new Obligations(new int[] {1, 2});
    int question = batch.number(new Question(new QueryName(1, 2), Need.ANY));
    keys.forEach(
        key -> {
          digest.word(key);
          digest.finish();
          batch.add(question, digest.high(), digest.low(), Values.NONE, 0, lastEpoch);
        });
    return batch;
  }

  /** One session, in which the near end asks. */
  private final class Link {
    final Vocabularies nearHas = new Vocabularies();
    final Vocabularies farHas = new Vocabularies();
    final Channel near;
    final Channel far;
    final List<Frame> sent = new ArrayList<>();
    final List<Frame> arrived = new ArrayList<>();
    int bytes;

    Link(int asker, int peer, Fingerprints ofPeer) {
      near = new Channel(LAYOUT, asker, peer, new Fingerprints(Fingerprints.ADAPTIVE), nearHas);
      far = new Channel(LAYOUT, peer, asker, ofPeer, farHas);
    }

    void ask(Obligations batch) {
      ask(batch, RowOrder.AS_IS);
    }

    void ask(Obligations batch, RowOrder order) {
      var ask = new Frame.Ask(sent.size(), -1, batch);
      sent.add(ask);
      near.writeShort(ask, order);
    }

    void carry() {
      if (near.hasMessage()) {
        byte[] message = near.takeMessage();
        bytes += message.length;
        far.receive(message);
      }
      for (var message = far.next(nowMs); message != null; message = far.next(nowMs)) {
        arrived.addAll(message.frames());
      }
    }

    void carryBack() {
      if (far.hasMessage()) {
        take(near, far.takeMessage());
      }
    }

    void settle() {
      do {
        carryBack();
        carry();
      } while (far.hasMessage());
    }
  }
}
