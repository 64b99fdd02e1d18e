package obligo.engine.shapes;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import obligo.logic.Formula;
import org.jspecify.annotations.Nullable;

/**
 * Remembers {@linkplain Outlook outlooks} by their form and their <b>path</b>, which is up to four
 * matches in one word. An outlook depends on nothing else, so threads share them with no lock, and
 * one that is forgotten is made again.
 *
 * <pre>
 * match | slot 4 | offset of its epoch 8 | value plus one 4 |
 * </pre>
 */
public final class Outlooks {
  /** The path of no matches. */
  public static final long SILENCE = 0;

  /** In place of a path, for an instance that the evaluator must judge. */
  public static final long NO_PATH = -1;

  static final int MATCH_BITS = 16;
  static final int VALUE_BITS = 4;
  static final int SLOT_SHIFT = VALUE_BITS + Byte.SIZE;

  /** One more would let four matches look like {@link #NO_PATH}. */
  private static final int MOST_VALUE = (1 << VALUE_BITS) - 3;

  /** Reads and writes each word whole. */
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private static final int KEPT_A_FORM = 256;
  private static final int MOST_KEPT = 1 << 18;

  /** Rules with the same formula share their outlooks, whatever its slots stand for. */
  record Form(Formula formula, List<Slot> slots) {}

  record Slot(long first, long last, Tabling tabling, int wanted) {}

  private record Known(int form, long path, long outlook) {}

  private final List<Form> forms;
  private final long[] ofSilence;

  /** Each may be in either of two neighbouring cells. */
  private final @Nullable Known[] known;

  Outlooks(List<Form> forms) {
    this.forms = forms;
    ofSilence = new long[forms.size()];
    known =
        new Known
            [(int)
                HashCommon.nextPowerOfTwo(Math.min(KEPT_A_FORM * (4L + forms.size()), MOST_KEPT))];
  }

  /** A path with one more match, whose epoch is counted from the instance's. */
  public static long extend(long path, int slot, long offset, long value) {
    return path >>> (Long.SIZE - MATCH_BITS) != 0
            || offset != (byte) offset
            || value < 0
            || value > MOST_VALUE
        ? NO_PATH
        : path << MATCH_BITS
            | (long) slot << SLOT_SHIFT
            | (offset & 0xFF) << VALUE_BITS
            | (value + 1);
  }

  public long ofSilence(int form) {
    long outlook = (long) WORDS.getOpaque(ofSilence, form);
    if (outlook == 0) {
      outlook = OutlookMaker.make(forms.get(form), SILENCE);
      WORDS.setOpaque(ofSilence, form, outlook);
    }
    return outlook;
  }

  public long of(int form, long path) {
    if (path == SILENCE) {
      return ofSilence(form);
    }
    int cell = (int) HashCommon.murmurHash3(HashCommon.mix(path) + form) & (known.length - 2);
    for (int at = cell; at < cell + 2; at++) {
      Known each = known[at];
      if (each != null && each.path == path && each.form == form) {
        return each.outlook;
      }
    }
    long outlook = OutlookMaker.make(forms.get(form), path);
    known[cell + 1] = known[cell];
    known[cell] = new Known(form, path, outlook);
    return outlook;
  }
}
