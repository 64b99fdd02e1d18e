package obligo.monitor.settler;

import static obligo.monitor.plan.SamplePlans.CAPTURES;
import static obligo.monitor.plan.SamplePlans.PLANS;
import static obligo.monitor.plan.SamplePlans.capture;
import static obligo.monitor.plan.SamplePlans.captures;
import static obligo.monitor.plan.SamplePlans.keyHigh;
import static obligo.monitor.plan.SamplePlans.keyLow;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.plan.NodeSet;
import org.junit.jupiter.api.Test;

/** A history that grows, wraps round and shrinks, against a plain list of the same events. */
class HistoryTest {
  private static final int KEYS = 60;

  /** The amount is different for each. */
  private record Saved(long key, long epoch, long amount) {}

  /** One lookup, at one moment in the life of a history. */
  private record Lookup(
      String name, History history, List<Saved> held, long key, long from, long to, int most) {
    List<Long> found(IncomingObligation asked) {
      var entries = new IntArrayList();
      history.find(asked, from, to, most, entries);
      return entries.intStream().mapToObj(entry -> history.rows()[history.rowAt(entry)]).toList();
    }

    List<Long> expected(long of) {
      return held.reversed().stream()
          .filter(each -> each.key == of && each.epoch >= from && each.epoch <= to)
          .limit(most)
          .map(Saved::amount)
          .toList();
    }
  }

  @Test
  void aWholeKeyFindsItsNewestEventsAmongThoseThatAreStillHeld() {
    forEachLookup(
        lookup -> {
          IncomingObligation asked = obligation();
          asked.setKey(keyHigh(lookup.key), keyLow(lookup.key));

          assertThat(lookup.found(asked)).as(lookup.name).isEqualTo(lookup.expected(lookup.key));
        });
  }

  @Test
  void aFingerprintFindsAllOfOneKeyThatItFitsAndNothingOnlyIfNoneDoes() {
    forEachLookup(
        lookup -> {
          int bits = 1 + (int) ((lookup.key + lookup.to) % 12);
          long mask = -1L << (Long.SIZE - bits);
          IncomingObligation asked = obligation();
          asked.setFingerprint(keyHigh(lookup.key) & mask, bits);
          List<Long> fitting =
              LongStream.range(0, KEYS)
                  .filter(
                      key ->
                          ((keyHigh(key) ^ keyHigh(lookup.key)) & mask) == 0
                              && !lookup.expected(key).isEmpty())
                  .boxed()
                  .toList();

          List<Long> found = lookup.found(asked);

          if (fitting.isEmpty()) {
            assertThat(found).as(lookup.name).isEmpty();
            assertThat(asked.keyBits()).as(lookup.name).isEqualTo(bits);
          } else {
            List<Long> bound =
                fitting.stream()
                    .filter(key -> keyHigh(key) == asked.keyHigh() && keyLow(key) == asked.keyLow())
                    .toList();
            assertThat(bound).as(lookup.name).hasSize(1);
            assertThat(found).as(lookup.name).isEqualTo(lookup.expected(bound.getFirst()));
          }
        });
  }

  @Test
  void aKeyThatDiffersOnlyInTheLastBitsOfItsDigestIsNotFound() {
    var history = new History(CAPTURES, PLANS.digests(), 0);
    append(history, 0, List.of(capture(1, 1)));
    IncomingObligation asked = obligation();
    asked.setKey(keyHigh(1), keyLow(1) + 1);
    var found = new IntArrayList();

    history.find(asked, 0, 0, 1, found);

    assertThat(found.toIntArray()).isEmpty();
  }

  @Test
  void itMakesRoomByForgettingWholeEpochsAndNoMoreThanItMust() {
    var history = new History(CAPTURES, PLANS.digests(), 0);
    for (int epoch = 0; epoch < 5; epoch++) {
      append(history, epoch, List.of(capture(1, 1), capture(2, 1), capture(3, 1)));
    }
    assertThat(history.firstWithin(15)).isZero();
    assertThat(history.firstWithin(6)).isEqualTo(3);
    assertThat(history.firstWithin(2)).isEqualTo(5);

    history.forgetBefore(history.firstWithin(8));

    assertThat(history.first()).isEqualTo(3);
    assertThat(history.size()).isEqualTo(6);
  }

  private static void forEachLookup(Consumer<Lookup> check) {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      var history = new History(CAPTURES, PLANS.digests(), 0);
      List<Saved> held = new ArrayList<>();
      for (long epoch = 0; epoch < 100; epoch++) {
        // Bursts make it grow, and the lulls between them let it shrink.
        List<Event> events = new ArrayList<>(List.of(Event.UNDECLARED));
        for (int left = random.nextInt(epoch % 40 < 5 ? 60 : 4); left > 0; left--) {
          held.add(new Saved(random.nextInt(KEYS), epoch, 100 * epoch + left));
          events.add(capture(held.getLast().key, held.getLast().amount));
        }
        append(history, epoch, events);
        long first = epoch - 4 - random.nextInt(20);
        history.forgetBefore(first);
        held.removeIf(each -> each.epoch < first);
        assertThat(history.size()).as("seed %d", seed).isEqualTo(held.size());

        for (int i = 0; i < 4; i++) {
          long to = Math.max(0, epoch - random.nextInt(4));
          int most = random.nextBoolean() ? 1 : Integer.MAX_VALUE;
          String name = "seed " + seed + ", epoch " + epoch;
          check.accept(
              new Lookup(
                  name, history, held, random.nextInt(KEYS), to - random.nextInt(30), to, most));
        }
      }
    }
  }

  private static void append(History history, long epoch, List<Event> events) {
    history.append(new EventsByType(Batch.sealed(epoch, events), PLANS.digests()));
  }

  private static IncomingObligation obligation() {
    return new IncomingObligation(_ -> {}, 0, 1, captures(0, 30, 0, false), 0, 0, 0, NodeSet.of(0));
  }
}
