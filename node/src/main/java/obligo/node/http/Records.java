package obligo.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import obligo.engine.durable.owner.StoredSearch;
import obligo.engine.explain.JournalAnswer.Span;
import obligo.engine.explain.JournalQuery;
import obligo.engine.explain.Lookup;
import obligo.engine.explain.Recollection;
import obligo.engine.explain.Search;
import obligo.formats.EventJson;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.model.EpochTimes;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.model.TranslatedEpochs;
import obligo.node.deployment.Cluster;
import obligo.node.host.HeldFields;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;
import obligo.node.host.LogGrowth;
import obligo.node.host.NodeSource;
import obligo.node.host.PartitionReplica;
import obligo.node.inquiry.EventInstances;
import obligo.node.inquiry.EvidenceSearch;
import obligo.node.inquiry.FailureSearch;
import obligo.node.inquiry.Findings;
import obligo.node.inquiry.Inquiry;
import obligo.node.inquiry.LateSearch;
import obligo.node.report.ReportJson;
import obligo.state.StateStore;
import obligo.state.StoreClosed;
import obligo.storage.LogPartition;
import obligo.storage.OpenRules;
import tools.jackson.core.JacksonException;

/**
 * Answers inquiries from the journals and partitions that this process leads, and passes on the
 * rest.
 */
final class Records {
  static final int MOST_HITS = 200;

  private static final int MAX_INQUIRY_BYTES = 1 << 20;

  /** The most that JSON grows as it becomes maps and lists, as a list of empty objects does. */
  private static final long DECODED_BYTES_PER_BYTE = 30;

  private final Host host;
  private final Cluster cluster;
  private final Leaders leaders;
  private final Schemas schemas;
  private final InquiryQueue queue;

  Records(Host host, Leaders leaders, Schemas schemas) {
    this.schemas = schemas;
    this.leaders = leaders;
    this.host = host;
    queue = new InquiryQueue(System::nanoTime, host::hasCoresToSpare, LockSupport::parkNanos);
    this.cluster = host.cluster();
  }

  void event(Request request) throws IOException {
    Inquiry.Event asked = parse(request, Inquiry.Event.class);
    fromJournal(
        request,
        asked,
        (journal, mayGoOn) -> {
          InquiryQueue.refuseIfLate(mayGoOn);
          return Search.at(journal, asked.epoch(), asked.index(), vocabulary());
        });
  }

  void key(Request request) throws IOException {
    Inquiry.Key asked = parse(request, Inquiry.Key.class);
    Span epochs = new Span(asked.from(), asked.to());
    int limit = Math.clamp(asked.limit(), 1, MOST_HITS);
    fromJournal(
        request,
        asked,
        (journal, mayGoOn) -> {
          boolean unsealed = mayHaveUnsealedEvents(asked.node()) && asked.to() >= journal.next();
          return new Search(vocabulary(), asked.key())
              .in(journal, epochs, limit, mayGoOn)
              .leavingUnsealed(unsealed);
        });
  }

  private boolean mayHaveUnsealedEvents(String node) {
    return host.journal(numberOf(cluster, node))
        .flatMap(JournalReplica::source)
        .filter(source -> source.status().map(it -> it.unsealedEvents() > 0).orElse(true))
        .isPresent();
  }

  void open(Request request) throws IOException {
    Inquiry.Open asked = parse(request, Inquiry.Open.class);
    fromJournal(
        request,
        asked,
        (_, mayGoOn) ->
            host.journal(numberOf(cluster, asked.node()))
                .flatMap(JournalReplica::monitorsStore)
                .map(store -> search(store, asked, mayGoOn))
                .orElse(StoredSearch.Result.NOTHING));
  }

  private StoredSearch.Result search(
      StateStore store, Inquiry.Open asked, BooleanSupplier mayGoOn) {
    int limit = Math.clamp(asked.limit(), 1, MOST_HITS + 1);
    try {
      return new StoredSearch(store, host.newestRulebook(), cluster.offset(), asked.key(), limit)
          .run(asked.from(), asked.entry(), asked.to(), mayGoOn);
    } catch (StoreClosed e) {
      throw Problem.unavailable(asked.node() + " is changing its monitor");
    }
  }

