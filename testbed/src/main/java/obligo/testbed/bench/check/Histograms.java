package obligo.testbed.bench.check;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import obligo.model.BadInput;
import org.HdrHistogram.Histogram;

/** Histograms of milliseconds, each under a few labels, which can be summed by label. */
public final class Histograms {
  /** Exact up to two seconds. */
  static final int FINE = 3;

  /** Rounds up by 6% at most, and takes about a hundred bytes. */
  static final int COARSE = 1;

  private final Map<List<String>, Histogram> byLabels = new HashMap<>();

  /** The one histogram with exactly these labels. */
  Histogram at(int digits, Object... labels) {
    return byLabels.computeIfAbsent(texts(labels), _ -> new Histogram(digits));
  }

  /** The one histogram with exactly these labels, if there is one. */
  public Optional<Histogram> find(Object... labels) {
    return Optional.ofNullable(byLabels.get(texts(labels)));
  }

  /** The sum of the histograms that have all these labels. */
  public Histogram sum(Object... labels) {
    List<String> wanted = texts(labels);
    Histogram sum = new Histogram(FINE);
    byLabels.forEach(
        (its, histogram) -> {
          if (its.containsAll(wanted)) {
            histogram
                .recordedValues()
                .forEach(
                    it ->
                        sum.recordValueWithCount(
                            it.getValueIteratedTo(), it.getCountAtValueIteratedTo()));
          }
        });
    return sum;
  }

  /** The percentiles of some milliseconds, for a person. */
  public static String describe(Histogram millis) {
    return "p50 %d, p99 %d, p99.9 %d, max %d ms"
        .formatted(
            millis.getValueAtPercentile(50),
            millis.getValueAtPercentile(99),
            millis.getValueAtPercentile(99.9),
            millis.getMaxValue());
  }

  void add(Histograms other) {
    other.byLabels.forEach((labels, histogram) -> add(labels.toArray(), histogram));
  }

  public void addEncoded(Map<String, String> encoded) {
    encoded.forEach((labels, text) -> add(labels.split(" ", -1), decode(text)));
  }

  public Map<String, String> encoded() {
    Map<String, String> encoded = new TreeMap<>();
    byLabels.forEach((labels, one) -> encoded.put(String.join(" ", labels), encode(one)));
    return encoded;
  }

  private void add(Object[] labels, Histogram histogram) {
    at(histogram.getNumberOfSignificantValueDigits(), labels).add(histogram);
  }

  private static List<String> texts(Object[] labels) {
    return Arrays.stream(labels).map(String::valueOf).toList();
  }

  private static String encode(Histogram histogram) {
    ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity() + 64);
    int length = histogram.encodeIntoCompressedByteBuffer(bytes);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length));
  }

  private static Histogram decode(String text) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
    } catch (DataFormatException | IllegalArgumentException e) {
      throw new BadInput("a part holds a damaged histogram", e);
    }
  }
}
