package obligo.storage.copies;

import java.util.zip.CRC32C;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of one stream of entries, for an {@link Unpacker} to read in the same order.
 *
 * <pre>
 * packed = (length &lt;&lt; 2 | Form) checksum (see {@link Coder} | the entry as it is)
 * </pre>
 *
 * The checksum is the CRC-32C of the stream's entries so far, in four bytes.
 */
public final class Packer {
  /** How far an entry may grow. Beyond that, a full request might be too long to be sent. */
  private static final int MOST_ADDED_BYTES = 24;

  enum Form {
    /** It needs all the entries since the last that began a stream. */
    CONTINUES,
    BEGINS,

    /** It would have grown, or time was short. It needs no earlier entry, and ends the stream. */
    PLAIN
  }

  private final @Nullable EventLayout layout;
  private final CRC32C sum = new CRC32C();
  private @Nullable EventModel model;
  private @Nullable EventFinder finder;

  /** With no layout, no entry is taken to have events. */
  public Packer(@Nullable EventLayout layout) {
    this.layout = layout;
  }

  /** Whether an entry was so packed that it needs none before it. */
  public static boolean standsAlone(byte[] packed) {
    return (packed[0] & 3) != Form.CONTINUES.ordinal();
  }

  /** Forgets the entries so far, so that the next needs none of them. */
  void beginAfresh() {
    model = null;
    finder = null;
  }

  public byte[] pack(byte[] entry) {
    Form form = Form.CONTINUES;
    if (model == null) {
      form = Form.BEGINS;
      model = new EventModel();
      finder = layout == null ? null : new EventFinder(layout);
      sum.reset();
    }
    var coder = new Coder(entry.length);
    model.write(entry, finder, coder);
    ByteWriter out = head(form, entry);
    coder.finish(out);
    boolean hasGrown = out.size() > entry.length + entry.length / 8 + MOST_ADDED_BYTES;
    return hasGrown ? plain(entry) : out.toByteArray();
  }

  /** Takes the place of {@link #pack}, and next to no time. */
  public byte[] plain(byte[] entry) {
    beginAfresh();
    sum.reset();
    ByteWriter out = head(Form.PLAIN, entry);
    out.writeRaw(entry, 0, entry.length);
    return out.toByteArray();
  }

  private ByteWriter head(Form form, byte[] entry) {
    var out = new ByteWriter(entry.length / 2 + 32);
    out.writeVarint((long) entry.length << 2 | form.ordinal());
    sum.update(entry);
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      out.writeByte((int) (sum.getValue() >>> shift));
    }
    return out;
  }
}
