package obligo.verdicts.shelf;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Format;

/**
 * The files that one snapshot of a partition needs.
 *
 * @param next the number of the next file. Those from it on belong to later snapshots
 */
public record ShelfManifest(List<ShelfFile> files, long next) {
  /** Of a partition that has never written one. */
  public static final ShelfManifest NONE = new ShelfManifest(List.of(), 0);

  public static ShelfManifest read(ByteReader in) {
    Format.SHELF.readHeader(in);
    List<ShelfFile> files =
        Stream.generate(() -> ShelfFile.read(in)).limit(in.readCount()).toList();
    return new ShelfManifest(files, in.readVarint());
  }

  public List<ShelfFile> filesNotIn(ShelfManifest other) {
    Set<ShelfFile> known = Set.copyOf(other.files);
    return files.stream().filter(file -> !known.contains(file)).toList();
  }

  public void write(ByteWriter out) {
    Format.SHELF.writeHeader(out);
    out.writeVarint(files.size());
    files.forEach(file -> file.write(out));
    out.writeVarint(next);
  }
}
