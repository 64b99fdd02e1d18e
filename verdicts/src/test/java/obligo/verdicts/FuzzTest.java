package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.DocketImage;
import obligo.verdicts.docket.Page;
import obligo.verdicts.docket.Report;
import obligo.verdicts.records.RecordCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damaged input gets a clear refusal, and leaves nothing half done. */
class FuzzTest {
  private static final int ROUNDS = 100;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aDamagedRecordChangesNothingAndTheNextMonitorCarriesOn(int seed) {
    var random = new Random(seed);
    var log = new Log(Rulebook.of(Samples.rules(random, 30)));
    int owner = seed % 4;
    for (int round = 0; round < ROUNDS; round++) {
      Reporter reporter = log.lease(owner, round, round);
      work(random, reporter.docket());
      assertThat(log.serve(owner, reporter).deposedBecause()).isEmpty();
      byte[] before = image(reporter.docket());
      var verdicts = Map.copyOf(log.verdicts);

      work(random, reporter.docket());
      List<byte[]> sent = new ArrayList<>();
      reporter.drain(0, sent::add);
      var segment = (Message.Segment) Message.parse(sent.getFirst());
      // The last byte has bits to spare. Any other changes what is read from there on.
      segment.bytes()[random.nextInt(segment.bytes().length - 1)] ^= (byte) 0x40;
      log.apply(command(owner, segment));

      assertThat(log.verdicts).isEqualTo(verdicts);
      assertThat(image(log.lease(owner, round, -round - 1).docket())).isEqualTo(before);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theRegisterSurvivesDamagedCommands(int seed) {
    var random = new Random(seed);
    var log = new Log(Rulebook.of(Samples.rules(random, 30)));
    for (int round = 0; round < ROUNDS; round++) {
      // A damaged request may carry any term, so only the greatest is sure to get the lease.
      Reporter reporter = log.lease(seed % 4, Long.MAX_VALUE, round);
      work(random, reporter.docket());
      log.serve(seed % 4, reporter, command -> damage(random, command));
    }
    log.restartFromSnapshot();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theCodecRefusesWithBadInputAlone(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    for (int round = 0; round < 3 * ROUNDS; round++) {
      var docket = new Docket(Samples.LAYOUT, seed % 4, rulebook);
      var writer = new RecordCodec(docket);
      work(random, docket);
      byte[] record = writer.encode(docket.news().cut(docket.next(), docket.started()).getFirst());
      var reader = new RecordCodec(new Docket(Samples.LAYOUT, seed % 4, rulebook));
      offer(damage(random, record), reader::decode);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aReporterRefusesWithBadInputAlone(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    var docket = new Docket(Samples.LAYOUT, seed % 4, rulebook);
    work(random, docket);
    byte[] image = Arrays.copyOf(image(docket), image(docket).length + 1);
    byte[] grant = new Message.Grant(7, 1, 1, image.length, 0, image).toBytes();
    for (int round = 0; round < 3 * ROUNDS; round++) {
      var reporter = new Reporter(Samples.LAYOUT, seed % 4, 0, 7, rulebook);
      offer(damage(random, grant), message -> reporter.receive(message, 0));
      offer(noise(random), message -> reporter.receive(message, 0));
    }
  }

  @Test
  void whatTheRegisterCannotReadIsReported() {
    var log = new Log(Rulebook.of(Samples.rules(new Random(1), 5)));
    log.lease(0, 1, 1);

    log.apply(command(0, new Message.Segment(1, 0, new byte[] {3, 0, 0, 0})));
    log.apply(new byte[] {0, 0, 99});
    log.apply(new Message.Prepare(1, 1, 0));
    log.apply(new Message.Enact(1, new Message.Version(2, 5, 5, new byte[] {1})));

    assertThat(log.rejected)
        .map(what -> what.substring(0, what.indexOf(':')))
        .containsExactly("a record of participant 0", "a command", "version 2 of the rules");
  }

  @Test
  void theDocketRefusesASecondVerdictWhateverTheCodecSays() {
    var rules = Rulebook.of(Samples.compile("rule r on h: hold at all expect ping at b"));
    var docket = new Docket(Samples.LAYOUT, 0, rules);
    var random = new Random(1);
    Page page =
        Objects.requireNonNull(
            docket.declare(0, List.of(Samples.hold(random), Samples.hold(random))));
    docket.decide(page, 0, 0, Verdict.MET, null);
    Report again = docket.news().cut(1, false).getFirst();

    assertThatThrownBy(() -> docket.check(again)).hasMessageContaining("declares an epoch again");
    assertThatThrownBy(() -> docket.check(new Report(1, false, List.of(), again.decided(), null)))
        .hasMessageContaining("decides what is not open");
  }

  private static void work(Random random, Docket docket) {
    if (docket.isHub()) {
      docket.declareStart();
      docket.declareGlobal(docket.next());
    } else {
      docket.declare(docket.next() + random.nextInt(3), Samples.events(random, 6));
    }
    for (Page page : docket.pages()) {
      for (int entry = 0; entry < page.size(); entry++) {
        for (int slot = 0; slot < page.rules(entry).length; slot++) {
          if (page.isOpen(entry, slot) && random.nextInt(3) == 0) {
            Verdict verdict = random.nextInt(6) == 0 ? Verdict.BROKEN : Verdict.MET;
            docket.decide(page, entry, slot, verdict, Samples.evidence(random));
          }
        }
      }
    }
  }

  private static void offer(byte[] input, Consumer<byte[]> taker) {
    try {
      taker.accept(input);
    } catch (BadInput e) {
      assertThat(e.getMessage()).isNotBlank();
    }
  }

  private static byte[] damage(Random random, byte[] bytes) {
    byte[] damaged =
        Arrays.copyOf(
            bytes, random.nextInt(4) == 0 ? 1 + random.nextInt(bytes.length + 4) : bytes.length);
    for (int left = random.nextInt(3); left > 0; left--) {
      damaged[random.nextInt(damaged.length)] =
          (byte) (random.nextBoolean() ? -1 : random.nextInt());
    }
    return damaged;
  }

  /** Random bytes behind their length, as a record would come. */
  private static byte[] noise(Random random) {
    byte[] bytes = new byte[1 + random.nextInt(100)];
    random.nextBytes(bytes);
    bytes[0] = (byte) (bytes.length - 1);
    return bytes;
  }

  private static byte[] command(int owner, Message message) {
    var out = new ByteWriter();
    new Message.Envelope(owner, 0, message).write(out);
    return out.toByteArray();
  }

  private static byte[] image(Docket docket) {
    var out = new ByteWriter();
    DocketImage.write(docket, out);
    return out.toByteArray();
  }
}
