package obligo.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import obligo.formats.BatchLimits;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.model.Schema;
import obligo.sources.batches.Batcher;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.records.UntoldRefusals;
import obligo.sources.settings.Source;
import obligo.sources.settings.SourceSettings;
import obligo.sources.settings.Timestamps;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicRecords;
import obligo.sources.topics.TopicSource;
import obligo.sources.writers.WriterPosition;

/** A source with a journal in memory and a clock of its own. Times are milliseconds after noon. */
public final class TestNode {
  public static final long FIRST_EPOCH = Shop.NOON_MS / 100;

  private record Entry(Batcher.Placed placed, long stampMs) {}

  final List<Batch> batches = new ArrayList<>();
  final List<String> logged = new ArrayList<>();
  Schema newest = Shop.RULES.schema();
  public long nowMs;
  boolean expectsHistory = true;

  /** Of the machine that leads, if its monotonic clock is to be used. */
  Optional<String> boot = Optional.empty();

  /** How far the nodes' clocks are ahead of the true time. */
  private long errorMs;

  private long steadySinceMs;
  int timesReadBack;
  Optional<byte[]> position = Optional.empty();

  private final List<SourceSettings.Former> former = new ArrayList<>();
  private SourceContext context;
  private final List<Entry> entries = new ArrayList<>();
  private LiveSource live;
  private Optional<TopicSource> topic = Optional.empty();

  public TestNode(String members) {
    this(members, 1 << 24, EpochLimits.NONE);
  }

  public TestNode(String members, long roomBytes, EpochLimits limits) {
    context = contextOf(members, roomBytes, limits);
    live = successor();
  }

  /** It is stopped, and started with another sources.json. */
  void restartAs(String members, long outageMs) {
    context = contextOf(members, 1 << 24, EpochLimits.NONE);
    restartAll(outageMs, 0);
  }

  /** A change of the rules that leaves no gap gives it these settings. */
  void apply(String members) {
    apply(members, 0);
  }

  void applyWithAGap(String members) {
    apply(members, live.notedSettings().lastGapId() + 1);
  }

  private void apply(String members, long lastGapId) {
    restartAs(members, 0);
    int version = live.notedSettings().version() + 1;
    live.noteSettings(new SourceSettings.Note(version, lastGapId, 0), List.of(), clock());
    savePosition();
  }

  /** The same for a topic, whose earlier settings hold until that time. */
  void applyAsOf(long timeMs, String members) {
    former.add(new SourceSettings.Former(context.source(), Shop.NOON_MS + timeMs, false));
    apply(members);
  }

  long oldestEntrysStampMs() {
    return entries.stream().mapToLong(Entry::stampMs).min().orElse(Long.MAX_VALUE);
  }

  private SourceContext contextOf(String members, long roomBytes, EpochLimits limits) {
    Source source =
        Shop.source(
            members.contains("'time'")
                ? members
                : "'time': '/ts', 'unit': 'ms', 'id': '/n', " + members);
    return new SourceContext(
        source,
        FIRST_EPOCH,
        expectsHistory,
        Shop.RULES.schema(),
        () -> newest,
        limits,
        this::readBack,
        () -> roomBytes,
        List.copyOf(former));
  }

  SourceContext context() {
    return context;
  }

  static String record(String type, long n, long timeMs) {
    return "{'type': '%s', 'n': %d, 'ts': %d}\n".formatted(type, n, Shop.NOON_MS + timeMs);
  }

  public static String sale(long n, long timeMs) {
    return record("sale", n, timeMs);
  }

  public RecordCounts post(String writer, String lines) {
    return take(writer, lines, false).counts();
  }

  Batcher.Placed take(String writer, String lines, boolean declaresGap) {
    boolean saysUntil = lines.isEmpty() && !writer.equals(LiveSource.NO_WRITER);
    return take(writer, lines, saysUntil ? Shop.NOON_MS + nowMs : 0, declaresGap);
  }

  void postOvertaking(String writer, long overtakesMs, String lines) {
    var _ =
        take(new LiveSource.Post(writer, read(lines), clock(), 0, false).overtaking(overtakesMs));
  }

  /** An empty post that was sent at that time arrives. */
  void deliverEmptyPost(String writer, long sentMs) {
    var _ = take(writer, "", Shop.NOON_MS + sentMs, false);
  }

  private Batcher.Placed take(String writer, String lines, long untilMs, boolean declaresGap) {
    return take(new LiveSource.Post(writer, read(lines), clock(), untilMs, declaresGap));
  }

  RecordCounts postWithKey(String key, String lines) {
    return postWithKey("", key, lines);
  }

  RecordCounts postWithKey(String writer, String key, String lines) {
    return take(keyed(writer, key, lines)).counts();
  }

  LiveSource.Post keyed(String writer, String key, String lines) {
    var id = SourceRecord.Id.ofPost(key, lines.getBytes(UTF_8), 7);
    return new LiveSource.Post(writer, read(lines), clock(), 0, false, false, id);
  }

