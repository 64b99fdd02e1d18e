package obligo.logic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import obligo.logic.Formula.Constant;
import obligo.model.Epochs;

/**
 * A small random history of three nodes, as far as each has answered. Slots 0 to 2 are an event at
 * the node of that number, slot 3 is an event at all three, and slot 4 is a state at all three.
 * Every node closes after {@link #EPOCHS} epochs.
 *
 * @param amounts by slot, node and epoch: the matches, or 1 where the state is on
 * @param gaps by node and epoch
 */
record World(int unseenPast, int[][][] amounts, boolean[][] gaps, long[] heard) {
  static final int NODES = 3;
  static final int SLOTS = 5;
  static final int GROUP_SLOT = 3;
  static final int STATE_SLOT = 4;
  static final int EPOCHS = 16;

  /** No node has answered yet. */
  static World random(Random random) {
    int unseenPast = random.nextInt(4) == 0 ? random.nextInt(5) : 0;
    long[] heard = {-1, -1, -1};
    return new World(unseenPast, new int[SLOTS][NODES][EPOCHS], new boolean[NODES][EPOCHS], heard)
        .withAnotherFuture(random);
  }

  World withAnotherFuture(Random random) {
    var other =
        new World(unseenPast, new int[SLOTS][NODES][EPOCHS], new boolean[NODES][EPOCHS], heard);
    double gapChance = random.nextBoolean() ? 0 : 0.1;
    for (int slot = 0; slot < SLOTS; slot++) {
      double chance = Math.pow(random.nextDouble(1.1), 2);
      for (int node : nodesOf(slot)) {
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
          boolean fixed = epoch <= heard[node];
          int amount =
              random.nextDouble() > chance ? 0 : slot == STATE_SLOT ? 1 : random.nextInt(1, 3);
          other.amounts[slot][node][epoch] = fixed ? amounts[slot][node][epoch] : amount;
          other.gaps[node][epoch] = fixed ? gaps[node][epoch] : random.nextDouble() < gapChance;
        }
      }
    }
    return other;
  }

  /** Moves each node's watermark on. None goes back. */
  World advanced(LongUnaryOperator step) {
    long[] later = Arrays.stream(heard).map(now -> Math.max(now, step.applyAsLong(now))).toArray();
    return new World(unseenPast, amounts, gaps, later);
  }

  /** The same so far, but with no further match, change or gap until the close. */
  World silent() {
    World silent = withAnotherFuture(new Random(0));
    for (int node = 0; node < NODES; node++) {
      for (int epoch = (int) Math.min(EPOCHS, heard[node] + 1); epoch < EPOCHS; epoch++) {
        silent.gaps[node][epoch] = false;
        for (int slot = 0; slot < SLOTS; slot++) {
          boolean lasts = slot == STATE_SLOT && epoch > 0;
          silent.amounts[slot][node][epoch] = lasts ? silent.amounts[slot][node][epoch - 1] : 0;
        }
      }
    }
    return silent;
  }

  static int[] nodesOf(int slot) {
    return slot < NODES ? new int[] {slot} : new int[] {0, 1, 2};
  }

  boolean exists(long epoch) {
    return epoch >= -unseenPast;
  }

  private boolean isSaved(int node, long epoch) {
    return epoch >= 0 && epoch < EPOCHS && epoch <= heard[node];
  }

  boolean isComplete(int node, long epoch) {
    return isSaved(node, epoch) && !gaps[node][(int) epoch];
  }

  int matches(int slot, int node, long epoch) {
    return isSaved(node, epoch) ? amounts[slot][node][(int) epoch] : 0;
  }

  Constant truth(int slot, int node, long epoch) {
    boolean holds = matches(slot, node, epoch) > 0;
    if (isComplete(node, epoch) || (holds && slot != STATE_SLOT)) {
      return holds ? Constant.TRUE : Constant.FALSE;
    }
    return Constant.UNKNOWN;
  }

  Facts facts() {
    Facts facts = new Facts(unseenPast);
    facts.reset(SLOTS);
    tell(facts, new long[] {-1, -1, -1});
    return facts;
  }

  /** The same, with the gaps of each place as its instances share them. Each is told twice. */
  Facts factsWithSharedGaps() {
    Facts facts = new Facts(unseenPast);
    facts.reset(SLOTS);
    for (int slot = 0; slot < SLOTS; slot++) {
      tellEpochs(facts, slot);
      var all = new NodeGaps();
      for (int node : nodesOf(slot)) {
        for (long epoch = 0; epoch <= Math.min(EPOCHS, heard[node]); epoch++) {
          if (slot == STATE_SLOT) {
            newsOf(facts, slot, node, epoch).run();
          } else {
            facts.match(slot, node, epoch, matches(slot, node, epoch));
          }
          for (int told = 0; told < 2 && slot != STATE_SLOT && !isComplete(node, epoch); told++) {
            all.add(node, epoch, epoch == EPOCHS ? Epochs.FOREVER : epoch);
          }
        }
      }
      facts.gaps(slot, all, 0, Epochs.FOREVER);
    }
    return facts;
  }

  private void tellEpochs(Facts facts, int slot) {
    long most = Arrays.stream(nodesOf(slot)).mapToLong(node -> heard[node]).max().orElseThrow();
    facts.heard(
        slot,
        most,
        LateNodes.of(
            Arrays.stream(nodesOf(slot)).mapToObj(node -> new LateNodes.Late(node, heard[node]))));
  }

  /** Adds, out of order, what has been answered since the nodes had these watermarks. */
  void tell(Facts facts, long[] before) {
    List<Runnable> news = new ArrayList<>();
    for (int slot = 0; slot < SLOTS; slot++) {
      tellEpochs(facts, slot);
      for (int node : nodesOf(slot)) {
        for (long epoch = before[node] + 1; epoch <= Math.min(EPOCHS, heard[node]); epoch++) {
          news.add(newsOf(facts, slot, node, epoch));
        }
      }
    }
    Collections.shuffle(news, new Random(news.size()));
    news.forEach(Runnable::run);
  }

  private Runnable newsOf(Facts facts, int slot, int node, long epoch) {
    if (slot == STATE_SLOT) {
      return () ->
          facts.state(
              slot,
              node,
              epoch,
              change(node, epoch, Constant.TRUE),
              change(node, epoch, Constant.UNKNOWN));
    }
    return () -> {
      facts.match(slot, node, epoch, matches(slot, node, epoch));
      if (!isComplete(node, epoch)) {
        facts.gap(slot, node, epoch, epoch == EPOCHS ? Epochs.FOREVER : epoch);
      }
    };
  }

  private int change(int node, long epoch, Constant value) {
    boolean was = epoch > 0 && truth(STATE_SLOT, node, epoch - 1) == value;
    return Boolean.compare(truth(STATE_SLOT, node, epoch) == value, was);
  }
}
