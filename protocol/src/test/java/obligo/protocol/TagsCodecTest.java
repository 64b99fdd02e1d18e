package obligo.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.Lasting.Tag;
import org.junit.jupiter.api.Test;

class TagsCodecTest {
  @Test
  void tagsInAnyOrderAreReadAsTheyWereWritten() {
    var random = new Random(1);
    int[] entries = {0, 1, 2, 3, 500, Integer.MAX_VALUE - 1, Integer.MAX_VALUE};
    List<Tag> tags = new ArrayList<>();
    while (tags.size() < 5_000) {
      int entry = entries[random.nextInt(entries.length)];
      var instance = new InstanceId(random.nextInt(2) * 1_000_000_000L, entry, random.nextInt(2));
      tags.add(new Tag(instance, random.nextInt(2) * Integer.MAX_VALUE));
    }

    assertThat(TagsCodec.read(new ByteReader(bytesOf(tags)))).isEqualTo(tags);
  }

  @Test
  void thoseOfNeighboursTakeNextToNothing() {
    List<Tag> tags =
        IntStream.range(0, 1_000)
            .mapToObj(entry -> new Tag(new InstanceId(7, entry, 3), 2))
            .toList();

    assertThat(bytesOf(tags)).hasSizeLessThan(30);
    assertThat(TagsCodec.read(new ByteReader(bytesOf(tags)))).isEqualTo(tags);
  }

  private static byte[] bytesOf(List<Tag> tags) {
    var out = new ByteWriter();
    TagsCodec.write(out, tags);
    return out.toByteArray();
  }
}