  /** An exact writer's post. {@code flags} may hold "gap" and "last". */
  public RecordCounts post(String writer, long seq, long untilMs, String lines, String... flags) {
    var post =
        new LiveSource.Post(
            writer,
            read(lines),
            clock(),
            Shop.NOON_MS + untilMs,
            List.of(flags).contains("gap"),
            List.of(flags).contains("last"),
            SourceRecord.Id.ofPost("", lines.getBytes(UTF_8), 7),
            new LiveSource.Numbered(seq, (Shop.NOON_MS + untilMs) * Timestamps.NANOS_IN_MS));
    return take(post).counts();
  }

  WriterPosition positionOf(String writer) {
    return live.positionOf(writer);
  }

  void noteJudgedUntil(long timeMs) {
    live.noteJudgedBefore(FIRST_EPOCH + timeMs / 100);
  }

  /** A post is refused, and what can be read of it is noted. */
  public void refuse(String writer, String lines) {
    refuse(writer, salvage(lines));
  }

  void refuse(String writer, RefusedPost post) {
    live.refused(writer, "no", post, clock());
    savePosition();
  }

  RefusedPost salvage(String lines) {
    return Shop.json(context.source()).salvage(lines.replace('\'', '"').getBytes(UTF_8), clock());
  }

  /** It is told of all that another process has refused. */
  void hear(UntoldRefusals untold) {
    while (!untold.isEmpty()) {
      UntoldRefusals.Notice notice = untold.next().orElseThrow();
      long latestMs = clock() + context.source().timing().maxAheadMs();
      live.refusedEarlier("no", UntoldRefusals.Notice.parse(notice.body(), latestMs), clock());
      savePosition();
      untold.told(notice);
    }
  }

  private void savePosition() {
    entries.add(new Entry(live.notePosition(clock()), live.stampMs()));
  }

  void expectTypes(int types) {
    var _ = live.expectTypes(types);
    savePosition();
  }

  boolean mayPassOver(int types, boolean isConfirmed) {
    return live.mayPassOver(types, isConfirmed);
  }

  void leave(String writer) {
    var _ = take(new LiveSource.Post(writer, List.of(), clock(), 0, false, true, null));
  }

  /** It serves for the first time only then, beside a system that was running. */
  void beginAt(long timeMs) {
    failOverFor(timeMs);
    live.noteUnknownPast(clock());
  }

  /** It goes on with an empty journal, after a stand-in has ended some epochs as gaps. */
  void loseItsSite(long gapUntilMs, long timeMs) {
    long through = FIRST_EPOCH + gapUntilMs / 100 - 1;
    batches.add(new Batch(nextEpoch(), 0, List.of(), Batch.End.GAP, through, false, false));
    entries.clear();
    position = Optional.empty();
    beginAt(timeMs - nowMs);
  }

  void noteForgottenRecords() {
    live.noteForgottenRecords(clock());
  }

  List<DelayedEvent> lateEventsOfTheLastPost() {
    return live.lateEventsOf(entries.getLast().placed);
  }

  private List<SourceRecord> read(String lines) {
    return Shop.read(context.source(), lines, clock());
  }

  private Batcher.Placed take(LiveSource.Post post) {
    Batcher.Placed placed = live.take(post, clock());
    entries.add(new Entry(placed, live.stampMs()));
    return placed;
  }

  public TopicSource topic() {
    return topic.orElseThrow();
  }

  /** The topic's id is always the same. */
  public TopicPosition feed(int partitions, List<TopicPost.Part> parts) {
    return feed(new TopicPost.Description("t", "id", partitions, false), 0, parts);
  }

  TopicPosition feed(
      TopicPost.Description described, long answeredAfterMs, List<TopicPost.Part> parts) {
    return feed(described, answeredAfterMs, 0, parts);
  }

  TopicPosition feed(
      TopicPost.Description described,
      long answeredAfterMs,
      long watchedForMs,
      List<TopicPost.Part> parts) {
    var post =
        new TopicPost(
            "",
            topic().position(clock()).id(),
            described,
            answeredAfterMs,
            watchedForMs,
            0,
            List.of(),
            parts);
    return feed(post);
  }

  public TopicPosition feed(TopicPost post) {
    TopicPost sent = TopicPost.parse(post.toBytes(), _ -> {});
    RecordJson json = Shop.json(context.source());
    topic()
        .take(
            sent,
            sent.parts().stream().map(it -> TopicRecords.read(it, json, clock(), _ -> {})).toList(),
            clock());
    return topic().position(clock());
  }

  /** Its next leader finds this entry in the journal. */
  void inherit(byte[] entry) {
    entries.add(new Entry(new Batcher.Placed(entry, 0, Long.MAX_VALUE, RecordCounts.NONE), 0));
  }

  byte[] lastEntry() {
    return entries.getLast().placed.entry();
  }

  void noteThatAllReplicasAnswer() {
    live.noteThatAllReplicasAnswer(clock());
  }

