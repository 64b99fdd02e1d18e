package obligo.monitor.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.monitor.plan.StructuredKey;
import obligo.monitor.protocol.MessageModel.Field;
import org.jspecify.annotations.Nullable;

/**
 * Codes a key as its shape, the nearest of some recent keys of that shape, and the steps from that
 * one's numbers. Each series of serial numbers keeps one recent key, which follows it upwards.
 */
final class StructuredKeyCoder {
  private static final int SHAPES = 256;
  private static final int MOST_SERIES = 512;

  /** A key whose last number is this near that of a recent one belongs to the same series. */
  private static final long SAME_SERIES = 1 << 15;

  private static final int CHARACTER_BITS = 7;

  private final MessageModel model;
  private final DictionaryCoder<String> shapes;

  /** For each shape, in ascending order. They go when their shape leaves the dictionary. */
  private final Map<DictionaryCoder.Entry<String>, List<long[]>> series = new HashMap<>();

  StructuredKeyCoder(MessageModel model) {
    this.model = model;
    this.shapes = new DictionaryCoder<>(model, Field.SHAPE, SHAPES, series::remove);
  }

  StructuredKey code(int context, @Nullable StructuredKey given) {
    DictionaryCoder.Entry<String> shape =
        shapes.code(context, given == null ? null : given.shape(), this::spell);
    List<long[]> recent = series.get(shape);
    if (recent == null) {
      recent = new ArrayList<>(List.of(new long[StructuredKey.numbersIn(shape.value)]));
      series.put(shape, recent);
    }
    int at =
        (int)
            model.raw(
                MessageModel.bitsFor(recent.size()),
                given == null ? 0 : nearest(recent, given.numbers()));
    model.require(at < recent.size(), "a key refers to none");
    long[] base = recent.get(at);
    long[] numbers = new long[base.length];
    boolean isNear = true;
    for (int i = 0; i < numbers.length; i++) {
      boolean isLast = i == numbers.length - 1;
      int kind = 4 * Math.min(shape.rank(), 3) + (isLast ? 2 : 0) + (isNear ? 0 : 1);
      long step =
          model.signed(Field.NUMBER_STEP, kind, given == null ? 0 : given.numbers()[i] - base[i]);
      numbers[i] = base[i] + step;
      // The first number names a series if others follow, and small ones after it may vary freely.
      isNear &= (i == 0 && !isLast) ? step == 0 : step > -SAME_SERIES && step < SAME_SERIES;
    }
    boolean isPlaceholder = recent.size() == 1 && Arrays.stream(base).allMatch(each -> each == 0);
    if (isNear || isPlaceholder || recent.size() == MOST_SERIES) {
      recent.set(at, numbers);
    } else {
      recent.add(Arrays.compare(numbers, base) > 0 ? at + 1 : at, numbers);
    }
    return given != null ? given : new StructuredKey(shape.value, numbers);
  }

  private static int nearest(List<long[]> recent, long[] numbers) {
    int found = Collections.binarySearch(recent, numbers, Arrays::compare);
    int above = Math.min(found >= 0 ? found : -found - 1, recent.size() - 1);
    int below = found >= 0 ? found : Math.max(0, -found - 2);
    for (int i = 0; i < numbers.length && above != below; i++) {
      long up = Math.abs(recent.get(above)[i] - numbers[i]);
      long down = Math.abs(numbers[i] - recent.get(below)[i]);
      if (up != down) {
        return up < down ? above : below;
      }
    }
    return below;
  }

  private String spell(@Nullable String given) {
    char[] shape =
        new char
            [model.atMost(
                Field.RARE, 0, StructuredKey.LONGEST_SHAPE, given == null ? 0 : given.length())];
    for (int i = 0; i < shape.length; i++) {
      shape[i] = (char) model.raw(CHARACTER_BITS, given == null ? 0 : given.charAt(i));
    }
    return new String(shape);
  }
}
