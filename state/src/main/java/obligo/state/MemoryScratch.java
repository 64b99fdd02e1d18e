package obligo.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A scratch in the heap, for the simulator and for {@code backtest}. */
public final class MemoryScratch implements Scratch {
  private final long mostBytes;
  private long bytes;

  public MemoryScratch(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** What is saved and not released. */
  public long bytes() {
    return bytes;
  }

  @Override
  public @Nullable Words save(Consumer<LongConsumer> content) {
    if (bytes >= mostBytes) {
      return null;
    }
    var words = new LongArrayList();
    content.accept(words::add);
    return new Saved(words.toLongArray());
  }

  /** It stands for a file, so it does not count towards a monitor's heap. */
  public final class Saved implements Words {
    private long[] words;

    private Saved(long[] words) {
      this.words = words;
      bytes += (long) Long.BYTES * words.length;
    }

    @Override
    public long get(long index) {
      return words[Math.toIntExact(index)];
    }

    @Override
    public void set(long index, long word) {
      words[Math.toIntExact(index)] = word;
    }

    @Override
    public void release() {
      bytes -= (long) Long.BYTES * words.length;
      words = new long[0];
    }
  }
}
