package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.control.ChainMark;
import obligo.control.PartitionStanding;
import obligo.control.RuleVersion;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.formats.Sha256;
import obligo.golden.Golden;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.FormerRuleVerdict;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A record means nothing by itself: it is read with probabilities that earlier records have taught,
 * against triggers that are compiled anew at each start. So this replays a whole stored log, and a
 * snapshot from its middle, and expects the same verdicts under the same numbers.
 */
class GoldenRecordsTest {
  private static final Golden GOLDEN = Golden.of(Format.VERDICT_RECORDS.id());

  private static final Golden LEVEL_ONE = Golden.of("verdict-records.7");

  /** Long enough for probabilities to be learnt, and for old pending epochs to be compacted. */
  private static final int EPOCHS = 180;

  private static final int AMENDED_AT = 120;
  private static final int COMMANDS_IN_SNAPSHOT = 600;

  /** The coder predicts from the shape of a rule's formula, so each shape is here. */
  private static final String OTHER_SHAPES =
      """
      rule nested on h: hold(amount > 20) at all expect always[0,3] eventually[0,4] ping at b
      rule local on h: hold(shop < 30) at all expect eventually[0,5] ping at here
      rule addressed on h: hold at all expect eventually[1,7] hold(id == h.id) at h.settle
      rule past on h: hold at ends expect ping at a since[0,5] previous ping at b
      rule waiting on h: hold(urgent == true) at all expect ping at a unless next ping at c
      rule counted on p: ping at all expect nodes(ping at all) >= 2 implies historically[0,2] ping at a
      """;

  private final Rulebook rulebook = Rulebook.of(Samples.compile(rules("rules.obl", 1)));

  @Test
  void ownersSendTheSameBytes() {
    GOLDEN.pin("commands", record());
  }

  @Test
  void theStoredLogGivesTheSameVerdictsUnderTheSameNumbers() throws IOException {
    List<byte[]> commands = storedCommands();
    var stateMachine = new VerdictStateMachine(Samples.LAYOUT, 0, rulebook);

    GOLDEN.pin(
        "before-snapshot.txt", replay(stateMachine, commands.subList(0, COMMANDS_IN_SNAPSHOT)));
    var snapshot = new ByteArrayOutputStream();
    stateMachine.save(snapshot);
    GOLDEN.pin("snapshot", snapshot.toByteArray());
    GOLDEN.pin(
        "after-snapshot.txt",
        replay(stateMachine, commands.subList(COMMANDS_IN_SNAPSHOT, commands.size())));

    var restored = new VerdictStateMachine(Samples.LAYOUT, 0, rulebook);
    restored.load(new ByteArrayInputStream(snapshot.toByteArray()));
    GOLDEN.pin(
        "after-snapshot.txt",
        replay(restored, commands.subList(COMMANDS_IN_SNAPSHOT, commands.size())));
  }

  @Test
  void aLogAndASnapshotOfLevelOneGiveTheSameVerdictsUnderTheSameNumbers() throws IOException {
    List<byte[]> commands = split(LEVEL_ONE.sample("commands", Assertions::fail));
    List<byte[]> later = commands.subList(COMMANDS_IN_SNAPSHOT, commands.size());
    var stateMachine = new VerdictStateMachine(Samples.LAYOUT, 0, rulesOfLevelOne());
    LEVEL_ONE.pin(
        "before-snapshot.txt", replay(stateMachine, commands.subList(0, COMMANDS_IN_SNAPSHOT)));
    byte[] takenInTheReplay = stateMachine.snapshot().toByteArray();
    LEVEL_ONE.pin("after-snapshot.txt", replay(stateMachine, later));

    for (byte[] snapshot :
        List.of(LEVEL_ONE.sample("snapshot", Assertions::fail), takenInTheReplay)) {
      stateMachine.load(new ByteArrayInputStream(snapshot));
      LEVEL_ONE.pin("after-snapshot.txt", replay(stateMachine, later));
    }
  }

