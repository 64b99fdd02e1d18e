package obligo.node.host;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import obligo.engine.heap.ProcessHeap;
import obligo.formats.AddedTypes;
import obligo.formats.BatchLimits;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.sources.SourceContext;
import obligo.sources.batches.SavedPosts;
import obligo.sources.settings.SourceSettings;
import obligo.storage.Journal;
import obligo.storage.Outcome;
import obligo.storage.journal.Frontier;

/** Puts together what a node's source needs for each term in which this process leads it. */
record SourceTerms(
    JournalReplica replica,
    Journal journal,
    SourceSettings own,
    Settings settings,
    ProcessHeap heap,
    SourceTime time)
    implements Supplier<Optional<SourceTerm>> {
  private static final int GAPS_AT_ONCE = 256;

  @Override
  public Optional<SourceTerm> get() {
    origins().askAhead();
    OptionalLong unjudged = time.isKnown() ? replica.firstUnjudgedEpoch() : OptionalLong.empty();
    if (unjudged.isEmpty() || !reachesItsFirstEpoch()) {
      return Optional.empty();
    }
    boolean readsAgain = own.source().isOfATopic() && unjudged.getAsLong() > firstEpoch();
    Optional<List<Long>> bookmark = readsAgain ? replica.loggedBookmark() : Optional.of(List.of());
    return bookmark
        .map(NodeReader::new)
        .flatMap(
            reader ->
                journal
                    .forSource()
                    .map(held -> new SourceTerm(held, reader, this::context, time, origins())));
  }

  private long firstEpoch() {
    return own.firstEpoch(replica.cluster.offset().firstEpoch());
  }

  /** Ends the epochs before an added node's first as gaps, some at each call. */
  private boolean reachesItsFirstEpoch() {
    if (!own.isAdded()) {
      return true;
    }
    Frontier saved = journal.savedHere();
    List<Batch> gaps = new ArrayList<>();
    for (long epoch = saved.wholeEpochs();
        epoch < firstEpoch() && gaps.size() < GAPS_AT_ONCE && !saved.closed();
        epoch = gaps.getLast().through() + 1) {
      long through = Math.min(firstEpoch() - 1, epoch + BatchLimits.MAX_THROUGH_EPOCHS);
      gaps.add(new Batch(epoch, 0, List.of(), Batch.End.GAP, through, false, false));
    }
    return gaps.isEmpty()
        || (knowsItsHistory()
            && replica.leading()
            && replica.append(gaps, replica.cluster.vocabulary().schema()).join()
                instanceof Outcome.Saved(Position next)
            && next.epoch() >= firstEpoch());
  }

  /** It differs after a restore, and after the control log's loss was accepted. */
  private long history() {
    ControlWitness witness = replica.witness;
    return (witness == null ? 0 : witness.incarnation()) ^ settings.incarnation().hashCode();
  }

  private boolean knowsItsHistory() {
    ControlWitness witness = replica.witness;
    return witness != null && witness.hasSeenTheLog();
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
        own.source().narrowedTo(replica.address.participant(), replica.cluster.seats().names()),
        firstEpoch(),
        !own.isAdded() && !settings.timetable().noHistory(),
        replica.cluster.vocabulary().schema(),
        replica::newestSchema,
        replica.newQuota(settings),
        posts,
        heap::roomOfASource,
        own.former());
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
      return own.isAdded() || replica.cluster.offset().hasPast();
    }

    @Override
    public SourceSettings.Note settings() {
      return own.noteIn(history());
    }

    @Override
    public Collection<Long> widenings() {
      return own.widenedBy().values();
    }

    @Override
    public List<SourceSettings.Former> former() {
      return own.former();
    }

    @Override
    public long mostAheadMsSince(int version) {
      return own.mostAheadMsSince(version);
    }

    @Override
    public List<String> writersSince(int version) {
      return own.writersSince(version);
    }

    @Override
    public boolean mustWaitFor(SourceSettings.Note noted) {
      // A term notes in the journal to which history its changed settings belong.
      return (own.version() > 1 && !knowsItsHistory()) || mayBeBehind(noted);
    }

    @Override
    public boolean mayBeChanged() {
      return replica.promises().holdsTheSourceOf(own.version());
    }

    @Override
    public boolean holdsRestatements() {
      return replica.promises().holdsRestatements();
    }

    /** Its own partition may lag, so only another history shows that a version is undone. */
    private boolean mayBeBehind(SourceSettings.Note noted) {
      return noted.version() > own.version()
          && (noted.history() == history()
              || !knowsItsHistory()
              || !replica.knowsTheRules()
              || replica
                  .sourceSettings()
                  .filter(it -> it.versionId() != own.versionId())
                  .isPresent());
    }

    /** That file cannot name an added node, so any source's time counts for one. */
    @Override
    public long lostUntilMs() {
      return replica.cluster.knownSources().history().atBirth().sources().all().stream()
          .filter(it -> own.isAdded() || it.nodes().contains(replica.address.participant()))
          .mapToLong(it -> it.timing().lostUntilMs())
          .reduce(0, Math::max);
    }

    @Override
    public long firstUnjudgedEpoch() {
      return replica.firstUnjudgedEpoch().orElseThrow();
    }

    @Override
    public boolean hasLostEpochs() {
      return replica.lostEpochs().isPresent() || mayBeLostWithTheLog();
    }

    /** Nothing else then tells an empty journal from a new one. A topic is just read again. */
    private boolean mayBeLostWithTheLog() {
      return journal.savedHere().wholeEpochs() <= firstEpoch()
          && !own.source().isOfATopic()
          && replica.wasForgottenByTheLog();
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
