package obligo.storage.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Verdict;
import obligo.storage.VerdictProbe;

/**
 * What the index knows of one file of an archive: the epochs of each kind of verdict, and for a
 * chunk the {@linkplain VerdictProbe keys}.
 *
 * <pre>
 * summary = length checksum head page*                     4 bytes each; see {@link KeyPages}
 * head    = version the-file's-checksum first pages epochs*      see {@link EpochRanges}
 * </pre>
 *
 * A list's summary leaves out the verdicts before {@code first}, which were no longer kept. It is
 * of no use to a replica that has fetched them again.
 */
final class FileSummary {
  /** A summary of any other version is made anew, so raise this at any change, of keys too. */
  private static final int VERSION = 1;

  private static final int MOST_HEAD_BYTES = 1 << 16;

  private final Map<Verdict, EpochRanges> epochs = new EnumMap<>(Verdict.class);
  private int pages;

  /** A file, from the first of its verdicts that is kept, and where its summary lies. */
  record Subject(ArchiveFile file, long first, Path path) {}

  EpochRanges epochsOf(Verdict kind) {
    return epochs.computeIfAbsent(kind, _ -> new EpochRanges());
  }

  void write(Subject subject, KeyPages keys) throws IOException {
    var head = new ByteWriter();
    head.writeVarint(VERSION);
    head.writeVarint(subject.file.checksum());
    head.writeVarint(subject.first);
    head.writeVarint(keys.pages());
    for (Verdict kind : Verdict.values()) {
      epochsOf(kind).write(head);
    }
    int checksum = (int) ArchiveFile.checksumOf(head.toByteArray());
    try (OutputStream out = Files.newOutputStream(subject.path)) {
      out.write(ByteBuffer.allocate(Long.BYTES).putInt(head.size()).putInt(checksum).array());
      head.writeTo(out);
      out.write(keys.withChecksums());
    }
  }

  /** Throws if the summary is missing, damaged or of something else. */
  static FileSummary read(Subject subject) throws IOException {
    try (var in = new RandomAccessFile(subject.path.toFile(), "r")) {
      return readHead(subject, in);
    }
  }

  /** Throws as {@link #read} does. */
  static boolean mayHold(Subject subject, VerdictProbe probe) throws IOException {
    try (var in = new RandomAccessFile(subject.path.toFile(), "r")) {
      FileSummary summary = readHead(subject, in);
      boolean hasEpochs =
          probe.kinds().stream()
              .anyMatch(
                  it -> summary.epochsOf(it).overlaps(probe.fromEpoch(), probe.throughEpoch()));
      if (!hasEpochs || summary.pages == 0 || probe.alternatives().isEmpty()) {
        return hasEpochs;
      }
      long pagesAt = in.getFilePointer();
      for (List<Long> keys : probe.alternatives()) {
        if (summary.mayHaveAll(keys, in, pagesAt)) {
          return true;
        }
      }
      return false;
    }
  }

  private boolean mayHaveAll(List<Long> keys, RandomAccessFile in, long pagesAt)
      throws IOException {
    byte[] page = new byte[KeyPages.PAGE_BYTES];
    for (long key : keys) {
      in.seek(pagesAt + KeyPages.offsetOf(key, pages));
      in.readFully(page);
      check(KeyPages.isIntact(page));
      if (!KeyPages.mayHave(page, key)) {
        return false;
      }
    }
    return true;
  }

  private static FileSummary readHead(Subject subject, RandomAccessFile in) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(Long.BYTES);
    in.readFully(start.array());
    int length = start.getInt();
    check(length > 0 && length <= MOST_HEAD_BYTES);
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    check(start.getInt() == (int) ArchiveFile.checksumOf(bytes));
    var head = new ByteReader(bytes);
    check(head.readVarint() == VERSION && head.readVarint() == subject.file.checksum());
    check(head.readVarint() <= subject.first);
    var summary = new FileSummary();
    summary.pages = head.readInt();
    for (Verdict kind : Verdict.values()) {
      summary.epochsOf(kind).read(head);
    }
    return summary;
  }

  private static void check(boolean isGood) throws IOException {
    if (!isGood) {
      throw new IOException("the summary is damaged, or of another file or version");
    }
  }
}
