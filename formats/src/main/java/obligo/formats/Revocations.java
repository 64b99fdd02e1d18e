package obligo.formats;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.model.BadInput;

/**
 * The certificates that have been withdrawn. Above its 64 lowest bits, a serial number says how
 * often its process had been revoked when it was issued. So one line withdraws every certificate
 * that a process was ever given, with no record of those, and with no clock.
 *
 * <pre>
 * line = PROCESS " " TIMES    all that were issued before it had been revoked so many times
 *      | SERIAL               that one, in hexadecimal
 * </pre>
 */
public record Revocations(Map<String, Integer> times, Set<BigInteger> serials) {
  public static final String FILE = "revoked";
  public static final Revocations NONE = new Revocations(Map.of(), Set.of());

  private static final int RANDOM_BITS = 64;
  private static final Pattern LINE = Pattern.compile("(\\S+) ([0-9]{1,9})|(\\p{XDigit}+)|");

  /** There is no file until the first revocation. */
  public static Revocations read(Path file) {
    if (Files.notExists(file)) {
      return NONE;
    }
    String text = SecretFiles.read(file);
    Map<String, Integer> times = new HashMap<>();
    Set<BigInteger> serials = new HashSet<>();
    for (String each : text.lines().toList()) {
      Matcher line = LINE.matcher(each.strip());
      if (!line.matches() || !text.endsWith("\n")) {
        throw new BadInput(file + " is cut short or damaged: copy it here again");
      } else if (line.group(1) != null) {
        times.merge(line.group(1), Integer.valueOf(line.group(2)), Math::max);
      } else if (line.group(3) != null) {
        serials.add(new BigInteger(line.group(3), 16));
      }
    }
    return new Revocations(times, serials);
  }

  /** Withdraws this certificate, and all earlier ones of its process. */
  public Revocations withAllUpTo(X509Certificate newest) {
    String process = Subject.of(newest).process();
    int next = Math.max(times.getOrDefault(process, 0), timesBefore(newest)) + 1;
    return plus(new Revocations(Map.of(process, next), Set.of()));
  }

  public Revocations plus(Revocations other) {
    var all = new Revocations(new HashMap<>(times), new HashSet<>(serials));
    other.times.forEach((process, count) -> all.times.merge(process, count, Math::max));
    all.serials.addAll(other.serials);
    return all;
  }

  public boolean covers(X509Certificate certificate) {
    return serials.contains(certificate.getSerialNumber())
        || timesBefore(certificate) < times.getOrDefault(Subject.of(certificate).process(), 0);
  }

  /** For a new certificate, which only a later revocation withdraws. */
  public BigInteger newSerial(String process, Random random) {
    return BigInteger.valueOf(times.getOrDefault(process, 0))
        .shiftLeft(RANDOM_BITS)
        .or(new BigInteger(RANDOM_BITS, random));
  }

  public String text() {
    return Stream.concat(
            times.entrySet().stream().map(it -> it.getKey() + " " + it.getValue()),
            serials.stream().map(it -> it.toString(16)))
        .sorted()
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static int timesBefore(X509Certificate certificate) {
    return certificate.getSerialNumber().shiftRight(RANDOM_BITS).intValue();
  }
}
