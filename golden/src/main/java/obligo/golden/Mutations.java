package obligo.golden;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Damages good input, for fuzz tests. The seed is fixed unless {@code -Dfuzz.seed} gives another,
 * and {@code -Dfuzz.times} multiplies the number of tries.
 */
public final class Mutations {
  /** The largest int and long as varints, one more than each, and a varint that is too long. */
  private static final List<String> EXTREMES =
      List.of(
          "ffffffff07",
          "8080808008",
          "ffffffffffffffff7f",
          "ffffffffffffffffff01",
          "ffffffffffffffffffff01");

  private final long seed = Long.getLong("fuzz.seed", 1);
  private final Random random = new Random(seed);

  public Random random() {
    return random;
  }

  /** Gives a check that many inputs. If it throws, the failure names the seed and the input. */
  public void check(int tries, Supplier<byte[]> inputs, Consumer<byte[]> check) {
    for (int left = tries * Integer.getInteger("fuzz.times", 1); left > 0; left--) {
      byte[] input = inputs.get();
      try {
        check.accept(input);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + ", input " + HexFormat.of().formatHex(input), e);
      }
    }
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A copy with one to three places changed, added, left out or repeated. */
  public byte[] damage(byte[] good) {
    byte[] bytes = good;
    for (int left = 1 + random.nextInt(3); left > 0 && bytes.length > 0; left--) {
      bytes = damageAt(bytes, random.nextInt(bytes.length));
    }
    return bytes;
  }

  private byte[] damageAt(byte[] bytes, int at) {
    int some = 1 + random.nextInt(bytes.length - at);
    return switch (random.nextInt(7)) {
      case 0 -> replace(bytes, at, 1, (byte) (bytes[at] ^ 1 << random.nextInt(8)));
      case 1 -> replace(bytes, at, 1, (byte) random.nextInt(256));
      case 2 -> replace(bytes, at, 0, (byte) random.nextInt(256));
      case 3 -> replace(bytes, at, 1, HexFormat.of().parseHex(oneOf(EXTREMES)));
      case 4 -> replace(bytes, at, 0, Arrays.copyOfRange(bytes, at, at + some));
      case 5 -> replace(bytes, at, some);
      default -> replace(bytes, at, 1);
    };
  }

  private static byte[] replace(byte[] bytes, int at, int length, byte... with) {
    var out = new ByteArrayOutputStream();
    out.write(bytes, 0, at);
    out.writeBytes(with);
    out.write(bytes, at + length, bytes.length - at - length);
    return out.toByteArray();
  }
}
