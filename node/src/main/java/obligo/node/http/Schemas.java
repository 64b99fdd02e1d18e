package obligo.node.http;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import obligo.formats.AddedTypes;
import obligo.formats.BatchJson;
import obligo.formats.BatchRequest;
import obligo.formats.NotDeclared;
import obligo.formats.SchemaJson;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.model.Schema;
import obligo.node.host.ControlReplica;
import obligo.node.host.Host;
import obligo.node.host.JournalReplica;

/**
 * The declared events, as far as this process knows. A declaration is never undone, so it takes
 * every event that it has heard of. It asks the control log when it meets a type that it has not.
 */
final class Schemas {
  /** The means to read batches, under one schema. */
  record Readers(Vocabulary vocabulary, BatchJson json, BatchRequest binary) {
    Readers(Vocabulary vocabulary) {
      this(vocabulary, new BatchJson(vocabulary), new BatchRequest(vocabulary));
    }

    Schema schema() {
      return vocabulary.schema();
    }

    String fingerprint() {
      return HexFormat.of().toHexDigits(binary.fingerprint());
    }
  }

  /** The declarations, and the {@link System#nanoTime} at which the control log had no others. */
  record Confirmed(Vocabulary vocabulary, long askedNanos) {}

  /** When a question was put that the control log has answered. */
  private record Asked(long ms, long nanos) {}

  private static final long REFRESH_AFTER_MS = 1000;

  /** An answer that is about to be renewed outlasts a failover of 5 s, as a grant does. */
  private static final long LATELY_MS = 6000;

  private final Host host;
  private final Leaders leaders;
  private final AnswerLimit showing = AnswerLimit.of("the schema");
  private final AtomicBoolean isRefreshing = new AtomicBoolean();

  /** Digests of added fields that {@link #known} has, or has had. */
  private final Set<Long> fieldsKnown = new CopyOnWriteArraySet<>(Set.of(0L));

  private volatile Asked asked = new Asked(0, System.nanoTime());
  private volatile Readers known;
  private volatile boolean hasBeenTold;
  private volatile long incarnation;

  Schemas(Host host, Leaders leaders) {
    this.host = host;
    this.leaders = leaders;
    known = new Readers(host.cluster().vocabulary());
  }

  /** Answers {@code GET /v1/schema}. */
  void show(Request request) throws IOException {
    boolean confirm = "true".equals(request.parameters().get("confirm"));
    Readers readers = confirm ? confirmed(!request.relayed(), request.token()) : heardOf();
    if (readers.fingerprint().equals(request.parameters().get("unless"))) {
      request.send(204, "application/json", "");
    } else {
      showing.json(request, () -> SchemaJson.toText(readers.vocabulary()));
    }
  }

  /**
   * Learns of every field that a rule may read at a journal, lest one be dropped as payload. A
   * journal that may have lost its note of them leaves that to the control log, which is asked
   * once.
   */
  void requireFieldsOf(JournalReplica journal, Request request, BooleanSupplier dropsPayload) {
    if (!hasBeenTold && !journal.knowsItsFields() && dropsPayload.getAsBoolean()) {
      var _ = confirmed(request);
    }
    Schema heard = journal.newestSchema();
    if (heard.addedFields() > known.schema().addedFields()) {
      var _ = learn(new Vocabulary(heard, known.vocabulary().topology()));
    }
    long noted = journal.knownFields().digest();
    if (!fieldsKnown.contains(noted)) {
      if (AddedTypes.digestOfFields(heardOf().schema()) != noted) {
        var _ = confirmed(request);
      }
      fieldsKnown.add(noted);
    }
  }

  /** The same for a request that may have any payload. */
  void requireFieldsOf(JournalReplica journal, Request request) {
    requireFieldsOf(journal, request, () -> true);
  }

  /** Reads a request. It refuses an event as not declared only on the word of the control log. */
  <T> T read(Request request, Function<Readers, T> reading) {
    if (incarnation != host.incarnation()) {
      followIncarnation();
    }
    try {
      return reading.apply(known);
    } catch (NotDeclared _) {
      // A monitor of this process may have heard of it since.
      try {
        return reading.apply(heardOf());
      } catch (NotDeclared _) {
        // If the control log does not declare it either, this reading throws the same.
        return reading.apply(confirmed(request));
      }
    }
  }

