package obligo.node.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.node.host.VirtualTime.START_MS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import obligo.formats.ByteReader;
import obligo.formats.Json;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Topology;
import obligo.sources.LiveSource;
import obligo.sources.SourceContext;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.SavedPosts;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RecordMaker;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.records.UntoldRefusals;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.settings.Sources;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicRecords;
import org.jspecify.annotations.Nullable;

/**
 * The processes that take one node's posts, in virtual time. The parser, {@link SourceTerm}, the
 * watches of processes and all below them are the real ones. This stands in for HTTP, threads and
 * elections.
 */
final class SimulatedCluster {
  /** The first three have the replicas, and the last only passes posts on. */
  static final int PROCESSES = 4;

  static final int REPLICAS = 3;
  static final long ELECTION_MS = 500;

  private static final long TICK_MS = 100;

  /** A second, and the time between two calls. */
  private static final long NOTICED_AFTER_MS = 1400;

  private static final long SECRET = 7;
  private static final List<String> RING =
      IntStream.range(0, PROCESSES).mapToObj(Integer::toString).toList();
  private static final String STATE = "\nevent refund(n: int)\nstate sold(n) from sale to refund";

  /**
   * A post.
   *
   * @param seq 0 unless its writer is exact
   * @param untilMs 0 if it has none
   * @param key empty if it has none
   */
  record Request(String writer, String body, long seq, long untilMs, boolean isGap, String key) {}

  /**
   * What a writer learns of a post.
   *
   * @param next with status 409, the number that the node expects
   */
  record Reply(int status, long next) {
    static final Reply SAVED = new Reply(200, 0);
    static final Reply BAD = new Reply(400, 0);
    static final Reply TRY_AGAIN = new Reply(503, 0);
  }

  final Source source;
  final SimulatedJournal journal;

  /** Later leaders' two peers, if those share a site. */
  List<String> pair = List.of();

  /** The {@code lost_until} in later leaders' own files. */
  long lostUntilMs;

  /** Whether the journal has a promise to a change of the source, whose outcome is not known. */
  boolean awaitsAChange;

  private final IOException noAnswer = new IOException("no answer");
  private final VirtualTime time;
  private final RuleSet rules;
  private final String firstSettings;
  private final List<Server> processes;
  private final Set<Long> revokedTokens = new HashSet<>();
  private final Map<String, Long> movedMs = new HashMap<>();
  private final Map<String, Long> newTokens = new HashMap<>();

  /** The attempts to which a running process has said 503. */
  private final Set<Request> refused = Collections.newSetFromMap(new IdentityHashMap<>());

  private SourceSettings settings;
  private RecordJson json;
  private @Nullable Leader leader;
  private long clockErrorMs;
  private long restoredMs;
  private long firstUnjudgedEpoch;
  private long restoreSeenMs;

  SimulatedCluster(VirtualTime time, String members) {
    this.time = time;
    firstSettings = members;
    rules =
        Rules.compile(
            "event sale(n: int)" + (members.contains("'states'") ? STATE : ""),
            new Topology(List.of("till"), Map.of()));
    settings = settingsOf(members, List.of());
    source = settings.source();
    json = readerOf(settings);
    journal = new SimulatedJournal(time, epochAt(0));
    processes = IntStream.range(0, PROCESSES).mapToObj(Server::new).toList();
    elect();
    time.every(TICK_MS, this::tick);
  }

  private SourceSettings settingsOf(String members, List<SourceSettings.Former> former) {
    String text = ("{'sources': [{'at': 'till', " + members + "}]}").replace('\'', '"');
    Source given = Sources.fromText(text, rules).all().getFirst();
    int changes = former.size();
    return new SourceSettings(
        given, Json.parse(text), changes + 1, changes, changes, 0, Map.of(), former);
  }

  private RecordJson readerOf(SourceSettings chosen) {
    var vocabulary = new Vocabulary(rules.schema(), rules.topology());
    return RecordJson.of(
        chosen, it -> new RecordMaker(it, vocabulary, rules.states(), rules.schema(), SECRET));
  }

