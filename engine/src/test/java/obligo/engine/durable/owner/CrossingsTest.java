package obligo.engine.durable.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.InstanceId;
import obligo.state.MemoryStateStore;
import obligo.state.Tables;
import org.junit.jupiter.api.Test;

class CrossingsTest {
  private static final int[] MEMBERS = {0, 3, 4, 9};
  private static final long LANE = 7;

  @Test
  void aRowIsFoundEachTimeThatAMemberPassesItsDeadlineAndAtNoOtherTime() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed * 0x9E3779B97F4A7C15L);
      var table = new DeadlineTable(new Tables(new MemoryStateStore().open(Runnable::run)));
      var crossings = new Crossings(MEMBERS);
      Map<InstanceId, Long> deadlines = new HashMap<>();
      long[] epochs = {-1, -1, -1, -1};
      for (int round = 0; round < 30; round++) {
        for (int entry = random.nextInt(5); entry > 0; entry--) {
          var row = new InstanceId(round, 40 * entry, 0);
          deadlines.put(row, random.nextLong(40));
          table.add(LANE, deadlines.get(row), row);
        }
        long[] before = epochs.clone();
        Arrays.setAll(
            epochs,
            at ->
                random.nextInt(50) == 0
                    ? Epochs.FOREVER
                    : Epochs.plus(before[at], random.nextInt(at + 1)));

        assertThat(readAll(crossings, table, epochs, 1 + random.nextInt(4)))
            .as("seed %d, round %d", seed, round)
            .containsExactlyInAnyOrderElementsOf(passed(deadlines, before, epochs));
      }
      assertThat(readAll(new Crossings(MEMBERS), table, epochs, 3))
          .as("a successor, with seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(
              passed(deadlines, new long[] {-1, -1, -1, -1}, epochs));
    }
  }

  private static List<InstanceId> passed(
      Map<InstanceId, Long> deadlines, long[] before, long[] after) {
    return deadlines.entrySet().stream()
        .filter(
            row ->
                IntStream.range(0, MEMBERS.length)
                    .anyMatch(at -> before[at] < row.getValue() && row.getValue() <= after[at]))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<InstanceId> readAll(
      Crossings crossings, DeadlineTable table, long[] epochs, int limit) {
    List<InstanceId> all = new ArrayList<>();
    for (boolean isLeft = true; isLeft; ) {
      List<InstanceId> due = new ArrayList<>();
      crossings.read(table, LANE, Frontier.of(MEMBERS, epochs), limit, due);
      all.addAll(due);
      isLeft = due.size() >= limit;
    }
    return all;
  }
}