  @Test
  void soDoPostponedEpochsOfLevelOne() throws IOException {
    var loaded = new VerdictStateMachine(Samples.LAYOUT, 0, rulesOfLevelOne());
    loaded.load(new ByteArrayInputStream(LEVEL_ONE.sample("postponed-snapshot", Assertions::fail)));
    var old = new Log(rulesOfLevelOne());
    List<byte[]> states = new ArrayList<>();
    for (byte[] command : split(LEVEL_ONE.sample("postponed-commands", Assertions::fail))) {
      old.apply(command);
      states.add(old.snapshot());
    }
    var present = new Log(rulebook);
    split(GOLDEN.sample("postponed-commands", Assertions::fail)).forEach(present::apply);

    assertThat(states).contains(loaded.snapshot().toByteArray());
    assertThat(old.rejected).isEmpty();
    assertThat(old.verdicts).isNotEmpty().isEqualTo(present.verdicts);
  }

  /** The snapshot is taken while two runs are postponed, and an epoch is resumed in part. */
  @Test
  void postponedAndResumedEpochsAreWrittenAndReadAsTheyWere() throws IOException {
    var random = new Random(4);
    var log = new Log(rulebook);
    var commands = new ByteWriter();
    log.onCommand = commands::writeBytes;
    log.begin();
    VerdictProducer producer = log.leaseAsInTheSamples();
    PendingInstances pending = producer.pending();
    List<List<Event>> epochs = Stream.generate(() -> Samples.events(random, 30)).limit(5).toList();
    for (int epoch = 0; epoch < epochs.size(); epoch++) {
      pending.declare(
          epoch, epochs.get(epoch), Integer.MAX_VALUE, pending.selectionFor(epoch != 2));
      meetAll(pending);
      report(log, 0, producer);
    }
    pending.resume(epochs.getFirst(), 0, 10);
    report(log, 0, producer);
    assertThat(pending.postponed().restFrom()).isPositive();
    int inSnapshot = split(commands.toByteArray()).size();
    while (pending.mayResume()) {
      long epoch = pending.postponed().first();
      pending.resume(epochs.get((int) epoch), epoch, 10);
      meetAll(pending);
      report(log, 0, producer);
    }
    GOLDEN.pin("postponed-commands", commands.toByteArray());

    List<byte[]> all = split(commands.toByteArray());
    var stateMachine = new VerdictStateMachine(Samples.LAYOUT, 0, rulebook);
    String before = replay(stateMachine, all.subList(0, inSnapshot), 1);
    var snapshot = new ByteArrayOutputStream();
    stateMachine.save(snapshot);
    GOLDEN.pin("postponed-snapshot", snapshot.toByteArray());
    var restored = new VerdictStateMachine(Samples.LAYOUT, 0, rulebook);
    restored.load(new ByteArrayInputStream(snapshot.toByteArray()));
    GOLDEN.pin("postponed.txt", before + replay(restored, all.subList(inSnapshot, all.size()), 1));
  }

