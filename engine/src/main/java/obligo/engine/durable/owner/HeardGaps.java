package obligo.engine.durable.owner;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.engine.durable.rows.GapRanges;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.engine.durable.rows.Progress;
import obligo.engine.durable.rows.StoredGaps;
import obligo.formats.ByteWriter;
import obligo.logic.NodeGaps;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.Gap;
import obligo.protocol.InstanceId;
import obligo.state.Keys;
import obligo.state.Tables;

/**
 * The gaps that one source has told, in <b>layers</b> by the first row that they hold for. Most
 * hold for all. A search of the past may find more, since a journal may have dropped epochs only
 * after it had answered the earlier rows for them.
 *
 * <pre>
 * prefix of the {@link StoredGaps} = letter source first-row node
 * </pre>
 */
final class HeardGaps {
  static final InstanceId ALL_ROWS = InstanceId.firstOf(0);

  private static final class Layer {
    final Map<Integer, StoredGaps> byNode = new TreeMap<>();

    /** The same gaps, as judgements share them. */
    final NodeGaps shared = new NodeGaps();

    /** All of them, or a copy of the part that a frontier covers. */
    NodeGaps coveredBy(Frontier through) {
      if (byNode.entrySet().stream()
          .allMatch(it -> areCovered(it.getValue(), through.at(it.getKey())))) {
        return shared;
      }
      var part = new NodeGaps();
      byNode.forEach((node, gaps) -> copy(node, gaps, through.at(node), part));
      return part;
    }

    private static boolean areCovered(StoredGaps gaps, long through) {
      return through >= Epochs.FOREVER || gaps.in(through + 1, Epochs.FOREVER).isEmpty();
    }

    static void copy(int node, StoredGaps gaps, long through, NodeGaps to) {
      if (through >= 0) {
        gaps.in(0, through).forEach((first, last) -> to.add(node, first, Math.min(last, through)));
      }
    }
  }

  private final Tables tables;
  private final int source;
  private final NavigableMap<InstanceId, Layer> layers = new TreeMap<>();

  /** It begins with those that the store has. */
  HeardGaps(Tables tables, int source) {
    this.tables = tables;
    this.source = source;
    Progress.HEARD_GAP.forEachUnder(
        tables,
        source,
        (key, value) ->
            stored(InstanceKeys.read(key), (int) Keys.readNumber(key)).load(key, value));
    for (Layer layer : layers.values()) {
      layer.byNode.forEach((node, gaps) -> Layer.copy(node, gaps, Epochs.FOREVER, layer.shared));
    }
  }

  private Layer layerFrom(InstanceId firstRow) {
    return layers.computeIfAbsent(firstRow, _ -> new Layer());
  }

  private StoredGaps stored(InstanceId firstRow, int node) {
    return layerFrom(firstRow)
        .byNode
        .computeIfAbsent(
            node,
            _ -> {
              ByteWriter prefix = Progress.HEARD_GAP.beginKey(source);
              InstanceKeys.write(prefix, firstRow);
              Keys.writeNumber(prefix, node);
              return new StoredGaps(tables, prefix.toByteArray());
            });
  }

  /** Returns whether any of it is new in its layer. */
  boolean add(Gap gap, InstanceId firstRow) {
    layerFrom(firstRow).shared.add(gap.node(), gap.from(), gap.to());
    return stored(firstRow, gap.node()).add(gap.from(), gap.to());
  }

  boolean isEmpty() {
    return layers.isEmpty();
  }

  /** All rows from that one up to this have the same gaps. */
  InstanceId firstWithTheSameAs(InstanceId row) {
    InstanceId first = layers.floorKey(row);
    return first == null ? ALL_ROWS : first;
  }

  private Collection<Layer> layersOf(InstanceId row) {
    return layers.isEmpty() ? List.of() : layers.headMap(row, true).values();
  }

  /** All that hold for a row. They go on changing with later news. */
  List<NodeGaps> sharedBy(InstanceId row) {
    return layers.isEmpty() ? List.of() : layersOf(row).stream().map(it -> it.shared).toList();
  }

  /** The same, as far as a frontier covers them. It is an error to use them after further news. */
  List<NodeGaps> sharedBy(InstanceId row, Frontier through) {
    return layersOf(row).stream().map(layer -> layer.coveredBy(through)).toList();
  }

  /** What lies of a row's gaps at one node in a range of epochs. No two touch. */
  List<Gap> of(int node, InstanceId row, long from, long to) {
    if (to < from) {
      return List.of();
    }
    var joined = new GapRanges();
    for (Layer layer : layersOf(row)) {
      StoredGaps gaps = layer.byNode.get(node);
      if (gaps != null) {
        gaps.in(from, to).forEach(joined::add);
      }
    }
    List<Gap> within = new ArrayList<>();
    joined
        .in(from, to)
        .forEach(
            (first, last) -> within.add(new Gap(node, Math.max(first, from), Math.min(last, to))));
    return within;
  }

  /** Forgets those that end before an epoch, up to a limit. Returns how many. */
  int forgetBefore(long epoch, int limit) {
    int forgotten = 0;
    for (Layer layer : layers.values()) {
      for (StoredGaps gaps : layer.byNode.values()) {
        forgotten += gaps.forgetBefore(epoch, limit - forgotten);
      }
      layer.byNode.values().removeIf(StoredGaps::isEmpty);
      // A gap that is still stored counts as known, so judgements must keep all of it.
      layer.shared.dropBefore(
          layer.byNode.values().stream()
              .mapToLong(StoredGaps::firstEpoch)
              .reduce(epoch, Math::min));
    }
    layers.values().removeIf(layer -> layer.byNode.isEmpty());
    return forgotten;
  }
}