  /**
   * The declarations as the control log has given them in the last seconds, or a 503. Only by those
   * may a record be passed over: a process that is cut off would never hear of its type.
   */
  Confirmed lately(String token) {
    long ageMs = Math.abs(System.currentTimeMillis() - asked.ms);
    if (ageMs >= LATELY_MS && !refresh(token)) {
      throw Problem.unavailable(
          "the control log does not say which events are declared now, so no record can be passed over");
    }
    if (ageMs >= REFRESH_AFTER_MS && ageMs < LATELY_MS && isRefreshing.compareAndSet(false, true)) {
      var _ =
          CompletableFuture.supplyAsync(() -> refresh(token), Thread::startVirtualThread)
              .whenComplete((_, _) -> isRefreshing.set(false));
    }
    long askedNanos = asked.nanos;
    return new Confirmed(heardOf().vocabulary(), askedNanos);
  }

  /**
   * Waits until no process may pass a record over on a word that the control log gave before now.
   */
  static void outwaitEarlierWords() {
    var _ =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, LATELY_MS, TimeUnit.MILLISECONDS)
            .join();
  }

  /** Asks the control log for what {@link #lately} gives, and returns whether it has answered. */
  boolean refresh(String token) {
    var now = new Asked(System.currentTimeMillis(), System.nanoTime());
    boolean isAnswered = askTheControlLog(true, token).isPresent();
    if (isAnswered) {
      noteAnswered(now);
    }
    return isAnswered;
  }

  private synchronized void noteAnswered(Asked question) {
    asked = question.nanos - asked.nanos > 0 ? question : asked;
  }

  /** Whether this process may have saved an event that none of its monitors has heard of. */
  boolean isAheadOfTheMonitors() {
    return known.schema().isLaterThan(host.newestRules().schema());
  }

  /** The one way to undo a declaration is to accept the loss of the control log. */
  private synchronized void followIncarnation() {
    long now = host.incarnation();
    if (incarnation != 0 && incarnation != now) {
      fieldsKnown.retainAll(Set.of(0L));
      known = new Readers(host.cluster().vocabulary());
    }
    incarnation = now;
  }

  Readers heardOf() {
    return learn(vocabularyOf(host.newestRules()));
  }

  private Optional<Readers> askTheControlLog(boolean mayPassOn, String token) {
    Optional<Readers> told =
        host.controlLog()
            .flatMap(ControlReplica::settledRules)
            .map(rules -> vocabularyOf(rules.newest()))
            .or(() -> mayPassOn ? askTheLeader(token) : Optional.empty())
            .map(this::learn);
    if (told.isPresent()) {
      hasBeenTold = true;
    }
    return told;
  }

  /** A request that was passed on may ask too, since it is only the question that goes further. */
  private Readers confirmed(Request request) {
    return confirmed(true, request.token());
  }

  private Readers confirmed(boolean mayPassOn, String token) {
    return askTheControlLog(mayPassOn, token)
        .orElseThrow(
            () ->
                Problem.unavailable(
                    "the control log does not say which events are declared now. Until it does,"
                        + " only those that this process has heard of are taken, perhaps only with no other members than their fields"));
  }

  private Optional<Vocabulary> askTheLeader(String token) {
    Readers mine = known;
    return leaders
        .getUnlessSame("/v1/schema?confirm=true&unless=" + mine.fingerprint(), token)
        .map(text -> text.isEmpty() ? mine.vocabulary() : SchemaJson.fromText(text));
  }

  private static Vocabulary vocabularyOf(RuleSet rules) {
    return new Vocabulary(rules.schema(), rules.topology());
  }

  private synchronized Readers learn(Vocabulary told) {
    followIncarnation();
    if (known.vocabulary().lacksAnyOf(told.schema(), told.topology())) {
      known = new Readers(known.vocabulary().widened(told.schema(), told.topology()));
    }
    return known;
  }
}
