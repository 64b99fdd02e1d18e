package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import obligo.engine.heap.ProcessHeap;
import obligo.formats.AddedTypes;
import obligo.model.Batch;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.sources.SavedPosts;
import obligo.sources.Source;
import obligo.sources.SourceContext;
import obligo.storage.Journal;

/** Puts together what a node's source needs for each term in which this process leads it. */
record SourceTerms(
    JournalReplica replica,
    Journal journal,
    Source source,
    Settings settings,
    ProcessHeap heap,
    SourceTime time)
    implements Supplier<Optional<SourceTerm>> {
  @Override
  public Optional<SourceTerm> get() {
    origins().askAhead();
    OptionalLong unjudged = time.isKnown() ? replica.firstUnjudgedEpoch() : OptionalLong.empty();
    if (unjudged.isEmpty()) {
      return Optional.empty();
    }
    boolean readsAgain =
        source.isOfATopic() && unjudged.getAsLong() > replica.cluster.offset().firstEpoch();
    Optional<List<Long>> bookmark = readsAgain ? replica.loggedBookmark() : Optional.of(List.of());
    return bookmark
        .map(NodeReader::new)
        .flatMap(
            reader ->
                journal
                    .forSource()
                    .map(held -> new SourceTerm(held, reader, this::context, time, origins())));
  }

  private OriginCalls origins() {
    var peers = new ArrayList<>(replica.cluster.seats().of(replica.address.participant()));
    List<String> pair = pairAmong(peers);
    peers.remove(replica.address.replica());
    return new OriginCalls(time, peers, pair);
  }

  private List<String> pairAmong(List<String> seats) {
    return seats.stream()
        .map(replica.cluster.seats().deployment()::process)
        .collect(Collectors.groupingBy(ProcessSpec::site))
        .values()
        .stream()
        .filter(site -> site.size() == 2)
        .flatMap(site -> site.stream().map(ProcessSpec::name))
        .toList();
  }

  private SourceContext context(SavedPosts posts) {
    return new SourceContext(
        source.narrowedTo(replica.address.participant(), replica.cluster.vocabulary().topology()),
        replica.cluster.offset().firstEpoch(),
        !settings.timetable().noHistory(),
        replica.cluster.vocabulary().schema(),
        replica::newestSchema,
        replica.newQuota(settings),
        posts,
        heap::roomOfASource);
  }

  private final class NodeReader implements SourceTerm.Reader {
    private final List<Long> bookmark;

    NodeReader(List<Long> bookmark) {
      this.bookmark = bookmark;
    }

    @Override
    public List<Long> bookmark() {
      return bookmark;
    }

    /** Only the log can say which events are declared, and how far the journal ought to reach. */
    @Override
    public Optional<String> whyNotReady() {
      return replica.knowsTheRules()
          ? replica.review().refusal()
          : Optional.of("its monitor has not heard from the verdict log");
    }

    @Override
    public Optional<String> whyInDoubt() {
      return replica.review().refusal();
    }

    @Override
    public boolean hasPast() {
      return replica.cluster.offset().hasPast();
    }

    @Override
    public long firstUnjudgedEpoch() {
      return replica.firstUnjudgedEpoch().orElseThrow();
    }

    @Override
    public boolean hasLostEpochs() {
      return replica.lostEpochs().isPresent();
    }

    @Override
    public Optional<String> whyOverloaded(List<Batch> batches) {
      return replica.whyOverloaded(numbered(batches));
    }

    @Override
    public void saved(List<Batch> batches, long submittedMs) {
      replica.count(numbered(batches), batches.getLast().next(), submittedMs);
    }

    private List<Batch> numbered(List<Batch> stored) {
      return stored.stream().map(new AddedTypes(replica::newestSchema)::numbered).toList();
    }
  }
}