  @Test
  void verdictsOfFormerRulesAreWrittenAndReadAsTheyWere() {
    var log = new Log(rulebook);
    var commands = new ByteWriter();
    log.onCommand = commands::writeBytes;
    log.begin();
    VerdictProducer producer = log.leaseAsInTheSamples();
    var evidence = new Evidence(Samples.hold(new Random(5)), "it came late");
    producer.pending().declare(7, List.of());
    producer
        .pending()
        .decideFormerRules(
            List.of(
                new FormerRuleVerdict(7, 0, 2, Verdict.MET, null),
                new FormerRuleVerdict(7, 0, 3, Verdict.BROKEN, evidence),
                new FormerRuleVerdict(7, 9, 1, Verdict.UNDECIDED, evidence)));
    report(log, 0, producer);
    GOLDEN.pin("former-commands", commands.toByteArray());

    var stateMachine = new VerdictStateMachine(Samples.LAYOUT, 0, rulebook);
    GOLDEN.pin("former.txt", replay(stateMachine, split(commands.toByteArray()), 2));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "verdict-records.10",
        "verdict-records.11",
        "verdict-records.12",
        "verdict-records.13"
      })
  void aLogAndASnapshotOfALaterLevelGiveTheSameVerdictsUnderTheSameNumbers(String id)
      throws IOException {
    Golden old = Golden.of(id);
    List<byte[]> commands = split(old.sample("commands", Assertions::fail));
    List<byte[]> later = commands.subList(COMMANDS_IN_SNAPSHOT, commands.size());
    var rules = Rulebook.of(Samples.compile(old.text("rules.obl", Assertions::fail)));
    var stateMachine = new VerdictStateMachine(Samples.LAYOUT, 0, rules);

    old.pin("before-snapshot.txt", replay(stateMachine, commands.subList(0, COMMANDS_IN_SNAPSHOT)));
    stateMachine.load(new ByteArrayInputStream(old.sample("snapshot", Assertions::fail)));
    old.pin("after-snapshot.txt", replay(stateMachine, later));
  }

  @Test
  void theVersionsOfTheRulesAreFoundWithoutAReplay() throws IOException {
    var stateMachine = new VerdictStateMachine(Samples.LAYOUT, 0, rulebook);
    var _ = replay(stateMachine, storedCommands());
    Rulebook replayed = stateMachine.rulebook();

    List<RuleVersion> inSnapshot =
        VerdictStateMachine.versionsIn(stateMachine.snapshot().stream(), rulebook);
    List<RuleVersion> inCommands =
        storedCommands().stream()
            .flatMap(it -> VerdictStateMachine.versionsIn(it).stream())
            .toList();

    assertThat(replayed.version()).isEqualTo(2);
    assertThat(List.of(inSnapshot.getLast(), inCommands.getLast()))
        .extracting(it -> it.addTo(rulebook).id())
        .containsOnly(replayed.id());
  }

  @Test
  void everyKindOfMessageIsWrittenAndReadAsItWas() {
    var version = new RuleVersion(2, 300, 400, new byte[] {5});
    var known = new Message.Known(6, 7);
    var mark = new ChainMark(8, 9);
    List<Message> messages =
        List.of(
            new Message.Request(1, 2, 3, known, 4),
            new Message.Segment(1, 2, false, 4, new byte[] {3}),
            new Message.Segment(1, 2, true, 4, new byte[] {3}),
            new Message.Grant(1, 2, 3, 4, 5, new byte[] {6}),
            new Message.AckRequest(),
            new Message.Ack(1, 2, 3, false),
            new Message.Ack(1, 2, 3, true),
            new Message.Fenced(1, "why"),
            new Message.Denied(1, 2),
            new Message.Refused(1, "why"),
            new Message.Begin(),
            new Message.Holder(1),
            new Message.VersionQuery(),
            new Message.VersionAck(1, 2),
            Message.Version.of(version),
            new Message.LeaseQuery(),
            new Message.LeaseCheck(1, 2, known),
            new Message.LeaseStands(),
            new Message.Superseded(1, 1L << 40),
            new Message.Reach(1),
            new Message.ExpectChange(mark, 1, 2),
            new Message.FromControl(Log.granting(2, 3, version)),
            new Message.Standing(new PartitionStanding(1, 2, mark, 3, true, 4, true, 5), "why"));
    var out = new ByteWriter();
    messages.forEach(message -> out.writeBytes(Message.parse(message.toBytes()).toBytes()));

    GOLDEN.pin("messages", out.toByteArray());
  }

  private static Rulebook rulesOfLevelOne() {
    return Rulebook.of(Samples.compile(LEVEL_ONE.text("rules.obl", Assertions::fail)));
  }

  private static String rules(String name, int seed) {
    return GOLDEN.text(name, () -> Samples.rulesText(new Random(seed), 40) + OTHER_SHAPES);
  }

  private List<byte[]> storedCommands() {
    return split(GOLDEN.sample("commands", this::record));
  }

  private static List<byte[]> split(byte[] bytes) {
    List<byte[]> commands = new ArrayList<>();
    for (var in = new ByteReader(bytes); in.hasMore(); ) {
      commands.add(in.readBytes());
    }
    return commands;
  }

  private static String replay(VerdictStateMachine stateMachine, List<byte[]> commands) {
    return replay(stateMachine, commands, 500);
  }

  /** A line for every 50 commands: how many verdicts so far, and a hash of them and the replies. */
  private static String replay(
      VerdictStateMachine stateMachine, List<byte[]> commands, int moreVerdictsThan) {
    var lines = new StringBuilder();
    var said = new StringBuilder();
    int[] count = {0};
    VerdictSink sink =
        (rule, node, epoch, index, verdict, evidence) -> {
          count[0]++;
          said.append(List.of(rule, node, epoch, index, verdict, describe(evidence)));
        };
    for (int done = 1; done <= commands.size(); done++) {
      byte[] reply = stateMachine.apply(commands.get(done - 1), sink, Assertions::fail);
      said.append(Arrays.toString(reply));
      if (done % 50 == 0 || done == commands.size()) {
        String hash = HexFormat.of().formatHex(Sha256.of(said.toString()), 0, 8);
        lines.append("%d commands, %d verdicts: %s\n".formatted(done, count[0], hash));
      }
    }
    assertThat(count[0]).isGreaterThan(moreVerdictsThan);
    return lines.toString();
  }

  private static String describe(@Nullable Evidence evidence) {
    if (evidence == null) {
      return "";
    }
    Event event = evidence.trigger();
    return event == null
        ? evidence.reason()
        : evidence.reason()
            + event.type()
            + Arrays.toString(event.words())
            + Arrays.toString(event.texts());
  }

  /** Three nodes and a hub report through a change of rules, new leases and checkpoints. */
  private byte[] record() {
    var random = new Random(3);
    var log = new Log(rulebook);
    var commands = new ByteWriter();
    log.onCommand = commands::writeBytes;
    log.begin();
    var producers = new VerdictProducer[Samples.LAYOUT.participants()];
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      if (epoch == AMENDED_AT) {
        RuleSet next = Samples.compile(rules("amended.obl", 2));
        log.amend(AMENDED_AT + 2, GOLDEN.sample("amendment", () -> Samples.change(rulebook, next)));
      }
      for (int owner = 0; owner < producers.length; owner++) {
        if (epoch % AMENDED_AT == 0) {
          producers[owner] =
              new VerdictProducer(Samples.LAYOUT, owner, epoch, epoch, log.rulebook());
          report(log, owner, producers[owner]);
        }
        work(random, producers[owner].pending(), epoch);
        if (epoch % 50 == 10) {
          producers[owner].saveCheckpoint(new byte[] {1, 2, (byte) epoch});
        }
        report(log, owner, producers[owner]);
      }
    }
    return commands.toByteArray();
  }

  private static void report(Log log, int owner, VerdictProducer producer) {
    var command = new ByteWriter();
    List<Message> sent = new ArrayList<>();
    producer.drain(0, message -> sent.add(Message.parse(message)));
    sent.removeIf(Message.Reach.class::isInstance);
    sent.forEach(message -> new Message.Envelope(owner, 0, message).write(command));
    for (var replies = new ByteReader(log.apply(command.toByteArray())); replies.hasMore(); ) {
      Message reply = Message.Envelope.read(replies).message();
      if (!(reply instanceof Message.Standing)) {
        producer.receive(reply.toBytes(), 0);
      }
    }
    assertThat(producer.deposedBecause()).isEmpty();
  }

  private static void meetAll(PendingInstances pending) {
    for (EpochInstances epochInstances : pending.pendingEpochs()) {
      for (int entry = 0; entry < epochInstances.size(); entry++) {
        for (int slot = 0; slot < epochInstances.slots(entry); slot++) {
          pending.decide(epochInstances, entry, slot, Verdict.MET, null);
        }
      }
    }
  }

  /**
   * Most instances end at an age that is usual for their rule, and some by chance. Those of the
   * first pending epochs linger, and end one entry at a time.
   */
  private static void work(Random random, PendingInstances pending, long epoch) {
    if (pending.isHub()) {
      pending.declareStart();
      pending.declareGlobal(epoch);
      LongStream.range(0, epoch).forEach(pending::epochInstances); // Takes them out of their runs.
    } else {
      pending.declare(
          epoch,
          Samples.events(random, epoch == 5 ? 1500 : epoch % 60 == 5 ? 150 : random.nextInt(4)));
    }
    for (EpochInstances epochInstances : pending.pendingEpochs()) {
      long age = epoch - epochInstances.epoch();
      boolean lingers = epochInstances.epoch() < 8 && age < 160;
      for (int entry = 0; entry < epochInstances.size(); entry++) {
        int[] rules = epochInstances.rules(entry);
        for (int slot = 0; slot < rules.length; slot++) {
          boolean due =
              lingers
                  ? (age < 3 || entry == age) && random.nextInt(4) == 0
                  : age >= rules[slot] % 12 || random.nextInt(30) == 0;
          if (due && epochInstances.isOpen(entry, slot)) {
            Verdict verdict =
                random.nextInt(30) > 0
                    ? Verdict.MET
                    : random.nextBoolean() ? Verdict.BROKEN : Verdict.UNDECIDED;
            pending.decide(epochInstances, entry, slot, verdict, Samples.evidence(random));
          }
        }
      }
    }
  }
}