  void postWithToken(String writer, long token, String lines) {
    var post = new LiveSource.Post(writer, read(lines), clock(), 0, false);
    live.noteToken(post, token, _ -> false, clock());
    var _ = take(post);
  }

  void revoke(long token) {
    live.checkTokens(it -> it == token, clock());
    savePosition();
  }

  void lockOut(String writer) {
    live.noteToken(
        new LiveSource.Post(writer, List.of(), clock(), 0, false), 1, _ -> false, clock());
    revoke(1);
  }

  void noteSilentReplica() {
    live.noteSilentReplica(clock());
  }

  void refuse() {
    refuse(LiveSource.NO_WRITER);
  }

  void refuse(String writer) {
    live.refused(writer, "no", clock());
  }

  void answerAfter(long ms) {
    live.finishedSaving(clock() - ms, clock());
  }

  public void runUntil(long timeMs) {
    runUntil(timeMs, Integer.MAX_VALUE);
  }

  /** Keeps only the entries that a journal must. */
  void runUntil(long timeMs, long unansweredSinceMs) {
    while (nowMs < timeMs) {
      nowMs = Math.min(timeMs, nowMs + 50);
      boot.ifPresent(it -> live.noteMonotonicClock(it, clock() - nowMs));
      List<Batch> due =
          live.due(Shop.NOON_MS + errorMs + Math.min(nowMs, unansweredSinceMs), clock());
      if (!due.isEmpty()) {
        save(due);
      }
      if (topic.isEmpty() && live.hasUnsavedDoubts()) {
        savePosition();
      }
    }
  }

  /** Saves the next batches on the way to a close, and returns whether it has come. */
  public boolean stepToClose() {
    save(live.dueToClose());
    return batches.getLast().close();
  }

  private void save(List<Batch> due) {
    LiveSource.Seal seal = live.seal(due);
    for (Batch batch : due) {
      assertThat(BatchLimits.check(batch).epoch()).isEqualTo(nextEpoch());
      batches.add(batch);
    }
    position = Optional.of(seal.position());
    entries.removeIf(
        it -> it.placed.throughEpoch() < nextEpoch() && it.stampMs < seal.keepFromStampMs());
  }

  public void failOverFor(long outageMs) {
    nowMs += outageMs;
    live = successor();
  }

  void setAllClocksForward(long ms) {
    errorMs += ms;
    steadySinceMs = nowMs;
    live.clockLeapt(ms, clock());
  }

  void restartAll(long outageMs, long clocksForwardMs) {
    errorMs += clocksForwardMs;
    steadySinceMs = nowMs + outageMs;
    failOverFor(outageMs);
  }

  void restoreAfter(long outageMs) {
    failOverFor(outageMs);
    live.noteRestore(clock());
    var _ = take(LiveSource.NO_WRITER, "", false);
  }

  void loseEpochsFor(long outageMs) {
    failOverFor(outageMs);
    live.noteLoss(clock());
    var _ = take(LiveSource.NO_WRITER, "", false);
  }

  private LiveSource successor() {
    var next = new LiveSource(context, nextEpoch());
    entries.forEach(entry -> next.restore(entry.placed.entry()));
    next.begin(position, nowMs - steadySinceMs, clock());
    if (next.isOfATopic()) {
      topic =
          Optional.of(
              new TopicSource(
                  next, it -> entries.add(new Entry(it, next.stampMs())), logged::add, clock()));
    }
    return next;
  }

  private void readBack(long from, long through, Consumer<byte[]> reader) {
    timesReadBack++;
    entries.stream()
        .map(Entry::placed)
        .filter(it -> it.fromEpoch() <= through && it.throughEpoch() >= from)
        .forEach(it -> reader.accept(it.entry()));
  }

  public SourceStatus status() {
    return live.status(Optional.empty(), clock());
  }

  public long sealedUntilMs() {
    return (nextEpoch() - FIRST_EPOCH) * 100;
  }

  /** Each sealed event's number, and when its epoch begins, as in {@code 7@1200}. */
  public List<String> sealedEvents() {
    return batches.stream()
        .flatMap(batch -> batch.events().stream().map(it -> it.words()[0] + "@" + startMs(batch)))
        .toList();
  }

  public List<Long> gaps() {
    return startsOf(batch -> batch.end() == Batch.End.GAP);
  }

  /** When the epochs of such batches begin. */
  public List<Long> startsOf(Predicate<Batch> such) {
    return batches.stream()
        .filter(such)
        .flatMapToLong(
            it -> LongStream.rangeClosed(it.epoch(), it.restate() ? it.epoch() : it.through()))
        .mapToObj(epoch -> (epoch - FIRST_EPOCH) * 100)
        .toList();
  }

  private static long startMs(Batch batch) {
    return (batch.epoch() - FIRST_EPOCH) * 100;
  }

  private long nextEpoch() {
    return batches.isEmpty() ? FIRST_EPOCH : batches.getLast().through() + 1;
  }

  public long clock() {
    return Shop.NOON_MS + nowMs + errorMs;
  }
}
