package obligo.cli.trace;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.formats.Vocabulary;
import obligo.language.FolderListing;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.EpochTimes;
import obligo.sources.records.RecordMaker;
import obligo.sources.settings.Source;
import obligo.sources.settings.Sources;

/**
 * Every node's batches. A node that {@code sources.json} names has timestamped records in place of
 * a file of batches: {@code trace/NODE.jsonl}, or a file for each writer in {@code trace/NODE/}.
 */
public final class Trace implements AutoCloseable {
  private final WorkloadFolder folder;
  private final Sources sources;
  private final TraceFiles batchFiles;
  private final EpochOffset offset;
  private final Set<Path> ofSources = new HashSet<>();
  private final Map<Integer, SourceTrace> byNode = new TreeMap<>();

  /** With sources, a first epoch of 0 stands for that of the earliest record. */
  public Trace(WorkloadFolder folder, Vocabulary vocabulary, EpochOffset asked) {
    this.folder = folder;
    sources = Sources.of(folder);
    batchFiles = new TraceFiles(folder, vocabulary);
    Map<Source, List<RecordFile>> files = survey(vocabulary);
    List<RecordFile> all = files.values().stream().flatMap(List::stream).toList();
    EpochTimes times = Sources.timesOf(folder.ruleSet());
    long earliest = times.epochAt(all.stream().mapToLong(RecordFile::earliestMs).min().orElse(0));
    offset = asked.firstEpoch() == 0 ? new EpochOffset(earliest, asked.hasPast()) : asked;
    requireNoEmptyYear(all, RecordFile.monthOf(times.startMs(offset.firstEpoch())));
    files.forEach(
        (source, own) -> {
          var covered = new CoveredEpochs(own, source.timing().writers(), times, offset);
          var trace = new SourceTrace(source, vocabulary.schema(), own, covered);
          for (int node : source.nodes()) {
            if (byNode.put(node, trace) != null) {
              throw new BadInput(
                  "trace/ has files both of %s and of its group; keep one kind"
                      .formatted(vocabulary.nodeName(node)));
            }
          }
        });
  }

  /** The files are taken to cover all the time between their records, so a stray one misleads. */
  private static void requireNoEmptyYear(List<RecordFile> files, YearMonth first) {
    NavigableMap<YearMonth, String> places = new TreeMap<>();
    for (RecordFile file : files) {
      file.firstLineByMonth()
          .forEach(
              (month, line) ->
                  places.putIfAbsent(
                      month, "line %d of %s is of %s".formatted(line, file.path(), month)));
    }
    for (var each : places.tailMap(first).entrySet()) {
      var next = places.higherEntry(each.getKey());
      if (next != null && next.getKey().isAfter(each.getKey().plusMonths(11))) {
        throw new BadInput(
            "%s and %s, but no record lies between. Mend the time that is wrong, or remove its line"
                .formatted(each.getValue(), next.getValue()));
      }
    }
  }

  public EpochOffset offset() {
    return offset;
  }

  /** Each node's batches, in the order of the topology. A node with no file has none. */
  public List<Iterator<Batch>> ledgers() throws IOException {
    List<Iterator<Batch>> ledgers = new ArrayList<>(batchFiles.ledgersWithout(ofSources));
    byNode.forEach((node, trace) -> ledgers.set(node, trace.batchesOf(node)));
    return ledgers;
  }

  /** What the sources' files held, and how late, once they have been read. */
  public String report() {
    if (entries().isEmpty()) {
      return "there are no events; put each node's in trace/NODE.jsonl\n";
    }
    return Stream.concat(
            byNode.values().stream().distinct().map(SourceTrace::report),
            sources.nodes().stream()
                .filter(node -> !byNode.containsKey(node))
                .map(
                    node ->
                        folder.topology().nodes().get(node)
                            + ": no file in trace/, so its events are unknown\n"))
        .collect(Collectors.joining());
  }

  private List<Path> entries() {
    return FolderListing.entries(FolderListing.entry(folder.path(), "trace"));
  }

  private Map<Source, List<RecordFile>> survey(Vocabulary vocabulary) {
    Map<Source, List<RecordFile>> files = new LinkedHashMap<>();
    Map<Source, Path> empty = new LinkedHashMap<>();
    for (Path entry : entries()) {
      Source source = sourceOf(entry).orElse(null);
      if (source == null) {
        continue;
      } else if (source.shape().time() == null) {
        throw new BadInput(
            entry
                + " does not say when its records arrived; point the source's \"time\" to a time in them");
      } else if (source.nodes().size() > 1 && source.shape().node() == null) {
        throw new BadInput(
            entry
                + " is for a group; point the source's \"node\" to the member that each record names");
      }
      ofSources.add(entry);
      var maker =
          new RecordMaker(source, vocabulary, folder.ruleSet().states(), vocabulary.schema(), 0);
      List<RecordFile> own = files.computeIfAbsent(source, _ -> new ArrayList<>());
      for (Path file : Files.isDirectory(entry) ? FolderListing.entries(entry) : List.of(entry)) {
        RecordFile.survey(file, !file.equals(entry), source, maker)
            .ifPresentOrElse(own::add, () -> empty.put(source, file));
      }
      if (empty.containsKey(source) && !own.isEmpty()) {
        throw new BadInput(
            empty.get(source)
                + " has no record with a time, as if its export had failed; export it again, or move it away");
      }
    }
    return files;
  }

  /** The source that an entry is named after, narrowed to one node if it is named after that. */
  private Optional<Source> sourceOf(Path entry) {
    String name = String.valueOf(entry.getFileName()).replaceFirst("\\..*", "");
    List<Source> places = new ArrayList<>();
    for (Source source : sources.all()) {
      source.nodes().forEach(node -> places.add(source.narrowedTo(node, folder.topology())));
      places.add(source);
    }
    return places.stream()
        .filter(it -> it.at().equals(name))
        .findFirst()
        .or(
            () ->
                places.stream()
                    .filter(
                        it ->
                            it.at().equalsIgnoreCase(name)
                                && folder.topology().members(name).isEmpty())
                    .findFirst());
  }

  @Override
  public void close() {
    batchFiles.close();
    byNode.values().forEach(SourceTrace::close);
  }
}
