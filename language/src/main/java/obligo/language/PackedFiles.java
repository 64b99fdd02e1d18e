package obligo.language;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Rule files that are kept compressed, and unpacked whenever one is read. Every process needs the
 * text, since a change of the rules is a patch to it, but seldom; and it outweighs the rules.
 */
final class PackedFiles extends AbstractList<RuleFile> {
  /** What {@link DataOutputStream#writeUTF} can take at once, whatever the characters are. */
  private static final int PIECE_CHARS = 20_000;

  private record Packed(String name, int length, byte[] bytes) {}

  private final List<Packed> files;

  private PackedFiles(List<RuleFile> files) {
    this.files = files.stream().map(PackedFiles::pack).toList();
  }

  static List<RuleFile> of(List<RuleFile> files) {
    return files instanceof PackedFiles ? files : new PackedFiles(files);
  }

  @Override
  public int size() {
    return files.size();
  }

  @Override
  public RuleFile get(int index) {
    Packed file = files.get(index);
    StringBuilder text = new StringBuilder(file.length);
    try (var in =
        new DataInputStream(new InflaterInputStream(new ByteArrayInputStream(file.bytes)))) {
      while (text.length() < file.length) {
        text.append(in.readUTF());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RuleFile(file.name, text.toString());
  }

  private static Packed pack(RuleFile file) {
    String text = file.text();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(new DeflaterOutputStream(bytes))) {
      for (int from = 0; from < text.length(); from += PIECE_CHARS) {
        out.writeUTF(text.substring(from, Math.min(text.length(), from + PIECE_CHARS)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Packed(file.name(), text.length(), bytes.toByteArray());
  }
}
