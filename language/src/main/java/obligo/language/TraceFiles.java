package obligo.language;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import obligo.formats.BatchJson;
import obligo.formats.NodeBatch;
import obligo.formats.Vocabulary;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Topology;

/** A folder's trace, read a batch at a time. */
public final class TraceFiles implements AutoCloseable {
  private final WorkloadFolder folder;
  private final Topology numbers;
  private final BatchJson format;
  private final List<BatchJson.Reader> readers = new ArrayList<>();

  public TraceFiles(WorkloadFolder folder, Vocabulary vocabulary) {
    this.folder = folder;
    this.numbers = vocabulary.topology();
    this.format = new BatchJson(vocabulary);
  }

  /** Each node's batches, in the order of the topology. A node with no file has none. */
  public List<Iterator<Batch>> ledgers() throws IOException {
    return ledgersWithout(Set.of());
  }

  /** The same, but for the entries of {@code trace/} that the caller reads itself. */
  public List<Iterator<Batch>> ledgersWithout(Set<Path> readElsewhere) throws IOException {
    Map<String, Path> files = TraceFolder.filesWithout(folder, readElsewhere);
    List<Iterator<Batch>> ledgers = new ArrayList<>();
    for (String node : folder.topology().nodes()) {
      Path file = files.get(node);
      ledgers.add(
          file == null
              ? Collections.emptyIterator()
              : open(file, numbers.number(node).orElseThrow()));
    }
    return ledgers;
  }

  private Iterator<Batch> open(Path file, int node) {
    BatchJson.Reader reader = format.open(FolderListing.open(file));
    readers.add(reader);
    return Stream.generate(() -> next(reader, file, node))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .iterator();
  }

  private static Optional<Batch> next(BatchJson.Reader reader, Path file, int node) {
    try {
      Optional<NodeBatch> next = reader.next();
      if (next.isPresent() && next.get().node() != node) {
        throw new BadInput("line " + reader.line() + ": this batch is another node's");
      }
      return next.map(NodeBatch::batch);
    } catch (BadInput e) {
      String complaint = file + ": " + e.getMessage();
      if (complaint.contains(BatchJson.UNKNOWN_FIELD)) {
        complaint += ". To backtest plain log lines, describe them in sources.json";
      }
      throw new BadInput(complaint, e);
    }
  }

  @Override
  public void close() {
    readers.forEach(BatchJson.Reader::close);
  }
}
