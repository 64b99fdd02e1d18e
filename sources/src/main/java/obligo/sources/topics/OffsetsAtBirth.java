package obligo.sources.topics;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.DurableFiles;
import obligo.formats.Format;

/**
 * Where the topics' old messages ended when a cluster was made. Kafka does not say when it deleted
 * a message, so only this tells a reader that those which it finds gone were not the cluster's.
 *
 * <pre>
 * file = header asked count (id count offset*)*
 * </pre>
 *
 * @param askedMs when the brokers had answered
 * @param byTopicId for each partition, the first offset whose message was not old
 */
public record OffsetsAtBirth(long askedMs, Map<String, List<Long>> byTopicId) {
  /** It lies beside a cluster's own {@code sources.json}. */
  public static final String FILE = "offsets-at-birth";

  public static final OffsetsAtBirth UNKNOWN = new OffsetsAtBirth(0, Map.of());

  /** The messages before this offset were old when the cluster was made. */
  public long oldBefore(String topicId, int partition) {
    List<Long> offsets = byTopicId.getOrDefault(topicId, List.of());
    return partition < offsets.size() ? offsets.get(partition) : 0;
  }

  public byte[] toBytes() {
    var out = new ByteWriter();
    Format.OFFSETS_AT_BIRTH.writeHeader(out);
    out.writeVarint(askedMs);
    out.writeVarint(byTopicId.size());
    byTopicId.forEach(
        (id, offsets) -> {
          out.writeText(id);
          out.writeVarint(offsets.size());
          offsets.forEach(out::writeVarint);
        });
    return out.toByteArray();
  }

  public static OffsetsAtBirth in(Path folder) throws IOException {
    if (!DurableFiles.exists(folder.resolve(FILE))) {
      return UNKNOWN;
    }
    ByteReader in = Format.OFFSETS_AT_BIRTH.open(Files.readAllBytes(folder.resolve(FILE)));
    long askedMs = in.readVarint();
    Map<String, List<Long>> byTopicId = new TreeMap<>();
    for (int count = in.readCount(); count > 0; count--) {
      byTopicId.put(in.readText(), Stream.generate(in::readVarint).limit(in.readCount()).toList());
    }
    in.expectEnd();
    return new OffsetsAtBirth(askedMs, byTopicId);
  }
}
