package obligo.logic;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;

/**
 * The stored form of one slot's matches, changes and gaps.
 *
 * <pre>
 * slot  = count gap... kind (run... | event...)
 * gap   = node from to
 * run   = times step-of-epoch node amount detail       so many rows alike, as a steady signal gives
 * event = step-of-epoch node position fields
 * </pre>
 */
public final class FactsCodec {
  private static final int MATCHES = 0;
  private static final int CHANGES = 1;
  private static final int EVENTS = 2;

  private FactsCodec() {}

  /** Writes those through an epoch. */
  public static void write(
      Facts facts, int slot, long through, Consumer<Event> fields, ByteWriter out) {
    SlotFacts known = facts.slot(slot);
    List<Stretch> gaps =
        known.gapsAround(0, through).stream()
            .filter(gap -> gap.to() >= 0 && gap.from() <= through)
            .flatMap(gap -> gap.nodes().mapToObj(node -> new Stretch(node, gap.from(), gap.to())))
            .toList();
    out.writeVarint(gaps.size());
    for (Stretch gap : gaps) {
      out.writeZigzag(gap.node());
      out.writeZigzag(gap.from());
      out.writeZigzag(Math.min(gap.to(), through));
    }
    out.writeByte(known.hasEvents() ? EVENTS : known.isOfState() ? CHANGES : MATCHES);
    if (!known.hasEvents()) {
      writeRuns(known.rows(), known.rows().firstFrom(through + 1), out);
      return;
    }
    long epoch = 0;
    for (Occurrence match : known.events(0, through)) {
      for (int left = match.times(); left > 0; left--) {
        out.writeZigzag(match.epoch() - epoch);
        out.writeZigzag(match.node());
        out.writeVarint(match.position());
        fields.accept(Objects.requireNonNull(match.event()));
        epoch = match.epoch();
      }
    }
  }

  private static void writeRuns(Rows rows, int end, ByteWriter out) {
    for (int row = 0, next; row < end; row = next) {
      for (next = row + 1; next < end && areAlike(rows, row, next); ) {
        next++;
      }
      out.writeVarint(next - row);
      out.writeZigzag(stepTo(rows, row));
      out.writeZigzag(rows.node(row));
      out.writeZigzag(rows.amount(row));
      out.writeZigzag(rows.detail(row));
    }
  }

  private static boolean areAlike(Rows rows, int one, int other) {
    return stepTo(rows, one) == stepTo(rows, other)
        && rows.node(one) == rows.node(other)
        && rows.amount(one) == rows.amount(other)
        && rows.detail(one) == rows.detail(other);
  }

  private static long stepTo(Rows rows, int row) {
    return rows.epoch(row) - (row == 0 ? 0 : rows.epoch(row - 1));
  }

  /** Adds them to a slot. Its state is off again after that epoch, as new answers take it to be. */
  public static void read(
      ByteReader in, Facts facts, int slot, long through, Supplier<Event> fields) {
    for (int left = in.readCount(); left > 0; left--) {
      facts.gap(slot, (int) in.readZigzag(), in.readZigzag(), in.readZigzag());
    }
    int kind = in.readBelow(EVENTS + 1);
    Map<Integer, int[]> sums = new TreeMap<>();
    for (long epoch = 0; in.hasMore(); ) {
      int times = kind == EVENTS ? 1 : in.readInt();
      long step = in.readZigzag();
      int node = (int) in.readZigzag();
      if (kind == EVENTS) {
        epoch += step;
        facts.event(slot, node, epoch, in.readInt(), fields.get());
        continue;
      }
      long amount = in.readZigzag();
      int detail = (int) in.readZigzag();
      for (; times > 0; times--) {
        epoch += step;
        if (kind == MATCHES) {
          facts.match(slot, node, epoch, amount);
        } else {
          facts.state(slot, node, epoch, (int) amount, detail);
          int[] sum = sums.computeIfAbsent(node, _ -> new int[2]);
          sum[0] += (int) amount;
          sum[1] += detail;
        }
      }
    }
    sums.forEach((node, sum) -> facts.state(slot, node, through + 1, -sum[0], -sum[1]));
  }
}