  /** From now on a record is a sale if that member says so. A restore keeps this change. */
  void findSalesBy(String pointer) {
    var former = new SourceSettings.Former(settings.source(), START_MS + time.nowMs(), true);
    String events = ", 'events': [{'type': 'sale', 'when': {'%s': 'sale'}}]".formatted(pointer);
    settings = settingsOf(firstSettings + events, List.of(former));
    json = readerOf(settings);
    if (leader != null) {
      depose();
    }
  }

  /** Takes the first writer out of the list, by a change that itself leaves no gap. */
  void takeOut(String writer) {
    changeWithNoGap(firstSettings.replace("'" + writer + "', ", ""));
  }

  /** A restore keeps this change. */
  void changeWithNoGap(String members) {
    SourceSettings next = settingsOf(members, List.of());
    var earlier = Map.of(1, source.timing());
    settings =
        new SourceSettings(next.source(), next.written(), 2, 1, 0, 0, Map.of(), List.of(), earlier);
    if (leader != null) {
      depose();
    }
  }

  long epochAt(long ms) {
    return source.times().epochAt(START_MS + ms);
  }

  long startOf(long epoch) {
    return source.times().startMs(epoch) - START_MS;
  }

  long sealedUntilMs() {
    return startOf(journal.frontier().next().epoch());
  }

  /** The end of the gap that a restore may leave, or 0. */
  long lostAtRestoreUntilMs() {
    return restoreSeenMs == 0 ? 0 : restoreSeenMs + source.timing().maxAheadMs() + 200;
  }

  String status() {
    return leader == null ? "no leader" : leader.term.status().toString();
  }

  int leadersNumber() {
    return leader == null ? 0 : leader.process.number;
  }

  /** Whether a post that is sent there now is held up with no sign that the node acts on. */
  boolean failsUnnoticed(int number) {
    Server process = processes.get(number);
    return !process.runs()
        && (process.silentUntilMs - process.silentFromMs < NOTICED_AFTER_MS
            || time.nowMs() - process.silentFromMs > source.timing().retryMs());
  }

  /** The reply may never come. */
  void send(int process, Request request, Consumer<Reply> reply) {
    refused.remove(request);
    time.after(time.between(1, 5), () -> processes.get(process).serve(request, reply));
  }

  boolean hasRefused(Request request) {
    return refused.contains(request);
  }

  /** The writer gets a new token only after so long. */
  void revokeTokenOf(String writer, long ms) {
    long token = tokenOf(writer);
    revokedTokens.add(token);
    time.after(ms, () -> newTokens.put(writer, token + (1L << 32)));
  }

  private long tokenOf(String writer) {
    return newTokens.getOrDefault(writer, (long) writer.hashCode());
  }

  private RefusedPost salvage(Request request, long nowMs) {
    return source.isExact() || source.isByArrival()
        ? RefusedPost.unread()
        : json.salvage(request.body.getBytes(UTF_8), nowMs);
  }

  /** The leader refuses a bad post, and answers once a successor would know. */
  CompletableFuture<NodeSource.Answer> refuseForGood(Request request) {
    var answer = new CompletableFuture<NodeSource.Answer>();
    RefusedPost post = salvage(request, START_MS + time.nowMs());
    Objects.requireNonNull(leader).term.refused(request.writer, "it is bad", post, answer);
    return answer;
  }

  /** The reply is empty if the post is not known to be saved. */
  void feed(TopicPost post, Consumer<Optional<TopicPosition>> reply) {
    if (leader == null || !leader.process.runs()) {
      reply.accept(Optional.empty());
      return;
    }
    long nowMs = leader.process.clock.nowMs();
    List<TopicRecords> parts =
        post.parts().stream().map(it -> TopicRecords.read(it, json, nowMs, _ -> {})).toList();
    var _ =
        leader
            .term
            .feed(post, parts)
            .whenComplete((saved, _) -> reply.accept(Optional.ofNullable(saved)));
  }

  void pause(int number, long ms) {
    Server process = processes.get(number);
    process.fallSilent(ms);
    if (leader != null && leader.process == process) {
      journal.stallFor(Math.min(ms, ELECTION_MS));
    }
  }

