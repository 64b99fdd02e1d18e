package obligo.monitor.plan;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.SplittableRandom;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;

/**
 * Turns values into words of 64 bits, and keys into digests of 96. From here on the monitor sees no
 * text: a text is its digest of 128 bits, so a long one costs no more than a short one.
 *
 * <p>The hash functions are universal, and chosen by a secret that all processes of a cluster
 * share. Whoever does not know it cannot make two keys collide. journal/mechanisms/default-core.md
 * derives the chance that two do so by accident.
 */
public final class Digests {
  /** The length of a key's digest: a long, then an int. */
  public static final int KEY_BITS = 96;

  private final long secret;
  private final Hasher64 first;
  private final Hasher64 second;

  public Digests(long secret) {
    var seeds = new SplittableRandom(secret);
    this.secret = secret;
    first = Hashing.polymurHash2_0(seeds.nextLong(), seeds.nextLong(), seeds.nextLong());
    second = Hashing.polymurHash2_0(seeds.nextLong(), seeds.nextLong(), seeds.nextLong());
  }

  public long secret() {
    return secret;
  }

  /** How many words a value of this field takes. */
  public static int width(Field field) {
    return field.type() == FieldType.TEXT || field.type() == FieldType.UUID ? 2 : 1;
  }

  static int width(List<Field> fields) {
    return fields.stream().mapToInt(Digests::width).sum();
  }

  /** Writes the words of an event's field, and returns the position after them. */
  public int put(Event event, Field field, long[] words, int at) {
    if (field.type() == FieldType.TEXT) {
      return put(event.texts()[field.slot()], words, at);
    }
    words[at] = event.words()[field.slot()];
    if (field.type() != FieldType.UUID) {
      return at + 1;
    }
    words[at + 1] = event.words()[field.slot() + 1];
    return at + 2;
  }

  /** Writes the words of these fields one after another, and returns the position after them. */
  public int put(Event event, List<Field> fields, long[] words, int at) {
    for (int i = 0; i < fields.size(); i++) {
      at = put(event, fields.get(i), words, at);
    }
    return at;
  }

  public long[] wordsOf(Literal value) {
    return switch (value) {
      case Literal.Word(long word) -> new long[] {word};
      case Literal.Uuid(long high, long low) -> new long[] {high, low};
      case Literal.Text(String text) -> {
        long[] words = new long[2];
        put(text, words, 0);
        yield words;
      }
    };
  }

  /** The first 64 bits of the digest of a key. Its fingerprint is the first few of these. */
  public long high(long[] key, int width) {
    return high(key, 0, width);
  }

  /** The same for a key that begins at {@code at}. */
  public long high(long[] words, int at, int width) {
    return fold(first, words, at, width);
  }

  /** The other 32 bits. */
  public int low(long[] key, int width) {
    return low(key, 0, width);
  }

  public int low(long[] words, int at, int width) {
    return (int) fold(second, words, at, width);
  }

  private int put(String text, long[] words, int at) {
    words[at] = first.hashCharsToLong(text);
    words[at + 1] = second.hashCharsToLong(text);
    return at + 2;
  }

  private static long fold(Hasher64 hasher, long[] words, int at, int width) {
    long hash = hasher.hashLongLongToLong(width > 0 ? words[at] : 0, width > 1 ? words[at + 1] : 0);
    for (int i = 2; i < width; i += 2) {
      hash =
          hasher.hashLongLongLongToLong(hash, words[at + i], i + 1 < width ? words[at + i + 1] : 0);
    }
    return hash;
  }
}
