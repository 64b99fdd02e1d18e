package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;

/** An owner's part: orders every partition's diaries, under each version that it needs. */
public final class Survey {
  /** With the slack of an array that doubles. */
  private static final int BYTES_A_SIGHTING = 32;

  /**
   * A node that is no further than this ahead of the slowest is heard, however little room is left.
   */
  private static final int NEAR_EPOCHS = 64;

  private final Layout layout;
  private final long mostSightings;
  private final int[][] nodesByPartition;
  private final IntFunction<SurveyChannel> channelTo;
  private final Runnable whenHeard;
  private final Map<Integer, Canvass> byVersion = new TreeMap<>();
  private long ended = -1;
  private boolean anyClosed;

  /** Keeps about {@code heapBytes} of sightings for a version, beyond what its windows need. */
  public Survey(
      Layout layout, IntFunction<SurveyChannel> channelTo, Runnable whenHeard, long heapBytes) {
    this.mostSightings = heapBytes / BYTES_A_SIGHTING;
    this.layout = layout;
    this.nodesByPartition =
        IntStream.range(0, layout.partitions())
            .mapToObj(partition -> layout.nodesOf(layout.hub(partition)))
            .toArray(int[][]::new);
    this.channelTo = channelTo;
    this.whenHeard = whenHeard;
  }

  /** Begins to hear all that these rules of a plan read, from this epoch on. */
  public void begin(Plan plan, List<RulePlan> rules, long first) {
    int version = plan.version().number();
    Canvass canvass = new Canvass(version, new Statements(plan, rules, layout.nodes(), first));
    byVersion.put(version, canvass);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      canvass.ask(partition);
    }
  }

  /**
   * While one node is away, instances stay open and need all that the others sight. When that fills
   * the room, the nodes that are ahead are paused: the rest stays in their journals, and they count
   * as silent until the slowest has caught up with them.
   *
   * @param firstRead the first epoch that an instance of a version can still read
   */
  public void makeRoom(IntToLongFunction firstRead) {
    for (Canvass canvass : byVersion.values()) {
      if (canvass.statements.size() > mostSightings || !canvass.paused.isEmpty()) {
        canvass.makeRoom(firstRead.applyAsLong(canvass.version));
      }
    }
  }

  /** The versions that have been begun and not ended. */
  public List<Integer> versions() {
    return List.copyOf(byVersion.keySet());
  }

  public Statements statements(int version) {
    return Objects.requireNonNull(byVersion.get(version)).statements;
  }

  public void end(int version) {
    for (Runnable canceller : Objects.requireNonNull(byVersion.remove(version)).cancellers) {
      canceller.run();
    }
  }

  public void restarted(int peer) {
    if (layout.isHub(peer)) {
      byVersion.values().forEach(canvass -> canvass.ask(layout.partitionOf(peer)));
    }
  }

  /** The last epoch that any node is known to have ended. */
  public long lastEnded() {
    return ended;
  }

  public boolean anyClosed() {
    return anyClosed;
  }

  /** How far the slowest node has come, under the version that is furthest on. */
  public long lowestMark() {
    return byVersion.values().stream()
        .mapToLong(canvass -> Arrays.stream(canvass.lowestMarks).min().orElseThrow())
        .max()
        .orElse(-1);
  }

  /** The orders of one version, by partition. */
  private final class Canvass {
    final int version;
    final Statements statements;
    final BitSet paused = new BitSet();
    final Runnable[] cancellers = new Runnable[layout.partitions()];
    final long[] lowestMarks = new long[layout.partitions()];

    Canvass(int version, Statements statements) {
      this.version = version;
      this.statements = statements;
      Arrays.fill(cancellers, (Runnable) () -> {});
      Arrays.setAll(lowestMarks, each -> nodesByPartition[each].length == 0 ? Long.MAX_VALUE : -1);
    }

    void makeRoom(long firstRead) {
      if (firstRead > statements.firstKept()) {
        statements.forgetBefore(firstRead);
      }
      long slowest =
          IntStream.range(0, layout.nodes()).mapToLong(statements::mark).min().orElseThrow();
      for (int partition = 0; partition < layout.partitions(); partition++) {
        boolean changed = false;
        for (int node : nodesByPartition[partition]) {
          long mark = statements.mark(node);
          // The margins keep it from ordering anew at every call.
          boolean pause =
              paused.get(node)
                  ? statements.size() > mostSightings / 2 && mark > slowest + NEAR_EPOCHS / 2
                  : statements.size() > mostSightings
                      && mark > slowest + NEAR_EPOCHS
                      && mark < FOREVER;
          changed |= pause != paused.get(node);
          paused.set(node, pause);
        }
        if (changed) {
          cancellers[partition].run();
          ask(partition);
        }
      }
    }

    void ask(int partition) {
      int[] nodes = nodesByPartition[partition];
      if (nodes.length > 0) {
        long[] from =
            Arrays.stream(nodes)
                .mapToLong(node -> paused.get(node) ? FOREVER : plus(statements.mark(node), 1))
                .toArray();
        cancellers[partition] =
            channelTo
                .apply(layout.hub(partition))
                .order(
                    new OrderForm(version, from, statements.probes()),
                    told -> add(partition, told));
      }
    }

    private void add(int partition, List<Instalment> bulletin) {
      lowestMarks[partition] = Long.MAX_VALUE;
      for (int i = 0; i < bulletin.size(); i++) {
        int node = nodesByPartition[partition][i];
        Instalment instalment = bulletin.get(i);
        if (!paused.get(node)) {
          statements.add(node, instalment);
        }
        long mark = paused.get(node) ? statements.mark(node) : instalment.mark();
        lowestMarks[partition] = Math.min(lowestMarks[partition], mark);
        ended = Math.max(ended, instalment.ended());
        anyClosed |= instalment.closed();
      }
      whenHeard.run();
    }
  }
}
