package obligo.client;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import obligo.client.Backlog.Entry;
import obligo.formats.BatchBytes;
import obligo.formats.BatchLimits;
import obligo.formats.BatchRequest;
import obligo.formats.EventBuilder;
import obligo.formats.Json;
import obligo.formats.SchemaJson;
import obligo.formats.Vocabulary;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * Sends one node its batches, in order, until each is saved. One request is in flight at a time,
 * and what arrives meanwhile goes together in the next. Only a long backlog is pipelined.
 *
 * <p>One thread at a time may send. Futures complete on the ledger's own thread, so what is chained
 * to them must not block. After a {@link Refused}, every waiting future and every later call fails
 * with it: open another ledger, and go on from its {@link #position}.
 */
public final class Ledger implements AutoCloseable {
  private static final String BATCHES_PATH = "/v1/batches";
  private static final long REQUEST_BYTES = 1 << 20;
  private static final long LEAST_REQUEST_BYTES = 16 << 10;
  private static final int SAVES_AFTER_A_FAILED_PIPELINE = 10;
  private static final Duration SILENCE_BEFORE_PROBING = Duration.ofMillis(200);

  /** After so long with no answer, a request is made anew if it can be made smaller or simpler. */
  private static final Duration WAIT_FOR_A_REQUEST = Duration.ofSeconds(3);

  private static final Duration OPENING_SILENCE = Duration.ofSeconds(1);

  /**
   * How a ledger behaves.
   *
   * @param bufferBytes how much may wait for an acknowledgement before sending blocks
   * @param keepBytes how much that is acknowledged is kept, for a node that loses its disk
   * @param declaresLossAGap what to do if such a node lacks more than is kept, or if an epoch is
   *     over one of the node's limits: declare those epochs a gap, or else stop with {@link
   *     Refused}, for the caller to send them from its own records. In an epoch that is over a
   *     limit, only the futures of the batches that are left out fail. A gap keeps verdicts coming
   *     with no operator's help. That gain was not measured, and has no journal entry; the limits
   *     are in journal/limits-at-ingest.md. It is off because a gap gives up those events for good.
   *     Turn it on if the caller has no records to send them from
   * @param latencyNanos told, for each batch, the time from sending it to its acknowledgement
   */
  public record Options(
      long bufferBytes, long keepBytes, boolean declaresLossAGap, LongConsumer latencyNanos) {
    public static final Options DEFAULT = new Options(64 << 20, 8 << 20, false, unused -> {});

    public Options withBufferBytes(long bytes) {
      return new Options(bytes, keepBytes, declaresLossAGap, latencyNanos);
    }

    public Options withKeepBytes(long bytes) {
      return new Options(bufferBytes, bytes, declaresLossAGap, latencyNanos);
    }

    public Options declaringLossAGap() {
      return new Options(bufferBytes, keepBytes, true, latencyNanos);
    }

    public Options withLatencyNanos(LongConsumer listener) {
      return new Options(bufferBytes, keepBytes, declaresLossAGap, listener);
    }
  }

  /** A batch that is ready to be sent. It takes a third of the memory that its events did. */
  public static final class Encoded {
    private final Position start;
    private final Position next;
    private final byte[] bytes;
    private final int events;
    private final int types;
    private final boolean isEmptyRestate;

    private Encoded(Batch batch, BatchBytes codec) {
      start = batch.start();
      next = batch.next();
      bytes = codec.encode(batch);
      events = batch.events().size();
      types = typesNeededBy(batch);
      isEmptyRestate = batch.restate() && next.equals(start);
    }

    private Entry entry() {
      return entryAfter(null);
    }

    private Entry partOf(
        Entry whole, byte @Nullable [] restate, CompletableFuture<Position> saved) {
      return new Entry(start, next, bytes, events, types, restate, whole.queuedNanos(), saved);
    }

    private Entry entryAfter(@Nullable Encoded emptyRestate) {
      byte[] restate =
          emptyRestate != null && emptyRestate.start.equals(start) ? emptyRestate.bytes : null;
      return new Entry(
          start, next, bytes, events, types, restate, System.nanoTime(), new CompletableFuture<>());
    }
  }

  /** What was encoded under an earlier schema reads the same under this one. */
  private record Codecs(Vocabulary vocabulary, BatchBytes batches, BatchRequest requests) {
    Codecs(Vocabulary vocabulary) {
      this(vocabulary, new BatchBytes(vocabulary), new BatchRequest(vocabulary));
    }
  }

  private final Endpoints endpoints;
  private final Options options;
  private final Seeker seeker;
  private final int node;
  private final String positionPath;

  private final Backlog backlog;
  private volatile Codecs codecs;
  private volatile OptionalInt fieldsKept = OptionalInt.empty();
  private Position position;
  private volatile @Nullable Encoded lastEmptyRestate;
  private @Nullable RuntimeException failure;
  private boolean failureThrown;
  private volatile @Nullable Thread deliverer;

  /** How many batches still go in a request each, so as to find the one that is over a limit. */
  private int sendSingly;

  /**
   * Whether a request names only the declarations that it needs, since a restore may have undone
   * later ones, or the node may be unable to ask about them. Until one is refused, or waits for
   * long, it names them all, which is less work for the node.
   */
  private boolean namesOnlyWhatItNeeds;

  /** How many batches fit in a request, since one was too large for the node's heap. */
  private int mostInARequest = Integer.MAX_VALUE;

  /** It shrinks while requests get no answer, as on a link too slow for them, and grows back. */
  private long requestBytes = REQUEST_BYTES;

  /** How many more requests must be saved one at a time, since a pipelined one has failed. */
  private int savesUntilPipelining;

  /** Where an epoch is cut off, since it is full or the node has lost its beginning. */
  private record Cut(Position at, Refused why) {
    /** Whether a batch brings events beyond it, or comes after those. */
    boolean leavesOut(Entry entry) {
      return entry.start().epoch() == at.epoch() && entry.next().isAfter(at);
    }
  }

  private @Nullable Cut cut;

  /** The last epoch that it has ended as a gap unasked, or -1. */
  private long lastLostEpoch = -1;

  private Ledger(Endpoints endpoints, String name, Options options) {
    this.endpoints = endpoints;
    this.options = options;
    this.seeker = new Seeker(endpoints);
    this.codecs = new Codecs(SchemaJson.fromText(get("/v1/schema")));
    this.node =
        numberOf(name).orElseThrow(() -> new BadInput("there is no node " + Json.quote(name)));
    this.positionPath = "/v1/nodes/" + name + "/position";
    this.backlog = new Backlog(options.keepBytes());
    this.position = position(Json.parse(get(positionPath)));
  }

  /** Learns the declarations and the node's position from its replicas. */
  public static Ledger open(Endpoints replicas, String node) {
    return open(replicas, node, Options.DEFAULT);
  }

  public static Ledger open(Endpoints replicas, String node, Options options) {
    Ledger ledger = new Ledger(replicas, node, options);
    Daemons.start("ledger-" + node, ledger::deliverAll);
    return ledger;
  }

  public Vocabulary vocabulary() {
    return codecs.vocabulary;
  }

  /**
   * Says that the caller makes its events from JSON under this vocabulary, and drops their other
   * members. Once the node knows of a further field, the ledger stops with {@link Refused}, rather
   * than have events saved without it.
   */
  public void dropsMembersUnknownTo(Vocabulary vocabulary) {
    fieldsKept = OptionalInt.of(vocabulary.schema().addedFields());
  }

  /** Where the next new batch begins: after all that the node had, and all that was sent since. */
  public synchronized Position position() {
    return position;
  }

  /** Begins an event of a declared type. If it knows none of that name, it asks the cluster. */
  public EventBuilder event(String type) {
    EventType declared =
        vocabulary()
            .schema()
            .type(type)
            .or(() -> newestVocabulary().schema().type(type))
            .orElseThrow(() -> new BadInput("the type " + Json.quote(type) + " is not declared"));
    return new EventBuilder(
        declared, this::numberOf, () -> newestVocabulary().schema().type(declared.id()));
  }

  /** Sends the last events of the current epoch, and seals it. */
  public CompletableFuture<Position> seal(List<Event> events) {
    return sendNext(events, Batch.End.SEAL);
  }

  /** Sends events of the current epoch, which stays open. */
  public CompletableFuture<Position> more(List<Event> events) {
    return sendNext(events, Batch.End.MORE);
  }

  /** Ends the current epoch, and every one up to {@code through}, with no more events. */
  public CompletableFuture<Position> endThrough(long through, Batch.End end) {
    return endThrough(through, end, this::send);
  }

  /** The same, where each batch is given to {@link #send} or to {@link #enqueue}. */
  synchronized CompletableFuture<Position> endThrough(
      long through, Batch.End end, Function<Batch, CompletableFuture<Position>> sender) {
    if (end == Batch.End.MORE || through > Epochs.MAX) {
      throw new BadInput("epochs end with a seal or a gap, and the last is " + Epochs.MAX);
    }
    // Under the lock they go in one request, so a leap that is too far is refused as a whole.
    Position reached = position();
    CompletableFuture<Position> last = backlog.allSaved().thenApply(unused -> reached);
    for (Batch batch : empty(reached, through, end)) {
      last = sender.apply(batch);
    }
    return last;
  }

  /** Tells the node that it will never be sent anything again. */
  public CompletableFuture<Position> closeNode() {
    return send(Batch.closing(position()));
  }

  /**
   * Sends a batch, which may be one that is saved already, but may skip nothing. It blocks only
   * while the buffer is full. The future gives the position after the batch, once it is saved.
   */
  public CompletableFuture<Position> send(Batch batch) {
    return send(encode(batch));
  }

  /** Checks and encodes a batch ahead of its sending. Any thread may call this. */
  public Encoded encode(Batch batch) {
    int known = vocabulary().schema().types().size();
    int newest = typesNeededBy(batch) - 1;
    if (newest >= known && newest >= newestVocabulary().schema().types().size()) {
      throw new BadInput("no type of event has the number " + newest);
    }
    return new Encoded(BatchLimits.check(batch), codecs.batches);
  }

  /** Sends what this ledger has encoded, as {@link #send(Batch)} does. */
  public CompletableFuture<Position> send(Encoded batch) {
    return send(batch, options.bufferBytes());
  }

  /** Sends a batch even if the buffer is full. The caller must then {@link #awaitRoom}. */
  CompletableFuture<Position> enqueue(Batch batch) {
    return send(encode(batch), Long.MAX_VALUE);
  }

  /** Waits while the buffer is overfull. If the ledger has stopped, the next batch will say why. */
  synchronized void awaitRoom() {
    // What is chained to a future runs on the one thread that makes room.
    while (failure == null
        && !Thread.currentThread().equals(deliverer)
        && backlog.waitingBytes() > options.bufferBytes()) {
      try {
        wait();
      } catch (InterruptedException e) {
        throw Unavailable.interrupted();
      }
    }
  }

  private CompletableFuture<Position> send(Encoded batch, long roomBytes) {
    Entry entry = batch.entryAfter(lastEmptyRestate);
    synchronized (this) {
      await(
          () -> backlog.isEmpty() || backlog.waitingBytes() + entry.cost() <= roomBytes,
          Seeker.FOREVER);
      if (entry.start().isAfter(position)) {
        throw new BadInput(
            "a batch at %s skips ahead: %s is at %s"
                .formatted(entry.start(), vocabulary().nodeName(node), position));
      }
      if (entry.next().isAfter(position)) {
        position = entry.next();
      }
      backlog.add(entry);
      if (batch.isEmptyRestate) {
        lastEmptyRestate = batch;
      }
      notifyAll();
    }
    return entry.saved().copy();
  }

  /** Waits until all that was sent is saved, however long that takes. */
  public void flush() {
    flush(Seeker.FOREVER);
  }

  /** Waits until all that was sent is saved. After {@link Unavailable}, the ledger keeps trying. */
  public synchronized void flush(Duration patience) {
    await(backlog::isEmpty, patience);
  }

  void flushWithPatience() {
    flush(endpoints.patience());
  }

  /**
   * Flushes, with the endpoints' patience, and stops. It throws a failure that no other call has.
   * The node itself stays open.
   */
  @Override
  public void close() {
    try {
      synchronized (this) {
        if (!failureThrown) {
          flushWithPatience();
        }
      }
    } finally {
      abort();
    }
  }

  /** Stops at once. What was not acknowledged may or may not be saved. */
  public void abort() {
    fail(new Unavailable("the ledger was closed"));
    synchronized (this) {
      failureThrown = true;
    }
  }

  /** Holds a clock against the node's: now, and with each request from now on. */
  void check(ClockCheck clock) {
    var once = new Seeker(endpoints);
    once.check(clock);
    once.text(
        Call.repeatable(positionPath, endpoints.request(), OPENING_SILENCE), endpoints.patience());
    seeker.check(clock);
  }

  synchronized long lastLostEpoch() {
    return lastLostEpoch;
  }

  static Position position(Json json) {
    return new Position(json.get("epoch").integer(), (int) json.get("offset").integer());
  }

  private CompletableFuture<Position> sendNext(List<Event> events, Batch.End end) {
    Position at = position();
    return send(new Batch(at.epoch(), at.offset(), events, end, at.epoch(), false, false));
  }

  private String get(String path) {
    Call call = Call.repeatable(path, endpoints.request(), OPENING_SILENCE);
    return seeker.text(call, endpoints.patience());
  }

  /** If it knows no node of that name, it asks the cluster. */
  private OptionalInt numberOf(String name) {
    OptionalInt known = vocabulary().topology().number(name);
    return known.isPresent() ? known : newestVocabulary().topology().number(name);
  }

  private Vocabulary newestVocabulary() {
    Vocabulary told = new Operator(endpoints).confirmedVocabulary();
    if (!told.agreesWith(vocabulary())) {
      // What is encoded already would be read as events of other types.
      var undone =
          new BadInput(
              "a restore has undone events or nodes that this ledger knows, and others have their numbers."
                  + " Open another ledger");
      fail(undone);
      throw undone;
    }
    synchronized (this) {
      codecs = new Codecs(vocabulary().widened(told.schema(), told.topology()));
      return vocabulary();
    }
  }

  private void deliverAll() {
    deliverer = Thread.currentThread();
    try {
      while (true) {
        List<Entry> entries;
        synchronized (this) {
          if (backlog.isEmpty()) {
            mostInARequest = Integer.MAX_VALUE;
            savesUntilPipelining = 0;
          }
          await(() -> !backlog.isEmpty(), Seeker.FOREVER);
          entries = backlog.oldest(sendSingly > 0 ? 0 : requestBytes);
        }
        Cut due = cut;
        if (due != null && due.leavesOut(entries.get(0))) {
          leaveOut(entries.get(0), due.at, due.why);
        } else {
          deliver(
              entries.stream()
                  .takeWhile(each -> due == null || !due.leavesOut(each))
                  .limit(mostInARequest)
                  .toList());
        }
      }
    } catch (RuntimeException e) {
      fail(e);
    } finally {
      fail(new Unavailable("the ledger's thread died"));
    }
  }

  private HttpRequest.Builder requestFor(List<Entry> entries) {
    List<byte[]> batches = Backlog.batchesOf(entries);
    int types = entries.stream().mapToInt(Entry::types).max().orElse(0);
    byte[] body =
        namesOnlyWhatItNeeds
            ? codecs.requests.write(node, batches, types)
            : codecs.requests.write(node, batches);
    var request =
        endpoints
            .request()
            .header("Content-Type", BatchRequest.CONTENT_TYPE)
            .POST(BodyPublishers.ofByteArray(body));
    fieldsKept.ifPresent(
        count -> request.header(BatchRequest.FIELDS_KEPT, Integer.toString(count)));
    return request;
  }

  private void deliver(List<Entry> entries) {
    long beganNanos = System.nanoTime();
    long bytes = entries.stream().mapToLong(Entry::cost).sum();
    boolean mayShrink = bytes > LEAST_REQUEST_BYTES && entries.size() > 1;
    String answer;
    try {
      Call call = Call.repeatable(BATCHES_PATH, requestFor(entries), SILENCE_BEFORE_PROBING);
      answer =
          seeker.text(
              call.probing(positionPath),
              namesOnlyWhatItNeeds && !mayShrink ? Seeker.FOREVER : WAIT_FOR_A_REQUEST);
    } catch (Unavailable noAnswer) {
      if (namesOnlyWhatItNeeds && !mayShrink) {
        throw noAnswer;
      }
      namesOnlyWhatItNeeds = true;
      if (mayShrink) {
        requestBytes = Math.max(LEAST_REQUEST_BYTES, Math.min(bytes, requestBytes) / 4);
      }
      return;
    } catch (Refused refusal) {
      if (refusal.isRequestTooLarge() && entries.size() > 1) {
        mostInARequest = entries.size() / 2;
      } else if (refusal.isRequestTooLarge() && entries.get(0).events() > 1) {
        halve(entries.get(0));
      } else if (refusal.isRequestTooLarge()) {
        if (!options.declaresLossAGap() || entries.get(0).events() == 0) {
          throw refusal;
        }
        cut = new Cut(entries.get(0).start(), refusal);
      } else if (refusal.status() == HTTP_BAD_REQUEST && !namesOnlyWhatItNeeds) {
        namesOnlyWhatItNeeds = true;
      } else if (!refusal.isEpochFull()) {
        catchNodeUp(refusal);
      } else if (entries.size() > 1) {
        sendSingly = entries.size();
      } else if (options.declaresLossAGap()) {
        cut = new Cut(refusal.position().orElseThrow(), refusal);
      } else {
        throw refusal;
      }
      return;
    }
    sendSingly = Math.max(0, sendSingly - 1);
    acknowledge(entries);
    long tookNanos = System.nanoTime() - beganNanos;
    if (tookNanos < WAIT_FOR_A_REQUEST.toNanos()) {
      requestBytes = Math.min(REQUEST_BYTES, 2 * requestBytes);
    }
    savesUntilPipelining = Math.max(0, savesUntilPipelining - 1);
    boolean wasQuick = tookNanos < Pipeline.PATIENCE.toNanos() / 2;
    if (wasQuick && mayPipelineAfter(answer)) {
      pipeline();
    }
  }

  /** What the node has already may be refused, and then nothing after it must be saved. */
  private synchronized boolean mayPipelineAfter(String answer) {
    return hasALongBacklog()
        && savesUntilPipelining == 0
        && cut == null
        && sendSingly == 0
        && requestBytes == REQUEST_BYTES
        && mostInARequest == Integer.MAX_VALUE
        && position(Json.parse(answer)).equals(backlog.start());
  }

  private synchronized boolean hasALongBacklog() {
    return failure == null && backlog.waitingBytes() > 2 * REQUEST_BYTES;
  }

  private void pipeline() {
    try (var pipeline = new Pipeline(endpoints, URI.create(seeker.current() + BATCHES_PATH))) {
      while (savesUntilPipelining == 0) {
        List<Entry> next = nextFor(pipeline);
        if (!next.isEmpty()) {
          pipeline.send(next, requestFor(next));
        } else if (pipeline.isEmpty()) {
          return;
        } else {
          List<Entry> saved = pipeline.awaitOldest();
          savesUntilPipelining = saved.isEmpty() ? SAVES_AFTER_A_FAILED_PIPELINE : 0;
          acknowledge(saved);
        }
      }
    }
  }

  private synchronized List<Entry> nextFor(Pipeline pipeline) {
    return pipeline.isFull() || !hasALongBacklog()
        ? List.of()
        : backlog.oldestAfter(pipeline.entriesInFlight(), REQUEST_BYTES);
  }

  private void acknowledge(List<Entry> entries) {
    long now = System.nanoTime();
    for (Entry entry : entries) {
      if (!entry.saved().isDone()) {
        options.latencyNanos().accept(now - entry.queuedNanos());
        entry.saved().complete(entry.next());
      }
    }
    synchronized (this) {
      backlog.acknowledge(entries.size());
      notifyAll();
    }
  }

  /** Puts two batches in the place of the oldest, which is too large for a request by itself. */
  private void halve(Entry entry) {
    Batch whole = codecs.batches.decode(entry.bytes());
    List<Event> events = whole.events();
    int half = events.size() / 2;
    long epoch = whole.epoch();
    var first =
        new Batch(
            epoch,
            whole.offset(),
            events.subList(0, half),
            Batch.End.MORE,
            epoch,
            whole.restate(),
            false,
            whole.marks());
    var second =
        new Batch(
            epoch,
            whole.offset() + half,
            events.subList(half, events.size()),
            whole.end(),
            whole.through(),
            false,
            whole.close());
    // One that is only sent again, to a node that has lost it, may still be given up.
    CompletableFuture<Position> firstSaved =
        entry.saved().isDone() ? entry.saved() : new CompletableFuture<>();
    Entry head = new Encoded(first, codecs.batches).partOf(entry, entry.restate(), firstSaved);
    Entry tail = new Encoded(second, codecs.batches).partOf(entry, null, entry.saved());
    synchronized (this) {
      backlog.dropOldest();
      backlog.addFirst(tail);
      backlog.addFirst(head);
    }
  }

  /** Fails the oldest batch, and sends in its place what it says beside its events. */
  private void leaveOut(Entry entry, Position at, Refused refusal) {
    noteLost(at.epoch());
    Batch batch = codecs.batches.decode(entry.bytes());
    List<Batch> rest = new ArrayList<>();
    if (batch.end() != Batch.End.MORE) {
      rest.addAll(empty(at, at.epoch(), Batch.End.GAP));
      rest.addAll(empty(new Position(at.epoch() + 1, 0), batch.through(), batch.end()));
      cut = null;
    }
    if (batch.close()) {
      rest.add(Batch.closing(rest.isEmpty() ? at : batch.next()));
    }
    entry.saved().completeExceptionally(refusal);
    synchronized (this) {
      backlog.dropOldest();
      putFirst(rest);
      sendSingly = 0;
      notifyAll();
    }
  }

  /** We skip nothing, so a node that wants something earlier has lost it. Other refusals stand. */
  private synchronized void catchNodeUp(Refused refusal) {
    Position wanted =
        refusal.position().filter(backlog.start()::isAfter).orElseThrow(() -> refusal);
    backlog.rewindTo(wanted);
    if (!backlog.start().isAfter(wanted)) {
      return;
    }
    backlog.skipToWholeEpoch();
    if (!options.declaresLossAGap()) {
      throw refusal;
    }
    if (backlog.start().offset() > 0) {
      var beginning = new Position(backlog.start().epoch(), 0);
      cut = new Cut(wanted.isAfter(beginning) ? wanted : beginning, refusal);
    }
    noteLost(backlog.start().epoch() - 1);
    putFirst(empty(wanted, backlog.start().epoch() - 1, Batch.End.GAP));
  }

  private synchronized void putFirst(List<Batch> batches) {
    for (int at = batches.size() - 1; at >= 0; at--) {
      backlog.addFirst(new Encoded(batches.get(at), codecs.batches).entry());
    }
  }

  private synchronized void noteLost(long epoch) {
    lastLostEpoch = Math.max(lastLostEpoch, epoch);
  }

  private void fail(RuntimeException cause) {
    List<Entry> lost;
    synchronized (this) {
      if (failure != null) {
        return;
      }
      failure = cause;
      lost = backlog.oldest(Long.MAX_VALUE);
      notifyAll();
    }
    seeker.close();
    lost.forEach(entry -> entry.saved().completeExceptionally(cause));
  }

  /** Waits with the lock held, unless the ledger has stopped. */
  private void await(BooleanSupplier condition, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (failure == null && !condition.getAsBoolean()) {
      long left = deadline - System.nanoTime();
      if (left <= 0) {
        throw new Unavailable(
            "%s has not acknowledged %s; %s"
                .formatted(vocabulary().nodeName(node), backlog.start(), seeker.trouble()));
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      } catch (InterruptedException e) {
        throw Unavailable.interrupted();
      }
    }
    if (failure != null) {
      failureThrown = true;
      throw failure;
    }
  }

  private static int typesNeededBy(Batch batch) {
    int newest = -1;
    for (Event event : batch.events()) {
      newest = Math.max(newest, event.type());
    }
    return newest + 1;
  }

  /** As few batches as it takes to end every epoch from a position through another epoch. */
  private static List<Batch> empty(Position from, long through, Batch.End end) {
    List<Batch> batches = new ArrayList<>();
    for (Position at = from; at.epoch() <= through; at = batches.get(batches.size() - 1).next()) {
      long last = Math.min(through, at.epoch() + BatchLimits.MAX_THROUGH_EPOCHS);
      batches.add(new Batch(at.epoch(), at.offset(), List.of(), end, last, false, false));
    }
    return batches;
  }
}
