package obligo.monitor.settler;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.State;
import obligo.model.SavedEpochs;
import obligo.monitor.plan.Digests;
import org.jspecify.annotations.Nullable;

/**
 * What a settler cannot work out again from the epochs that its journal retains.
 *
 * @param next the epoch after the last one that it had taken
 * @param ended the last epoch that a batch had ended, or -1
 * @param older an earlier snapshot, if the states do not hold all their past
 */
public record SettlerCheckpoint(
    long next, long ended, States states, @Nullable SettlerCheckpoint older) {
  public static SettlerCheckpoint read(List<State> declared, ByteReader in) {
    return read(declared, in, _ -> _ -> true);
  }

  /** The same with states that ignore all keys but some: see {@link States#onlyKeys}. */
  public static SettlerCheckpoint read(
      List<State> declared, ByteReader in, Function<Digests, LongPredicate> chosen) {
    return new SettlerCheckpoint(
        in.readVarint(),
        in.readVarint() - 1,
        States.load(declared, in, chosen),
        in.readBool() ? read(declared, in, chosen) : null);
  }

  /** As much of it as this journal, which it came from, still bears out. */
  public SettlerCheckpoint fitTo(SavedEpochs journal) {
    return journal.mayCheckpointBeAhead() ? before(journal.first()) : this;
  }

  private SettlerCheckpoint before(long epoch) {
    if (next <= epoch) {
      return this;
    } else if (states.firstHeld() < epoch) {
      return new SettlerCheckpoint(epoch, epoch - 1, states.before(epoch), older);
    } else if (older != null) {
      return older.before(epoch);
    }
    // It cannot go back that far. What it has left out had been released, so it counts as purged.
    long oldest = states.firstHeld() + 1;
    States values = states.before(oldest);
    values.forgetBefore(oldest);
    return new SettlerCheckpoint(oldest, oldest - 1, values, null);
  }

  /** Where to begin, in order to learn the values in every epoch that can still be read. */
  public SettlerCheckpoint oldest() {
    return older == null ? this : older;
  }

  void write(ByteWriter out) {
    writePart(next, ended, states::save, out);
    out.writeBool(older != null);
    if (older != null) {
      older.write(out);
    }
  }

  /** Writes one whose older part is a snapshot, which would take much room as {@link States}. */
  static void write(
      long next, long ended, States states, @Nullable StateSnapshot older, ByteWriter out) {
    writePart(next, ended, states::save, out);
    out.writeBool(older != null);
    if (older != null) {
      writePart(older.next(), older.next() - 1, older::save, out);
      out.writeBool(false);
    }
  }

  private static void writePart(
      long next, long ended, Consumer<ByteWriter> states, ByteWriter out) {
    out.writeVarint(next);
    out.writeVarint(ended + 1);
    states.accept(out);
  }
}
