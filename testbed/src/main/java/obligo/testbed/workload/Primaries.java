package obligo.testbed.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Draws every promotion and demotion of a run. There are about ten a second at full size. */
final class Primaries {
  private static final int SHARDS_AT_FULL_SIZE = 300;
  private static final int MEAN_TERM_EPOCHS = 60 * Sizing.EPOCHS_PER_SECOND;
  private static final int SHORTEST_TERM_EPOCHS = 40;
  private static final int VACANT_EPOCHS = 25;

  private Primaries() {}

  static int shards(Sizing sizing) {
    return sizing.scaled(SHARDS_AT_FULL_SIZE);
  }

  /** In the order of their epochs. Each shard gets its first primary in epoch 0. */
  static List<Entry> draw(Sizing sizing, int regions) {
    List<Entry> entries = new ArrayList<>();
    for (int shard = 0; shard < shards(sizing); shard++) {
      Dice dice = new Dice(sizing.seed(), Dice.Purpose.PRIMARIES, shard, 0, 0);
      int primary = dice.below(regions);
      entries.add(entry(primary, 0, Events.PROMOTED, shard, dice));
      long handover = dice.between(10, MEAN_TERM_EPOCHS);
      while (handover < sizing.epochs()) {
        int successor = dice.other(primary, regions);
        long promoted = handover;
        long demoted = handover;
        switch (dice.below(50)) {
          case 0 -> demoted += dice.between(1, 5);
          case 1 -> promoted += VACANT_EPOCHS;
          default -> promoted += dice.between(0, 5);
        }
        entries.add(entry(primary, demoted, Events.DEMOTED, shard, dice));
        entries.add(entry(successor, promoted, Events.PROMOTED, shard, dice));
        primary = successor;
        handover += dice.between(SHORTEST_TERM_EPOCHS, 2 * MEAN_TERM_EPOCHS - SHORTEST_TERM_EPOCHS);
      }
    }
    entries.sort(Comparator.comparingLong(Entry::epoch));
    return entries;
  }

  private static Entry entry(int node, long epoch, int type, int shard, Dice dice) {
    int micros = dice.below(Sizing.EPOCH_MICROS);
    return new Entry(node, epoch, micros, Events.of(type, shard), List.of(), null);
  }
}
