package obligo.verdicts.coding;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * A move-to-front list of the values that were coded last, so that one that recurs is coded by its
 * rank.
 */
public final class RecentValues<T> {
  private static final int CAPACITY = 128;

  private final List<T> values = new ArrayList<>();

  /** Those of the values. Most searches find nothing, and would otherwise read every value. */
  private final IntArrayList hashes = new IntArrayList();

  private final BitModel ranks = new BitModel(Coder.NUMBER_CONTEXTS);

  /** Codes a value by its rank, or else through {@code inFull}. */
  public T code(Coder coder, T value, UnaryOperator<T> inFull) {
    int wanted = coder.reading() ? 0 : indexOf(value) + 1;
    int rank = (int) coder.number(ranks, 0, values.size(), wanted);
    values.addFirst(rank == 0 ? inFull.apply(value) : values.remove(rank - 1));
    hashes.add(0, rank == 0 ? values.getFirst().hashCode() : hashes.removeInt(rank - 1));
    if (values.size() > CAPACITY) {
      values.removeLast();
      hashes.popInt();
    }
    return values.getFirst();
  }

  public void save(ByteWriter out, Consumer<T> writer) {
    ranks.save(out);
    out.writeVarint(values.size());
    values.forEach(writer);
  }

  public void load(ByteReader in, Supplier<T> reader) {
    ranks.load(in);
    for (int left = in.readBelow(CAPACITY + 1); left > 0; left--) {
      values.add(reader.get());
      hashes.add(values.getLast().hashCode());
    }
  }

  private int indexOf(T value) {
    int hash = value.hashCode();
    for (int i = 0; i < hashes.size(); i++) {
      if (hashes.getInt(i) == hash && values.get(i).equals(value)) {
        return i;
      }
    }
    return -1;
  }
}
