package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.control.RuleVersion;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.FormerRuleVerdict;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.PendingSnapshot;
import obligo.verdicts.pending.Report;
import obligo.verdicts.pending.Selection;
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
      VerdictProducer producer = log.lease(owner, round, round);
      work(random, producer.pending());
      assertThat(log.serve(owner, producer).deposedBecause()).isEmpty();
      byte[] before = image(producer.pending());
      var verdicts = Map.copyOf(log.verdicts);

      work(random, producer.pending());
      List<byte[]> sent = new ArrayList<>();
      producer.drain(0, sent::add);
      var segment = (Message.Segment) Message.parse(sent.getLast());
      // The last byte has bits to spare. Any other changes what is read from there on.
      segment.bytes()[random.nextInt(segment.bytes().length - 1)] ^= (byte) 0x40;
      log.apply(command(owner, segment));

      assertThat(log.verdicts).isEqualTo(verdicts);
      assertThat(image(log.lease(owner, round, -round - 1).pending())).isEqualTo(before);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theStateMachineSurvivesDamagedCommands(int seed) {
    var random = new Random(seed);
    var log = new Log(Rulebook.of(Samples.rules(random, 30)));
    for (int round = 0; round < ROUNDS; round++) {
      // A damaged request may carry any term, so only the greatest is sure to get the lease.
      VerdictProducer producer = log.lease(seed % 4, Long.MAX_VALUE, round);
      work(random, producer.pending());
      byte[] sound = log.snapshot();
      try {
        log.serve(seed % 4, producer, command -> damage(random, command));
        log.serve(seed % 4, producer);
      } catch (PartitionHalted _) {
        // A damaged token or offset can look like an owner that is ahead of the log.
        log.restartFromSnapshot();
        log.restore(sound);
      }
    }
    log.restartFromSnapshot();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theCodecRefusesWithBadInputAlone(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    for (int round = 0; round < 3 * ROUNDS; round++) {
      var pending = new PendingInstances(Samples.LAYOUT, seed % 4, rulebook);
      var writer = new RecordCodec(pending);
      work(random, pending);
      byte[] record = writer.encode(pending.cut().getFirst());
      var reader = new RecordCodec(new PendingInstances(Samples.LAYOUT, seed % 4, rulebook));
      offer(damage(random, record), reader::decode);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aProducerRefusesWithBadInputAlone(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    var pending = new PendingInstances(Samples.LAYOUT, seed % 4, rulebook);
    work(random, pending);
    byte[] image = Arrays.copyOf(image(pending), image(pending).length + 1);
    byte[] grant = new Message.Grant(7, 1, 1, image.length, 0, image).toBytes();
    for (int round = 0; round < 3 * ROUNDS; round++) {
      var producer = new VerdictProducer(Samples.LAYOUT, seed % 4, 0, 7, rulebook);
      offer(damage(random, grant), message -> producer.receive(message, 0));
      offer(noise(random), message -> producer.receive(message, 0));
    }
  }

  @Test
  void whatTheStateMachineCannotReadIsReported() {
    var log = new Log(Rulebook.of(Samples.rules(new Random(1), 5)));
    log.lease(0, 1, 1);

    log.apply(command(0, new Message.Segment(1, 0, true, 0, new byte[] {3, 0, 0, 0})));
    log.apply(new byte[] {0, 0, 99});
    log.grantAll(new RuleVersion(2, 5, 5, new byte[] {1}));

    assertThat(log.rejected)
        .map(what -> what.substring(0, what.indexOf(':')))
        .containsExactly("a record of participant 0", "a command", "version 2 of the rules");
  }

  @Test
  void thePendingSetRefusesASecondVerdictWhateverTheCodecSays() {
    var rules = Rulebook.of(Samples.compile("rule r on h: hold at all expect ping at b"));
    var pending = new PendingInstances(Samples.LAYOUT, 0, rules);
    var random = new Random(1);
    EpochInstances epochInstances =
        Objects.requireNonNull(
            pending.declare(0, List.of(Samples.hold(random), Samples.hold(random))));
    pending.decide(epochInstances, 0, 0, Verdict.MET, null);
    Report again = pending.cut().getFirst();

    assertThatThrownBy(() -> pending.check(again)).hasMessageContaining("declares an epoch again");
    assertThatThrownBy(
            () ->
                pending.check(
                    new Report(
                        1, 0, 0, new Selection.All(), List.of(), again.decided(), List.of(), null)))
        .hasMessageContaining("decides what is not open");
  }

  @Test
  void norDoesItTakeASecondOfAFormerRule() {
    var rules = Rulebook.of(Samples.compile("rule r on h: hold at all expect ping at b"));
    var pending = new PendingInstances(Samples.LAYOUT, 0, rules);
    pending.declare(0, List.of());
    var old = new FormerRuleVerdict(0, 0, 0, Verdict.MET, null);
    var fresh = new FormerRuleVerdict(1, 0, 0, Verdict.MET, null);
    var early = new FormerRuleVerdict(2, 0, 0, Verdict.MET, null);
    Consumer<List<FormerRuleVerdict>> check =
        all ->
            pending.check(
                new Report(2, 0, 0, new Selection.All(), List.of(), List.of(), all, null));

    check.accept(List.of(fresh));
    for (var wrong : List.of(List.of(old), List.of(early), List.of(fresh, fresh))) {
      assertThatThrownBy(() -> check.accept(wrong)).hasMessageContaining("a former rule");
    }
  }

  @Test
  void whatIsDecidedAsItIsDeclaredIsInTheSameReportHoweverMuchFollows() {
    var rules = Rulebook.of(Samples.compile("rule r on h: hold at all expect ping at b"));
    var owner = new PendingInstances(Samples.LAYOUT, 0, rules);
    var many = Collections.nCopies(70_000, Samples.hold(new Random(1)));
    for (int epoch = 0; epoch < 3; epoch++) {
      owner.decide(
          Objects.requireNonNull(owner.declare(epoch, many)), 0, 0, Verdict.UNDECIDED, null);
      owner.decideFormerRules(List.of(new FormerRuleVerdict(epoch, 0, 1, Verdict.MET, null)));
    }

    assertThat(owner.cut())
        .hasSize(3)
        .allSatisfy(
            report -> {
              EpochInstances declared = report.declared().getFirst().epochInstances();
              assertThat(report.decided()).map(it -> it.epochInstances).containsExactly(declared);
              assertThat(report.ofFormerRules())
                  .map(FormerRuleVerdict::epoch)
                  .containsExactly(declared.epoch());
            });
  }

  @Test
  void thePendingSetRefusesASliceAgainWhateverTheCodecSays() {
    var rules = Rulebook.of(Samples.compile("rule r on h: hold at all expect ping at b"));
    var owner = new PendingInstances(Samples.LAYOUT, 0, rules);
    var random = new Random(1);
    owner.declare(0, List.of(Samples.hold(random), Samples.hold(random)), 1);
    Report slice = owner.cut().getFirst();

    assertThatThrownBy(() -> owner.check(slice)).hasMessageContaining("declares an epoch again");
  }

  @Test
  void thePendingSetResumesAnEpochOnlyOnceWhateverTheCodecSays() {
    var rules =
        Rulebook.of(Samples.compile("rule r on h: hold at all expect eventually ping at b"));
    var owner = new PendingInstances(Samples.LAYOUT, 0, rules);
    List<Event> events = List.of(Samples.hold(new Random(1)));
    owner.declare(0, events, 1, new Selection.Postponed());
    owner.cut();
    EpochInstances resumed = Objects.requireNonNull(owner.resume(events, 0, 1));
    Report again = owner.cut().getFirst();
    owner.decide(resumed, 0, 0, Verdict.MET, null);

    assertThatThrownBy(() -> owner.check(again)).hasMessageContaining("resumes what it cannot");
  }

  private static void work(Random random, PendingInstances pending) {
    if (pending.isHub()) {
      pending.declareStart();
      pending.declareGlobal(pending.next());
    } else {
      pending.declare(pending.next() + random.nextInt(3), Samples.events(random, 6));
    }
    for (EpochInstances epochInstances : pending.pendingEpochs()) {
      for (int entry = 0; entry < epochInstances.size(); entry++) {
        for (int slot = 0; slot < epochInstances.rules(entry).length; slot++) {
          if (epochInstances.isOpen(entry, slot) && random.nextInt(3) == 0) {
            Verdict verdict = random.nextInt(6) == 0 ? Verdict.BROKEN : Verdict.MET;
            pending.decide(epochInstances, entry, slot, verdict, Samples.evidence(random));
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

  private static byte[] image(PendingInstances pending) {
    return PendingSnapshot.of(pending).toByteArray();
  }
}