  void kill(int number, long ms) {
    Server process = processes.get(number);
    process.isDead = true;
    process.fallSilent(ms);
    if (leader != null && leader.process == process) {
      depose();
    }
    time.after(ms, process::start);
  }

  void killAll(long ms) {
    processes.forEach(process -> kill(process.number, ms));
  }

  /** Every process is down for so long, and starts again on a backup. */
  void restore(Runnable backup, long ms) {
    killAll(ms);
    backup.run();
    restoredMs = START_MS + time.nowMs() + ms;
  }

  /** Every process is down for so long, and starts again with no journal. */
  void loseTheSite(long ms) {
    killAll(ms);
    firstUnjudgedEpoch = journal.frontier().next().epoch();
    journal.loseAll(epochAt(time.nowMs() + ms));
  }

  /** That replica begins with an empty folder. */
  void move(String peer) {
    movedMs.put(peer, START_MS + time.nowMs());
  }

  /** Another replica says whether its folder is a copy that began after a time. */
  private CompletableFuture<byte[]> answerAboutOrigin(String peer, int tag, byte[] request) {
    var in = new ByteReader(request);
    var _ = in.readVarint();
    long sinceMs = in.readVarint();
    FolderOrigin.Kind kind =
        sinceMs < restoredMs
            ? FolderOrigin.Kind.COPY
            : sinceMs < movedMs.getOrDefault(peer, 0L)
                ? FolderOrigin.Kind.NEW
                : FolderOrigin.Kind.KEPT;
    if (kind == FolderOrigin.Kind.COPY) {
      restoreSeenMs = Math.max(restoreSeenMs, time.nowMs() + Math.max(0, clockErrorMs));
    }
    return CompletableFuture.completedFuture(
        new byte[] {(byte) List.of(FolderOrigin.Kind.values()).indexOf(kind)});
  }

  /** Moves every process's clock. */
  void setClocks(long errorMs) {
    clockErrorMs = errorMs;
  }

  /** Ends the open epochs as gaps, so that all that is saved is in a batch. */
  void close() {
    long deadlineMs = time.nowMs() + 100_000;
    while (!journal.frontier().closed()) {
      if (time.nowMs() > deadlineMs) {
        throw new AssertionError("it never closes: " + status());
      } else if (leader != null) {
        leader.term.beginClosing();
      }
      time.runFor(TICK_MS);
    }
  }

  private void tick() {
    processes.stream().filter(Server::runs).forEach(Server::tick);
    if (leader == null) {
      return;
    } else if (leader.term.mustStopForAChange()) {
      depose();
    } else if (leader.process.runs()) {
      leader.tick();
    } else if (leader.process.isMissed()) {
      depose();
    }
  }

  private CompletableFuture<?> call(String process) {
    return processes.get(Integer.parseInt(process)).runs()
        ? CompletableFuture.completedFuture(0L)
        : CompletableFuture.failedFuture(noAnswer);
  }

  private void depose() {
    Leader old = Objects.requireNonNull(leader);
    leader = null;
    old.log.end("it has lost the lead");
    time.after(time.between(50, ELECTION_MS), this::elect);
  }

  private void elect() {
    List<Server> running = processes.stream().limit(REPLICAS).filter(Server::runs).toList();
    if (running.size() <= REPLICAS / 2) {
      time.after(ELECTION_MS, this::elect);
    } else {
      leader = new Leader(running.get((int) time.between(0, running.size() - 1)));
      time.tell("process " + leader.process.number + " leads");
      if (leader.term.awaitsItsSettings()) {
        depose();
      }
    }
  }

  private final class Server {
    final int number;
    AgreedClock clock;
    RelayWatch relays;
    ProcessWatch watch;
    UntoldRefusals untold;
    boolean isTelling;
    boolean isDead;
    private long silentFromMs;
    private long silentUntilMs;

    Server(int number) {
      this.number = number;
      start();
    }

    private void start() {
      isDead = false;
      untold = new UntoldRefusals(4096);
      clock =
          new AgreedClock(
              "own",
              List.of(),
              it -> it,
              _ -> new CompletableFuture<>(),
              time::nowMs,
              () -> START_MS + time.nowMs() + clockErrorMs);
      relays = new RelayWatch(SimulatedCluster.this::call, time::nowMs);
      watch =
          new ProcessWatch(
              Integer.toString(number),
              () -> RING,
              SimulatedCluster.this::call,
              silent ->
                  processes.stream().filter(Server::runs).forEach(it -> it.watch.hear(silent)),
              time::nowMs);
      time.after(0, this::tick);
    }

