package obligo.node.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the headers {@code Content-Type} and {@code Accept}. */
final class MediaTypes {
  private static final Pattern WEIGHT = Pattern.compile(";\\s*[qQ]=([01](?:\\.[0-9]*)?)");

  private MediaTypes() {}

  /** Whether a value, with any parameters, is of this type. */
  static boolean names(String value, String type) {
    return value.split(";", 2)[0].strip().equalsIgnoreCase(type);
  }

  /** Whether a client asks for a type by name, and likes the usual one no better. */
  static boolean prefers(String accept, String type, String usual) {
    double weight = weightOf(accept, type);
    return weight > 0 && weight >= weightOf(accept, usual, usual.replaceFirst("/.*", "/*"), "*/*");
  }

  /** The weight of the first of these ranges that the header lists, or 0. */
  private static double weightOf(String accept, String... ranges) {
    return Stream.of(ranges)
        .flatMap(range -> Stream.of(accept.split(",", -1)).filter(value -> names(value, range)))
        .mapToDouble(
            value -> {
              Matcher weight = WEIGHT.matcher(value);
              return weight.find() ? Double.parseDouble(weight.group(1)) : 1;
            })
        .findFirst()
        .orElse(0);
  }
}
