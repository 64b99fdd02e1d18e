package obligo.testbed.oracle;

import static obligo.model.VerdictSink.NONE;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.model.Verdict;

/**
 * Counts and checksums of a set of verdicts, rule by rule. A checksum is the sum of its verdicts'
 * hashes, modulo 2^64, so their order does not matter and separate readers can each sum their own.
 */
public final class Digest {
  private final long[] ofVerdict = new long[Verdict.values().length];
  private final long[] counts;
  private final long[] checksums;

  /**
   * Hashes the text {@code rule node epoch index verdict}, with {@code -} for an absent node or
   * index: FNV-1a of 64 bits, and then one step of SplitMix64. Names are ASCII.
   */
  public static final class Hasher {
    private static final List<String> VERDICTS = List.of(" met", " broken", " undecided");

    private final long[] afterRuleName;
    private final List<String> nodes;

    public Hasher(RuleSet rules) {
      afterRuleName =
          rules.rules().stream().mapToLong(rule -> Hashes.of(rule.name() + " ")).toArray();
      nodes = rules.topology().nodes().stream().map(name -> name + " ").toList();
    }

    public long hash(int rule, int node, long epoch, int index, Verdict verdict) {
      long hash = Hashes.append(afterRuleName[rule], node == NONE ? "- " : nodes.get(node));
      hash = Hashes.append(appendDigits(hash, epoch), ' ');
      hash = index == NONE ? Hashes.append(hash, '-') : appendDigits(hash, index);
      return Hashes.mix(Hashes.append(hash, VERDICTS.get(verdict.ordinal())));
    }

    private static long appendDigits(long hash, long number) {
      long before = number < 10 ? hash : appendDigits(hash, number / 10);
      return Hashes.append(before, (char) ('0' + number % 10));
    }
  }

  public Digest(int rules) {
    counts = new long[rules];
    checksums = new long[rules];
  }

  public void add(int rule, Verdict verdict, long hash) {
    ofVerdict[verdict.ordinal()]++;
    counts[rule]++;
    checksums[rule] += hash;
  }

  public void addAll(Digest other) {
    Arrays.setAll(ofVerdict, i -> ofVerdict[i] + other.ofVerdict[i]);
    Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
    Arrays.setAll(checksums, i -> checksums[i] + other.checksums[i]);
  }

  public int rules() {
    return counts.length;
  }

  public long instances() {
    return Arrays.stream(counts).sum();
  }

  public long instancesOf(int rule) {
    return counts[rule];
  }

  public long count(Verdict verdict) {
    return ofVerdict[verdict.ordinal()];
  }

  public long checksumOf(int rule) {
    return checksums[rule];
  }

  /** Of all rules, as 16 hexadecimal digits. */
  public String checksum() {
    return HexFormat.of().toHexDigits(Arrays.stream(checksums).sum());
  }

  public void write(ByteWriter out) {
    out.writeVarint(rules());
    Arrays.stream(ofVerdict).forEach(out::writeVarint);
    Arrays.stream(counts).forEach(out::writeVarint);
    Arrays.stream(checksums).forEach(out::writeLong);
  }

  public static Digest read(ByteReader in) {
    Digest digest = new Digest(in.readCount());
    Arrays.setAll(digest.ofVerdict, _ -> in.readVarint());
    Arrays.setAll(digest.counts, _ -> in.readVarint());
    Arrays.setAll(digest.checksums, _ -> in.readLong());
    return digest;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%,d instances: %,d met, %,d broken, %,d undecided; checksum %s",
        instances(),
        count(Verdict.MET),
        count(Verdict.BROKEN),
        count(Verdict.UNDECIDED),
        checksum());
  }
}
