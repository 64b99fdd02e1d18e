package obligo.storage.disk;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import obligo.storage.VerdictProbe;

/** One walk down a catalog's trees, to the nearest chunk that the index does not rule out. */
final class ArchiveSearch {
  /** A walk then takes the next chunk as it is, so that its caller can see to its deadlines. */
  private static final int MOST_SUMMARIES = 4096;

  private final Catalog catalog;
  private final ReplicaFolder disk;
  private final Archive.Repairs repairs;
  private final Predicate<ArchiveFile> mayHold;
  private int summariesRead;

  ArchiveSearch(
      Catalog catalog,
      ReplicaFolder disk,
      Archive.Repairs repairs,
      ArchiveIndex index,
      VerdictProbe probe) {
    this.catalog = catalog;
    this.disk = disk;
    this.repairs = repairs;
    mayHold = file -> ++summariesRead > MOST_SUMMARIES || index.mayHold(file, probe);
  }

  /** The first that ends after {@code from}. It passes over none that ends after {@code limit}. */
  Optional<ArchiveFile> next(long from, long limit) throws IOException {
    return find(
        catalog.roots(),
        false,
        file -> file.end() > from && (file.end() > limit || mayHold.test(file)));
  }

  /** The last that begins before that verdict. */
  Optional<ArchiveFile> previous(long before) throws IOException {
    return find(catalog.roots(), true, file -> file.first() < before && mayHold.test(file));
  }

  private Optional<ArchiveFile> find(
      List<ArchiveFile> files, boolean backward, Predicate<ArchiveFile> wanted) throws IOException {
    for (ArchiveFile file : backward ? files.reversed() : files) {
      if (file.end() > catalog.first().count() && wanted.test(file)) {
        Optional<ArchiveFile> chunk =
            file.isChunk() || disk.isLost(file)
                ? Optional.of(file)
                : find(listedIn(file), backward, wanted);
        if (chunk.isPresent()) {
          return chunk;
        }
      }
    }
    return Optional.empty();
  }

  private List<ArchiveFile> listedIn(ArchiveFile list) throws IOException {
    try {
      return disk.filesListedIn(list);
    } catch (IOException e) {
      repairs.refetch(list.namedAfter());
      throw e;
    }
  }
}
