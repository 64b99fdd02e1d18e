package obligo.language;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.TopologyJson;
import obligo.model.BadInput;
import obligo.model.Topology;

/**
 * A rule set as it travels and is logged: its sources, from which every process compiles the same.
 *
 * <pre>
 * bytes = deflate(topology count (name text)...)
 * </pre>
 */
public final class RuleSetBytes {
  /** So that a rule set fits in one message. It is several megabytes of text. */
  private static final int MAX_BYTES = 3 << 18;

  private static final int MAX_TEXT_BYTES = 32 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Known(byte[] bytes, WeakReference<RuleSet> ruleSet) {}

  /** The replicas and monitors of a process share one compilation, and the memory that it takes. */
  private static final List<Known> KNOWN = new ArrayList<>();

  private RuleSetBytes() {}

  /**
   * The bytes of a rule set's sources and topology.
   *
   * @throws BadInput if they are too many
   */
  public static byte[] write(RuleSet ruleSet) {
    var plain = new ByteWriter();
    plain.writeText(TopologyJson.toText(ruleSet.topology()));
    plain.writeVarint(ruleSet.sources().size());
    for (RuleFile source : ruleSet.sources()) {
      plain.writeText(source.name());
      plain.writeText(source.text());
    }
    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      plain.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (packed.size() > MAX_BYTES || plain.size() > MAX_TEXT_BYTES) {
      throw new BadInput(
          "these rules are too long to apply: the limit is 32 MiB, and 768 KiB once compressed;"
              + " write rules that are alike with 'for each'");
    }
    remember(packed.toByteArray(), ruleSet);
    return packed.toByteArray();
  }

  /**
   * Compiles what {@link #write} wrote, unless this process has done so.
   *
   * @throws BadInput if it is malformed
   */
  public static synchronized RuleSet read(byte[] bytes) {
    for (Known known : KNOWN) {
      RuleSet compiled = known.ruleSet.get();
      if (compiled != null && Arrays.equals(known.bytes, bytes)) {
        return compiled;
      }
    }
    var in = new ByteReader(inflate(bytes));
    Topology topology = TopologyJson.fromText(in.readText());
    List<RuleFile> sources = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      sources.add(new RuleFile(in.readText(), in.readText()));
    }
    in.expectEnd();
    RuleSet compiled = Rules.compile(sources, topology);
    remember(bytes.clone(), compiled);
    return compiled;
  }

  private static synchronized void remember(byte[] bytes, RuleSet ruleSet) {
    KNOWN.removeIf(known -> known.ruleSet.refersTo(null));
    KNOWN.add(new Known(bytes, new WeakReference<>(ruleSet)));
  }

  private static byte[] inflate(byte[] bytes) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return in.readNBytes(MAX_TEXT_BYTES);
    } catch (IOException e) {
      throw new BadInput("a rule set is damaged: " + e.getMessage(), e);
    }
  }
}
