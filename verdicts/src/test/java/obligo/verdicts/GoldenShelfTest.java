package obligo.verdicts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.control.AcceptedLoss;
import obligo.control.ControlAnswer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.language.Rulebook;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.verdicts.pending.Decisions;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.LostVerdicts;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelvedSet;
import org.junit.jupiter.api.Test;

/** Pins the records about a shelf, and a snapshot with files, marks and a tail. */
class GoldenShelfTest {
  private static final Golden GOLDEN = Golden.of(Format.SHELF.id());
  private static final int COMMANDS_IN_SNAPSHOT = 30;

  private final Rulebook rulebook =
      Rulebook.of(
          Samples.compile(
              """
              rule long on h: hold at all expect eventually[0,9000] ping at b
              rule short on h: hold at all expect eventually[0,5] ping at b
              rule large on h: hold(amount > 20) at all expect always[0,9000] not ping at c
              """));

  @Test
  void ownersSendTheSameBytes() {
    GOLDEN.pin("commands", record());
  }

  @Test
  void theStoredLogAndSnapshotGiveTheSameVerdicts() {
    List<byte[]> commands = new ArrayList<>();
    for (var in = new ByteReader(GOLDEN.sample("commands", this::record)); in.hasMore(); ) {
      commands.add(in.readBytes());
    }
    var log = new Log(rulebook);
    commands.subList(0, COMMANDS_IN_SNAPSHOT).forEach(log::apply);
    assertThat(log.shelfManifest().files()).hasSizeGreaterThan(2);
    Golden.of(Format.VERDICT_RECORDS.id()).pin("snapshot-with-a-shelf", log.snapshot());
    var manifest = new ByteWriter();
    log.shelfManifest().write(manifest);
    GOLDEN.pin("manifest", manifest.toByteArray());

    log.restore(GOLDEN.sample("snapshot", log::snapshot), log.snapshot());
    commands.subList(COMMANDS_IN_SNAPSHOT, commands.size()).forEach(log::apply);

    assertThat(log.rejected).isEmpty();
    GOLDEN.pin(
        "verdicts.txt",
        log.verdicts.entrySet().stream()
            .map(each -> each.getKey() + " " + each.getValue().verdict() + "\n")
            .sorted()
            .collect(Collectors.joining()));
  }

  @Test
  void instancesThatArePutBackAfterALossGetOneVerdictUnlessTheyAreRetracted() {
    var log = new Log(rulebook);
    var commands = new ByteWriter();
    log.onCommand = commands::writeBytes;
    log.apply(new Message.Begin());
    ControlAnswer.Terms first = Log.granting(1, 50, null);
    var loss = new AcceptedLoss(first.grant(), 1_000, OptionalLong.of(70));
    log.apply(
        new Message.FromControl(
            new ControlAnswer.Terms(1, null, first.grant(), 0, false, Optional.of(loss))));
    VerdictProducer producer = log.lease(0, 1, 1);
    ShelvedSet shelved = producer.shelved();
    assertThat(shelved.lostVerdicts()).isEqualTo(new LostVerdicts(50, 70));

    for (int epoch = 0; epoch < 10; epoch++) {
      shelved.takeBack(new ShelfKey(epoch, 1 << 30, 2), 7);
    }
    shelved.returnNoneBefore(ShelfKey.firstOf(50));
    shelved.decide(new ShelfKey(3, 1 << 30, 2), Verdict.UNDECIDED, Decisions.RETRACTED);
    shelved.decide(new ShelfKey(4, 1 << 30, 2), Verdict.MET, null);
    log.serve(0, producer);

    Golden records = Golden.of(Format.VERDICT_RECORDS.id());
    records.pin("commands-after-a-loss", commands.toByteArray());
    records.pin("snapshot-after-a-loss", log.snapshot());
    log.restartFromSnapshot();
    assertThat(log.verdicts).containsOnlyKeys(new Log.Instance(2, 0, 4, 7));
    assertThat(log.lease(0, 2, 2).shelved().openInstances()).isEqualTo(8);
    assertThat(log.rejected).isEmpty();
  }

  /** The snapshot is taken while two slices of an epoch are shelved, and its third is to come. */
  @Test
  void anEpochThatIsShelvedInPartIsWrittenAndReadAsItWas() {
    var log = new Log(rulebook);
    var commands = new ByteWriter();
    log.onCommand = commands::writeBytes;
    var random = new Random(2);
    List<Event> events = Stream.generate(() -> Samples.hold(random)).limit(30).toList();
    for (int slice = 1; slice <= 2; slice++) {
      VerdictProducer producer = log.lease(0, slice, slice);
      EpochInstances open = requireNonNull(producer.pending().declare(0, events, 25));
      producer.shelved().shelveBefore(0, open.size(), _ -> _ -> true);
      log.serve(0, producer);
      assertThat(producer.pending().openInstances()).isZero();
      assertThat(producer.pending().firstUndeclared()).isZero();
    }
    Golden records = Golden.of(Format.VERDICT_RECORDS.id());
    records.pin("commands-of-a-part", commands.toByteArray());
    records.pin("snapshot-with-a-part", log.snapshot());

    log.restartFromSnapshot();
    VerdictProducer last = log.lease(0, 3, 3);
    last.pending().declare(0, events);
    VerdictProducer unsliced = new Log(rulebook).lease(0, 1, 1);
    unsliced.pending().declare(0, events);
    assertThat(last.openInstances()).isEqualTo(unsliced.openInstances());
    assertThat(log.rejected).isEmpty();
  }

  private byte[] record() {
    var random = new Random(1);
    var log = new Log(rulebook);
    var commands = new ByteWriter();
    log.onCommand = commands::writeBytes;
    log.begin();
    VerdictProducer producer = log.leaseAsInTheSamples();
    for (int epoch = 0; epoch < 40; epoch++) {
      producer.pending().declare(epoch, Samples.events(random, 6));
      producer.shelved().shelveBefore(epoch - 3, _ -> rule -> rule != 1);
      var from = ShelfKey.firstOf(random.nextInt(epoch + 1));
      InstanceList page = producer.shelvedFrom(from);
      for (; page == null; page = producer.shelvedFrom(from)) {
        log.serve(0, producer);
      }
      for (int place = 0; place < Math.min(5, page.size()); place += 2) {
        Verdict verdict = Verdict.values()[random.nextInt(3)];
        producer.shelved().decide(page.key(place), verdict, Samples.evidence(random));
      }
    }
    log.serve(0, producer);
    return commands.toByteArray();
  }
}