  void matches(Request request) throws IOException {

    Inquiry.Matches asked = parse(request, Inquiry.Matches.class);
    requireFew(asked.lookups());
    Span epochs = new Span(asked.from(), asked.to());
    fromJournal(
        request,
        asked,
        (journal, mayGoOn) -> {
          InquiryQueue.refuseIfLate(mayGoOn);
          return query(asked, asked.lookups(), journal, mayGoOn).ask(epochs);
        });
  }

  void late(Request request) throws IOException {

    Inquiry.Late asked = parse(request, Inquiry.Late.class);
    requireFew(asked.lookups());
    fromJournal(
        request,
        asked,
        (journal, mayGoOn) -> {
          JournalReplica replica = host.journal(numberOf(cluster, asked.node())).orElseThrow();
          if (replica
              .source()
              .flatMap(NodeSource::status)
              .filter(it -> it.records().late() == 0)
              .isPresent()) {
            return new LateSearch.Result(List.of());
          }
          var query = query(asked, asked.lookups(), journal, mayGoOn);
          return new LateSearch(cluster, journal, replica::lateEventsAround, query)
              .run(asked, mayGoOn);
        });
  }

  private JournalQuery query(
      Inquiry asked, List<Lookup> lookups, SavedEpochs journal, BooleanSupplier mayGoOn) {
    return new JournalQuery(
        host.newestRules(),
        numberOf(cluster, asked.node()),
        lookups,
        journal,
        cluster.offset(),
        cluster.stateReaders(host.newestRulebook()),
        mayGoOn);
  }

  private static void requireFew(List<Lookup> lookups) {
    if (lookups.size() > JournalQuery.MOST_LOOKUPS) {
      throw Problem.tooLarge("an inquiry holds at most " + JournalQuery.MOST_LOOKUPS + " lookups");
    }
  }

  void stored(Request request) throws IOException {
    Inquiry.Stored asked = parse(request, Inquiry.Stored.class);
    long epoch = cluster.offset().internal(asked.epoch());
    if (epoch < 0 || epoch > Epochs.MAX) {
      throw Problem.badRequest("there is no epoch " + asked.epoch());
    }
    fromMonitor(
        request, asked, Recollection.NONE, it -> it.recall(asked.rule(), epoch, asked.index()));
  }

  private <I extends Record & Inquiry, A extends Record> void fromMonitor(
      Request request, I asked, A unknown, Function<JournalReplica, Optional<A>> answer)
      throws IOException {
    int node = numberOf(cluster, asked.node());
    Optional<JournalReplica> leader = host.journal(node).filter(it -> it.saved().isPresent());
    if (leader.isEmpty()) {
      leaders.passOn(request, node, ReportJson.write(asked), Leaders.INQUIRY_MS);
      return;
    }
    read(mayGoOn -> {
          Optional<A> told = mayGoOn.getAsBoolean() ? answer.apply(leader.get()) : Optional.empty();
          return request.prepareJson(ReportJson.write(told.orElse(unknown)));
        })
        .send();
  }

  void instances(Request request) throws IOException {

    Inquiry.Instances asked = parse(request, Inquiry.Instances.class);
    int node = numberOf(cluster, asked.node());
    Optional<LogPartition> log = logOf(node);
    if (log.isPresent()) {
      request.json(ReportJson.write(instancesOf(node, asked.hit(), log.get())));
    } else {
      leaders.passOn(
          request, cluster.layout().hubOf(node), ReportJson.write(asked), Leaders.INQUIRY_MS);
    }
  }

  void evidence(Request request) throws IOException {
    Inquiry.Evidence asked = parse(request, Inquiry.Evidence.class);
    int node = numberOf(cluster, asked.node());
    Optional<LogPartition> log = logOf(node);
    if (log.isEmpty()) {
      leaders.passOn(
          request, cluster.layout().hubOf(node), ReportJson.write(asked), Leaders.INQUIRY_MS);
      return;
    }
    var nodes = Set.copyOf(asked.nodes().stream().map(name -> numberOf(cluster, name)).toList());
    var search = new EvidenceSearch(log.get(), vocabulary(), cluster.offset(), nodes, asked);
    int limit = Math.clamp(asked.limit(), 1, MOST_HITS + 1);
    read(mayGoOn -> {
          InquiryQueue.refuseIfLate(mayGoOn);
          return request.prepareJson(ReportJson.write(search.run(limit, mayGoOn)));
        })
        .send();
  }