    void tick() {
      clock.tend();
      watch.tick();
      tellOfRefusals();
    }

    void serve(Request request, Consumer<Reply> reply) {
      if (revokedTokens.contains(tokenOf(request.writer))) {
        reply.accept(Reply.TRY_AGAIN);
        return;
      }
      receive(
          request,
          null,
          it -> {
            if (it.equals(Reply.TRY_AGAIN) && !isDead) {
              refused.add(request);
              untold.add("it said 503", salvage(request, clock.nowMs()));
              tellOfRefusals();
            }
            reply.accept(it);
          });
    }

    private void tellOfRefusals() {
      if (isTelling || untold.isEmpty()) {
        return;
      }
      UntoldRefusals.Notice notice = untold.next().orElseThrow();
      if (leader != null && leader.process.runs() && !leader.log.isOver()) {
        isTelling = true;
        var answer = new CompletableFuture<NodeSource.Answer>();
        List<RefusedPost> posts = UntoldRefusals.Notice.parse(notice.body(), Long.MAX_VALUE);
        leader.term.refusedEarlier(notice.why(), posts, answer);
        var _ =
            answer.thenAccept(
                it -> {
                  isTelling = false;
                  if (it instanceof NodeSource.Saved) {
                    untold.told(notice);
                  }
                });
      }
    }

    void fallSilent(long ms) {
      silentFromMs = time.nowMs();
      silentUntilMs = silentFromMs + ms;
    }

    boolean runs() {
      return !isDead && time.nowMs() >= silentUntilMs;
    }

    boolean isMissed() {
      return !runs() && time.nowMs() - silentFromMs >= ELECTION_MS;
    }

    /** What waits for a paused process is done in any order when it wakes. */
    void whenAwake(Runnable action) {
      if (runs()) {
        action.run();
      } else {
        time.after(Math.max(0, silentUntilMs - time.nowMs()) + time.between(0, 5), action);
      }
    }

    void receive(Request request, @Nullable Server relay, Consumer<Reply> reply) {
      if (isDead) {
        reply.accept(Reply.TRY_AGAIN);
      } else if (!runs()) {
        whenAwake(() -> receive(request, relay, reply));
      } else if (leader != null && leader.process == this) {
        leader.take(request, relay, it -> whenAwake(() -> reply.accept(it)));
      } else if (leader == null || relay != null || watch.hasJustStoodStill()) {
        reply.accept(Reply.TRY_AGAIN);
      } else {
        Server target = leader.process;
        time.after(
            time.between(1, 5),
            () -> target.receive(request, this, it -> whenAwake(() -> reply.accept(it))));
      }
    }
  }

  private final class Leader {
    final Server process;
    final SimulatedJournal.Term log;
    final SourceTerm term;
    private final List<Long> unansweredSinceMs = new ArrayList<>();

