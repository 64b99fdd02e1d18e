package obligo.monitor.survey;

import static obligo.model.Epochs.plus;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.RulePlan;

/** An owner's part: orders every partition's diaries, under each version that it needs. */
public final class Survey {
  private final Layout layout;
  private final int[][] nodesByPartition;
  private final IntFunction<SurveyChannel> channelTo;
  private final Runnable whenHeard;
  private final Map<Integer, Canvass> byVersion = new TreeMap<>();
  private long ended = -1;
  private boolean anyClosed;

  public Survey(Layout layout, IntFunction<SurveyChannel> channelTo, Runnable whenHeard) {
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
    final Runnable[] cancellers = new Runnable[layout.partitions()];
    final long[] lowestMarks = new long[layout.partitions()];

    Canvass(int version, Statements statements) {
      this.version = version;
      this.statements = statements;
      Arrays.fill(cancellers, (Runnable) () -> {});
      Arrays.setAll(lowestMarks, each -> nodesByPartition[each].length == 0 ? Long.MAX_VALUE : -1);
    }

    void ask(int partition) {
      int[] nodes = nodesByPartition[partition];
      if (nodes.length > 0) {
        long[] from =
            Arrays.stream(nodes).mapToLong(node -> plus(statements.mark(node), 1)).toArray();
        cancellers[partition] =
            channelTo
                .apply(layout.hub(partition))
                .order(
                    new OrderForm(version, from, statements.probes()),
                    told -> add(partition, told));
      }
    }

    private void add(int partition, List<Instalment> bulletin) {
      statements.add(nodesByPartition[partition], bulletin);
      lowestMarks[partition] = Long.MAX_VALUE;
      for (Instalment instalment : bulletin) {
        lowestMarks[partition] = Math.min(lowestMarks[partition], instalment.mark());
        ended = Math.max(ended, instalment.ended());
        anyClosed |= instalment.closed();
      }
      whenHeard.run();
    }
  }
}