  void unmet(Request request) throws IOException {
    Inquiry.Unmet asked = parse(request, Inquiry.Unmet.class);
    requirePartition(asked.partition(), cluster);
    int hub = cluster.layout().hub(asked.partition());
    Optional<LogPartition> log = logOf(hub);
    if (log.isEmpty()) {
      leaders.passOn(request, hub, ReportJson.write(asked), Leaders.INQUIRY_MS);
      return;
    }
    int limit = Math.clamp(asked.limit(), 1, MOST_HITS);
    var search = new FailureSearch(log.get(), vocabulary(), cluster.offset(), asked, limit);
    LogGrowth growth = host.partition(asked.partition()).orElseThrow().growth();
    Optional<EpochTimes> times = vocabulary().timetable();
    long recent =
        times.map(it -> growth.firstLoggedSince(it.startMs(asked.from()))).orElse(Long.MAX_VALUE);
    LongUnaryOperator notLoggedBefore =
        verdict ->
            times.flatMap(it -> growth.notLoggedBeforeMs(verdict).map(it::epochAt)).orElse(0L);
    read(mayGoOn ->
            request.prepareJson(ReportJson.write(search.run(recent, notLoggedBefore, mayGoOn))))
        .send();
  }

  static void requirePartition(int partition, Cluster cluster) {
    if (partition < 0 || partition >= cluster.layout().partitions()) {
      throw Problem.notFound("there is no partition " + partition);
    }
  }

  private Findings.Event instancesOf(int node, Search.Hit hit, LogPartition log) {
    Event event = new EventJson(vocabulary()).of(hit.event());
    var ofEvent = new EventInstances(log, cluster.offset(), node, hit, event);
    OpenRules open = ofEvent.open();
    List<Findings.Instance> instances = read(mayGoOn -> ofEvent.find(open, mayGoOn));
    return new Findings.Event(
        cluster.nameOf(node),
        hit.epoch(),
        cluster.vocabulary().timeOf(hit.epoch()),
        hit.index(),
        hit.event(),
        instances);
  }

  /** The partition that logs a participant's verdicts, if this process leads it. */
  Optional<LogPartition> logOf(int participant) {
    return host.partition(cluster.layout().partitionOf(participant))
        .filter(PartitionReplica::confirmLead)
        .map(PartitionReplica::log);
  }

  /** As {@link InquiryQueue#read}. */
  <T> T read(Function<BooleanSupplier, T> task) {
    return queue.read(task);
  }

  static int numberOf(Cluster cluster, String node) {
    return cluster
        .seats()
        .names()
        .number(node)
        .orElseThrow(() -> Problem.notFound("there is no node " + Json.quote(node)));
  }

  private <I extends Record & Inquiry> void fromJournal(
      Request request, I asked, BiFunction<SavedEpochs, BooleanSupplier, Record> answer)
      throws IOException {
    int node = numberOf(cluster, asked.node());
    Optional<JournalReplica> leader = host.journal(node).filter(JournalReplica::confirmLead);
    if (leader.isPresent() && (!leader.get().knowsTheRules() || schemas.isAheadOfTheMonitors())) {
      throw Problem.unavailable(asked.node() + " has yet to hear which events are declared");
    }
    Optional<SavedEpochs> journal = leader.flatMap(JournalReplica::saved);
    if (journal.isPresent()) {
      var fields =
          new HeldFields(
              leader.orElseThrow().knownFields(), host.newestRulebook(), vocabulary().schema());
      var numbered = new TranslatedEpochs(journal.get(), fields.forInquiries());
      // An answer may hold an event of many MiB, so it is counted before the next is read.
      read(mayGoOn -> request.prepareJson(ReportJson.write(answer.apply(numbered, mayGoOn))))
          .send();
    } else {
      leaders.passOn(request, node, ReportJson.write(asked), Leaders.INQUIRY_MS);
    }
  }

  Vocabulary vocabulary() {
    return cluster.vocabulary().widened(host.newestRules().schema(), cluster.seats().names());
  }

  static <I extends Record> I parse(Request request, Class<I> type) throws IOException {
    byte[] body =
        request.body(MAX_INQUIRY_BYTES, "an inquiry holds at most " + MAX_INQUIRY_BYTES + " bytes");
    request.memory().reserve(DECODED_BYTES_PER_BYTE * body.length);
    try {
      return ReportJson.readWhole(new String(body, UTF_8), type);
    } catch (JacksonException malformed) {
      throw Problem.badRequest("the inquiry is malformed: " + malformed.getOriginalMessage());
    }
  }
}
