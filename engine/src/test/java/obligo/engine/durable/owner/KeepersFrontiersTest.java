package obligo.engine.durable.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.logic.Forecast;
import obligo.logic.Formulas;
import obligo.logic.LateNodes;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.protocol.Lasting.Cursor;
import obligo.state.MemoryStateStore;
import obligo.state.Tables;
import org.junit.jupiter.api.Test;

/** Compares what rows share with a naive twin, which asks each keeper about each member. */
class KeepersFrontiersTest {
  private static final int[] MEMBERS = {1, 2, 5, 64, 130};
  private static final int EPOCHS = 12;
  private static final int ROWS = 8;

  /** Tells a {@link Heard} of random news, and keeps its own plain record of the cursors. */
  private static final class Keeper {
    final InstanceId first;
    final Heard heard;
    final List<Cursor> newestFirst = new ArrayList<>();
    private final long[] epochs = new long[MEMBERS.length];
    private final Map<Integer, InstanceId> leftOut = new TreeMap<>();
    private InstanceId end;

    Keeper(Random random) {
      first = InstanceId.firstOf(random.nextInt(2));
      end = first;
      heard = new Heard(new Tables(new MemoryStateStore().open(Runnable::run)), 0, MEMBERS, first);
      Arrays.fill(epochs, -1);
    }

    void change(Random random) {
      int at = random.nextInt(MEMBERS.length);
      long from = random.nextInt(EPOCHS);
      var gap =
          new Gap(
              MEMBERS[at],
              from,
              random.nextInt(4) == 0 ? Epochs.FOREVER : from + random.nextInt(3));
      switch (random.nextInt(12)) {
        case 0, 1 -> {
          var _ = heard.add(gap);
          return;
        }
        case 2 -> {
          var _ =
              heard.add(gap, InstanceId.firstOf(random.nextInt(ROWS)), heard.cursor().through());
          return;
        }
        case 3 -> leftOut.putIfAbsent(MEMBERS[at], end);
        case 4 -> {
          end = first;
          leftOut.clear();
        }
        case 5, 6, 7 -> end = InstanceId.firstOf(end.epoch() + 1 + random.nextInt(2));
        case 8 -> epochs[at] = Epochs.FOREVER;
        default -> Arrays.setAll(epochs, each -> Epochs.plus(epochs[each], random.nextInt(3)));
      }
      newestFirst.addFirst(new Cursor(1, end, Frontier.of(MEMBERS, epochs), Map.copyOf(leftOut)));
      heard.moveTo(newestFirst.getFirst());
    }

    long through(InstanceId row, int member) {
      return newestFirst.stream()
          .filter(cursor -> !row.isBefore(first) && row.isBefore(cursor.end()))
          .findFirst()
          .filter(cursor -> row.isBefore(cursor.leftOut().getOrDefault(member, cursor.end())))
          .map(cursor -> cursor.through().at(member))
          .orElse(-1L);
    }
  }

  @Test
  void eachRowKnowsAllThatEitherKeeperHasToldItAndNoMore() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      List<Keeper> keepers = List.of(new Keeper(random), new Keeper(random));
      var shared = new KeepersFrontiers(MEMBERS, keepers.get(0).heard, keepers.get(1).heard);
      for (int step = 0; step < 200; step++) {
        if (random.nextInt(4) == 0) {
          keepers.get(random.nextInt(2)).change(random);
        }
        InstanceId row = InstanceId.firstOf(random.nextInt(ROWS));
        long from = random.nextInt(EPOCHS);
        long to = from + random.nextInt(6);
        Facts quick = oneSlot();
        shared.of(row).ofBoth().copyEpochsTo(quick, 0, to);
        shared.of(row).ofBoth().copyGapsTo(quick, 0, from, to);

        assertThat(forecasts(quick, from, to))
            .as("seed %d, step %d", seed, step)
            .isEqualTo(forecasts(naiveFacts(keepers, row, from, to), from, to));
      }
    }
  }

  private static Facts naiveFacts(List<Keeper> keepers, InstanceId row, long from, long to) {
    Facts facts = oneSlot();
    List<LateNodes.Late> all = new ArrayList<>();
    for (int member : MEMBERS) {
      long furthest = -1;
      for (Keeper keeper : keepers) {
        long through = Math.min(to, keeper.through(row, member));
        furthest = Math.max(furthest, through);
        for (Gap gap : keeper.heard.gapsOf(member, row, from, through)) {
          facts.gap(0, member, gap.from(), gap.to());
        }
      }
      all.add(new LateNodes.Late(member, furthest));
    }
    facts.heard(0, to, LateNodes.of(all.stream()));
    return facts;
  }

  /** They tell, for each epoch, how many members have answered and how many have a gap. */
  private static List<Forecast> forecasts(Facts facts, long from, long to) {
    List<Forecast> all = new ArrayList<>();
    for (long epoch = from; epoch <= to; epoch++) {
      for (int least = 1; least <= MEMBERS.length; least++) {
        all.add(
            new Evaluator()
                .forecast(Formulas.nodes(0, false, MEMBERS.length, least), epoch, facts));
      }
    }
    return all;
  }

  private static Facts oneSlot() {
    var facts = new Facts();
    facts.reset(1);
    return facts;
  }
}
