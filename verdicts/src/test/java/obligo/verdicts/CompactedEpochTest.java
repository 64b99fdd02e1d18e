package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Verdict;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.PendingSnapshot;
import obligo.verdicts.pending.Report;
import obligo.verdicts.records.RecordCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CompactedEpochTest {
  private static final int EPOCHS = 400;

  static IntStream seeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void epochsThatWaitForLongAreDecidedAlikeOnBothSides(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    var owner = new PendingInstances(Samples.LAYOUT, 0, rulebook);
    var stateMachine = new PendingInstances(Samples.LAYOUT, 0, rulebook);
    var writer = new RecordCodec(owner);
    var reader = new RecordCodec(stateMachine);
    List<String> decided = new ArrayList<>();
    List<String> logged = new ArrayList<>();

    for (int epoch = 0; epoch <= EPOCHS; epoch++) {
      owner.declare(epoch, Samples.events(random, random.nextInt(40)));
      for (EpochInstances epochInstances : owner.pendingEpochs()) {
        if (epoch == EPOCHS || epochInstances.epoch() == epoch || random.nextInt(150) == 0) {
          decide(owner, epochInstances, epoch == EPOCHS ? 1 : 0.7, random, decided);
        }
      }
      // Records are sometimes held back for longer than it takes a pending epoch to be compacted.
      if (epoch < 150 || epoch > 300) {
        for (Report report : owner.cut()) {
          Report read = reader.decode(writer.encode(report));
          stateMachine.check(read);
          stateMachine.follow(
              read, (rule, _, at, index, _, _) -> logged.add(rule + " " + at + " " + index));
        }
        assertThat(image(stateMachine)).isEqualTo(image(owner));
      }
    }

    assertThat(logged.stream().sorted()).isEqualTo(decided.stream().sorted().toList());
    assertThat(stateMachine.openEntries()).isZero();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aHubsRunsAreAlikeOnBothSidesAndInTheirSnapshots(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    var owner = new PendingInstances(Samples.LAYOUT, Samples.HUB, rulebook);
    var stateMachine = new PendingInstances(Samples.LAYOUT, Samples.HUB, rulebook);
    var writer = new RecordCodec(owner);
    var reader = new RecordCodec(stateMachine);
    List<String> decided = new ArrayList<>();
    List<String> logged = new ArrayList<>();
    owner.declareStart();
    long declared = owner.openInstances();

    for (int round = 0; round < 100; round++) {
      for (int left = random.nextInt(200); left > 0; left--) {
        EpochInstances epochInstances = owner.declareGlobal(owner.next());
        declared += epochInstances == null ? 0 : epochInstances.instances();
      }
      long first = random.nextLong(owner.next() + 1);
      double share = random.nextBoolean() ? 1 : 0.3;
      for (long epoch = first + random.nextInt(100); epoch >= first; epoch--) {
        EpochInstances epochInstances = owner.epochInstances(epoch);
        if (epochInstances != null) {
          decide(owner, epochInstances, share, random, decided);
        }
      }
      for (Report report : owner.cut()) {
        Report read = reader.decode(writer.encode(report));
        stateMachine.check(read);
        stateMachine.follow(
            read, (rule, _, at, index, _, _) -> logged.add(rule + " " + at + " " + index));
      }
      stateMachine.epochInstances(first / 2); // As a record does that is then refused.
      assertThat(image(stateMachine)).isEqualTo(image(owner));
      if (random.nextInt(10) == 0) {
        owner = new PendingInstances(Samples.LAYOUT, Samples.HUB, rulebook);
        PendingSnapshot.read(new ByteReader(image(stateMachine)), owner);
        writer = new RecordCodec(owner);
        reader = new RecordCodec(stateMachine);
      }
      assertThat(owner.openInstances()).isEqualTo(declared - decided.size());
    }

    assertThat(logged.stream().sorted()).isEqualTo(decided.stream().sorted().distinct().toList());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void packedEpochsAreFoundDecidedAndSavedLikeAnyOthers(int seed) {
    var random = new Random(seed);
    Rulebook rulebook = Rulebook.of(Samples.rules(random, 30));
    var owner = new PendingInstances(Samples.LAYOUT, 0, rulebook);
    var stateMachine = new PendingInstances(Samples.LAYOUT, 0, rulebook);
    var writer = new RecordCodec(owner);
    var reader = new RecordCodec(stateMachine);
    NavigableSet<Long> open = new TreeSet<>(Set.of(Epochs.FOREVER));
    List<String> decided = new ArrayList<>();
    List<String> logged = new ArrayList<>();
    long declared = 0;

    for (long epoch = 0; epoch < 3 * EPOCHS || open.size() > 1; epoch++) {
      int events = epoch < 3 * EPOCHS ? random.nextInt(random.nextInt(50) == 0 ? 200 : 4) : 0;
      EpochInstances young = owner.declare(epoch, Samples.events(random, events));
      if (young != null) {
        declared += young.instances();
        open.add(epoch);
        owner.pack(young);
      }
      long from = random.nextLong(epoch + 1);
      long first = owner.firstPendingFrom(from);
      assertThat(first).isEqualTo(open.ceiling(from));
      EpochInstances old = owner.epochInstances(first);
      if (old != null) {
        decide(owner, old, events > 0 ? 0.3 : 1, random, decided);
        owner.pack(old);
      }
      for (Report report : owner.cut()) {
        Report read = reader.decode(writer.encode(report));
        stateMachine.check(read);
        stateMachine.follow(
            read, (rule, _, at, index, _, _) -> logged.add(rule + " " + at + " " + index));
      }
      if (old != null && old.isOpen()) {
        owner.pack(old);
      } else if (old != null) {
        open.remove(first);
      }
      assertThat(stateMachine.firstPendingFrom(from)).isEqualTo(open.ceiling(from));
      assertThat(stateMachine.openInstances()).isEqualTo(declared - decided.size());
      if (random.nextInt(200) == 0) {
        assertThat(image(stateMachine)).isEqualTo(image(owner));
        owner = new PendingInstances(Samples.LAYOUT, 0, rulebook);
        PendingSnapshot.read(new ByteReader(image(stateMachine)), owner);
        writer = new RecordCodec(owner);
        reader = new RecordCodec(stateMachine);
      }
    }

    assertThat(logged.stream().sorted()).isEqualTo(decided.stream().sorted().distinct().toList());
    assertThat(stateMachine.bytesAtTheLog()).isZero();
  }

  @Test
  void anOldEpochLetsGoOfItsClosedEntries() {
    var random = new Random(1);
    var pending = new PendingInstances(Samples.LAYOUT, 0, Rulebook.of(Samples.rules(random, 30)));
    pending.declare(0, Samples.events(random, 5000));
    EpochInstances epochInstances = pending.pendingEpochs().iterator().next();
    int last = epochInstances.size() - 1;
    int[] rules = epochInstances.rules(last);
    for (int entry = 0; entry < last; entry++) {
      for (int slot = 0; slot < epochInstances.rules(entry).length; slot++) {
        pending.decide(epochInstances, entry, slot, Verdict.MET, null);
      }
    }
    pending.cut();

    IntStream.range(1, 200).forEach(epoch -> pending.declare(epoch, List.of()));

    assertThat(image(pending)).hasSizeLessThan(100);
    assertThat(epochInstances.rules(0)).isEmpty();
    assertThat(epochInstances.rules(last)).isEqualTo(rules);
  }

  private static void decide(
      PendingInstances pending,
      EpochInstances epochInstances,
      double share,
      Random random,
      List<String> decided) {
    for (int entry = 0; entry < epochInstances.size(); entry++) {
      int[] rules = epochInstances.rules(entry);
      for (int slot = 0; slot < rules.length; slot++) {
        if (epochInstances.isOpen(entry, slot) && random.nextDouble() < share) {
          decided.add(
              rules[slot] + " " + epochInstances.epoch() + " " + epochInstances.index(entry));
          pending.decide(epochInstances, entry, slot, Verdict.MET, null);
        }
      }
    }
  }

  private static byte[] image(PendingInstances pending) {
    return PendingSnapshot.of(pending).toByteArray();
  }
}
