package obligo.logic;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import obligo.model.Verdict;
import org.jspecify.annotations.Nullable;

/** What has been answered for one slot. */
final class SlotFacts {
  record Gap(int node, long from, long to) {}

  record Late(int node, long through) {}

  /** The node of the gap that covers the epochs before the cluster's first. */
  static final int EVERY_NODE = -2;

  private final long earliest;
  private Rows rows = new Rows();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<Late> late = new ArrayList<>();
  private boolean ofState;
  private long heard;
  private long heardFromAll;
  private @Nullable Verdict given;

  SlotFacts(long earliest) {
    this.earliest = earliest;
  }

  void clear() {
    rows.clear();
    ofState = false;
    gaps.clear();
    gap(EVERY_NODE, earliest, -1);
    heard(-1);
    given = null;
  }

  void heard(long through) {
    heard = Math.max(-1, through);
    heardFromAll = heard;
    late.clear();
  }

  /** The watermark of the nodes that are not late. */
  long heard() {
    return heard;
  }

  long heardFromAll() {
    return heardFromAll;
  }

  void late(int node, long through) {
    late.add(new Late(node, Math.max(-1, through)));
    heardFromAll = Math.clamp(through, -1, heardFromAll);
  }

  List<Late> late() {
    return late;
  }

  void gap(int node, long from, long to) {
    if (Math.max(from, earliest) <= to) {
      gaps.add(new Gap(node, Math.max(from, earliest), to));
    }
  }

  List<Gap> gaps() {
    return gaps;
  }

  boolean hasGap(long from, long to) {
    for (int i = 0; i < gaps.size(); i++) {
      if (gaps.get(i).from() <= to && gaps.get(i).to() >= from) {
        return true;
      }
    }
    return false;
  }

  Rows rows() {
    return rows;
  }

  void give(Verdict verdict) {
    given = verdict;
  }

  @Nullable Verdict given() {
    return given;
  }

  long heardFrom(int node) {
    if (node == Facts.ANY_NODE) {
      return heardFromAll;
    }
    return late.stream()
        .filter(each -> each.node() == node)
        .mapToLong(Late::through)
        .min()
        .orElse(heard);
  }

  void change(int node, long epoch, int deltaOn, int deltaUnknown) {
    ofState = true;
    rows.add(epoch, node, deltaOn, deltaUnknown);
  }

  int size() {
    return rows.size() + gaps.size();
  }

  void dropBefore(long epoch) {
    gaps.removeIf(gap -> gap.to() < epoch);
    int dropped = rows.firstFrom(epoch);
    if (dropped == 0) {
      return;
    }
    Rows kept = new Rows();
    Map<Integer, long[]> sums = new TreeMap<>();
    for (int row = 0; row < dropped && ofState; row++) {
      long[] sum = sums.computeIfAbsent(rows.node(row), _ -> new long[2]);
      sum[0] += rows.amount(row);
      sum[1] += rows.unknown(row);
    }
    sums.values().removeIf(sum -> sum[0] == 0 && sum[1] == 0);
    sums.forEach((node, sum) -> kept.add(epoch - 1, node, sum[0], sum[1]));
    for (int row = dropped; row < rows.size(); row++) {
      kept.add(rows.epoch(row), rows.node(row), rows.amount(row), rows.unknown(row));
    }
    rows = kept;
  }
}