    Leader(Server process) {
      this.process = process;
      log = journal.new Term(() -> processes.stream().limit(REPLICAS).anyMatch(Server::isMissed));
      var clock =
          new SourceTime(
              process.clock,
              Optional.empty(),
              SimulatedCluster.this::answerAboutOrigin,
              process.watch,
              revokedTokens::contains);
      var origins = new OriginCalls(clock, pair.isEmpty() ? List.of("peer") : pair, pair);
      term = new SourceTerm(log, new HealthyMonitor(), this::context, clock, origins);
      try {
        term.begin();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private SourceContext context(SavedPosts posts) {
      return new SourceContext(
          settings.source(),
          epochAt(0),
          /* expectsHistory= */ false,
          rules.schema(),
          rules::schema,
          EpochLimits.NONE,
          posts,
          () -> 1 << 26,
          source.isOfATopic() ? settings.former() : List.of());
    }

    void tick() {
      long retryMs = source.timing().retryMs();
      process
          .relays
          .newlySilent(retryMs)
          .or(() -> process.watch.newlySilent(retryMs))
          .ifPresent(term::postsMayHangAt);
      term.tick(unansweredSinceMs.stream().reduce(process.clock.nowMs(), Math::min));
    }

    void refused(String writer, String why, RefusedPost post) {
      if (!log.isOver()) {
        term.refused(writer, why, post);
      }
    }

    void take(Request request, @Nullable Server relay, Consumer<Reply> reply) {
      if (relay != null && relay.number >= REPLICAS) {
        process.relays.passedOnBy(Integer.toString(relay.number));
      }
      Long arrivedMs = process.clock.nowMs();
      LiveSource.Post post;
      try {
        post = read(request, arrivedMs);
      } catch (BadInput bad) {
        refused(request.writer, String.valueOf(bad.getMessage()), salvage(request, arrivedMs));
        reply.accept(Reply.BAD);
        return;
      }
      unansweredSinceMs.add(arrivedMs);
      var answer = new CompletableFuture<NodeSource.Answer>();
      term.saveWithToken(post, tokenOf(request.writer), answer);
      var _ =
          answer.thenAccept(
              it -> time.after(0, () -> process.whenAwake(() -> answer(it, arrivedMs, reply))));
    }

    private void answer(NodeSource.Answer answer, Long arrivedMs, Consumer<Reply> reply) {
      if (!log.isOver()) {
        term.answered(arrivedMs);
      }
      unansweredSinceMs.remove(arrivedMs);
      reply.accept(
          switch (answer) {
            case NodeSource.Saved _ -> Reply.SAVED;
            case NodeSource.WriterIsAt at -> new Reply(409, at.position().next());
            case NodeSource.NotSaved _ -> Reply.TRY_AGAIN;
          });
    }

    private LiveSource.Post read(Request request, long nowMs) {
      byte[] body = request.body.getBytes(UTF_8);
      long untilMs = request.untilMs == 0 ? 0 : START_MS + request.untilMs;
      boolean isNumbered = request.seq > 0;
      if (isNumbered) {
        var _ = source.parseUntilNs(Long.toString(untilMs), nowMs);
      }
      return new LiveSource.Post(
          request.writer,
          json.read(body, 0, nowMs, _ -> {}),
          nowMs,
          untilMs,
          request.isGap,
          /* isLast= */ false,
          request.key.isEmpty() && !isNumbered
              ? null
              : SourceRecord.Id.ofPost(request.key, body, SECRET),
          isNumbered ? new LiveSource.Numbered(request.seq, untilMs * 1_000_000) : null);
    }
  }

  private final class HealthyMonitor implements SourceTerm.Reader {
    @Override
    public long lostUntilMs() {
      return lostUntilMs;
    }

    @Override
    public long mostAheadMsSince(int version) {
      return settings.mostAheadMsSince(version);
    }

    @Override
    public List<String> writersSince(int version) {
      return settings.writersSince(version);
    }

    @Override
    public SourceSettings.Note settings() {
      return settings.noteIn(0);
    }

    @Override
    public List<SourceSettings.Former> former() {
      return source.isOfATopic() ? settings.former() : List.of();
    }

    @Override
    public Optional<String> whyNotReady() {
      return Optional.empty();
    }

    @Override
    public Optional<String> whyInDoubt() {
      return Optional.empty();
    }

    @Override
    public boolean mayBeChanged() {
      return awaitsAChange;
    }

    @Override
    public boolean holdsRestatements() {
      return awaitsAChange;
    }

    @Override
    public boolean hasPast() {
      return true;
    }

    @Override
    public long firstUnjudgedEpoch() {
      return firstUnjudgedEpoch;
    }

    @Override
    public List<Long> bookmark() {
      return journal.batches.reversed().stream()
          .map(it -> it.marks().bookmark())
          .filter(it -> firstUnjudgedEpoch > 0 && !it.isEmpty())
          .findFirst()
          .orElse(List.of());
    }

    @Override
    public boolean hasLostEpochs() {
      return false;
    }

    @Override
    public Optional<String> whyOverloaded(List<Batch> batches) {
      return Optional.empty();
    }

    @Override
    public void saved(List<Batch> batches, long submittedMs) {}
  }
}
