package obligo.language;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;

/**
 * The bytes of a {@link Revision}.
 *
 * <pre>
 * revision  = deflate(digest topology count file... count run... count abandoned... [more])
 * more      = look-backs [present [count (node spared-from)... {@link ChangeDetails details}]]
 * topology  = text                                     empty if it is the same
 * file      = name {@link TextPatch patch}
 * run       = 0 first count                            rules that are kept
 *           | (file + 1) from to count                 text that makes so many rules
 * abandoned = text                                     a rule's name
 * </pre>
 */
final class RevisionCodec {
  /** So that a revision fits in one message. It is several megabytes of new text. */
  private static final int MAX_BYTES = 3 << 18;

  private static final int MAX_PLAIN_BYTES = 32 << 20;

  private RevisionCodec() {}

  static byte[] write(Revision revision) {
    var plain = new ByteWriter();
    plain.writeLong(revision.digest());
    plain.writeText(revision.topology());
    plain.writeVarint(revision.files().size());
    for (Revision.File file : revision.files()) {
      plain.writeText(file.name());
      file.patch().write(plain);
    }
    plain.writeVarint(revision.runs().size());
    for (Revision.Run run : revision.runs()) {
      switch (run) {
        case Revision.Kept(int first, int count) -> write(plain, 0, first, count);
        case Revision.Written(int file, int from, int to, int count) ->
            write(plain, file + 1, from, to, count);
      }
    }
    plain.writeVarint(revision.abandoned().size());
    revision.abandoned().forEach(plain::writeText);
    boolean hasCircumstances =
        !revision.circumstances().equals(Circumstances.NONE)
            || !revision.abandoned().isEmpty()
            || !revision.details().equals(ChangeDetails.NONE);
    if (hasCircumstances || !revision.lookBacks().equals(LookBacks.NONE)) {
      revision.lookBacks().write(plain);
    }
    if (hasCircumstances) {
      revision.circumstances().write(plain);
      revision.details().write(plain);
    }
    byte[] packed = deflate(plain);
    if (packed.length > MAX_BYTES || plain.size() > MAX_PLAIN_BYTES) {
      throw new BadInput(
          "this change is too long to apply: the limit is 32 MiB of new text, and 768 KiB once"
              + " compressed; make it in steps, or write rules that are alike with 'for each'");
    }
    return packed;
  }

  static Revision read(byte[] bytes) {
    var in = new ByteReader(inflate(bytes));
    long digest = in.readLong();
    String topology = in.readText();
    List<Revision.File> files = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      files.add(new Revision.File(in.readText(), TextPatch.read(in)));
    }
    List<Revision.Run> runs = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      int file = in.readBelow(files.size() + 1) - 1;
      runs.add(
          file < 0
              ? new Revision.Kept(in.readInt(), in.readInt())
              : new Revision.Written(file, in.readInt(), in.readInt(), in.readInt()));
    }
    List<String> abandoned = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      abandoned.add(in.readText());
    }
    LookBacks lookBacks = in.hasMore() ? LookBacks.read(in) : LookBacks.NONE;
    Circumstances circumstances = Circumstances.read(in, !abandoned.isEmpty());
    ChangeDetails details = ChangeDetails.read(in);
    return new Revision(
        digest, topology, files, runs, List.copyOf(abandoned), lookBacks, circumstances, details);
  }

  private static void write(ByteWriter out, int... numbers) {
    for (int number : numbers) {
      out.writeVarint(number);
    }
  }

  private static byte[] deflate(ByteWriter plain) {
    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      plain.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  private static byte[] inflate(byte[] bytes) {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return in.readNBytes(MAX_PLAIN_BYTES);
    } catch (IOException e) {
      throw new BadInput("a change of the rules is damaged: " + e.getMessage(), e);
    }
  }
}
