package obligo.sources.records;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import obligo.language.FolderListing;
import obligo.model.BadInput;
import obligo.sources.topics.TopicPost;

/**
 * What a post or a message unpacks to, as far as it does.
 *
 * @param flaw why there may be more, if the input is damaged
 * @param isTooLarge whether there is more than was allowed
 */
@SuppressWarnings("ArrayRecordComponent") // These are never compared.
public record Gzip(byte[] bytes, Optional<String> flaw, boolean isTooLarge) {
  /** No JSON begins so. */
  public static boolean isPacked(byte[] bytes) {
    return bytes.length > 1 && bytes[0] == 0x1f && bytes[1] == (byte) 0x8b;
  }

  /** {@code memory} is told of the heap that it takes, and may throw. */
  public static Gzip unpack(byte[] packed, int mostBytes, LongConsumer memory) {
    var out = new ByteArrayOutputStream();
    byte[] buffer = new byte[8 << 10];
    try (InputStream in = FolderListing.unpacked(new ByteArrayInputStream(packed))) {
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        if (out.size() + count > mostBytes) {
          return new Gzip(out.toByteArray(), Optional.empty(), true);
        }
        // The buffer may be twice as long as what it holds, and is then copied.
        memory.accept(3L * count);
        out.write(buffer, 0, count);
      }
      return new Gzip(out.toByteArray(), Optional.empty(), false);
    } catch (IOException e) {
      String why = Objects.requireNonNullElse(e.getMessage(), "it is cut off");
      return new Gzip(out.toByteArray(), Optional.of(why), false);
    }
  }

  /** A message of Kafka's, which its producer may have packed. */
  static byte[] plainValue(byte[] value) {
    if (!isPacked(value)) {
      return value;
    }
    Gzip unpacked = unpack(value, TopicPost.MOST_BYTES_OF_A_VALUE, _ -> {});
    if (unpacked.isTooLarge) {
      throw TopicPost.tooLarge();
    }
    return unpacked.requireSound();
  }

  public boolean isWhole() {
    return flaw.isEmpty() && !isTooLarge;
  }

  /** Throws {@link BadInput} if the input was damaged. */
  public byte[] requireSound() {
    if (flaw.isPresent()) {
      throw new BadInput("it cannot be unpacked as gzip: " + flaw.get());
    }
    return bytes;
  }
}
