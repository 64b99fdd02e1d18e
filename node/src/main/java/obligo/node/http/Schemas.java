package obligo.node.http;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.formats.BatchJson;
import obligo.formats.BatchRequest;
import obligo.formats.NotDeclared;
import obligo.formats.SchemaJson;
import obligo.formats.Vocabulary;
import obligo.model.BadInput;
import obligo.model.Schema;
import obligo.node.host.Host;
import obligo.node.host.PartitionReplica;
import obligo.node.host.SchemaLease;
import obligo.node.host.SchemaLease.Moment;
import org.jspecify.annotations.Nullable;

/**
 * The declared events, as far as this process knows. Those that the cluster started with never
 * change. Those that were added later can be undone by a restore, so it takes them only under a
 * {@link SchemaLease}. It asks the log when it lacks that, or meets a type that it has not heard
 * of.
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

  private final Host host;
  private final Leaders leaders;
  private final AnswerLimit showing = AnswerLimit.of("the schema");
  private final AtomicBoolean isRenewing = new AtomicBoolean();

  /** A guess, unless the lease is held and is for the same schema. */
  private volatile Readers known;

  private volatile @Nullable SchemaLease lease;

  Schemas(Host host, Leaders leaders) {
    this.host = host;
    this.leaders = leaders;
    known = new Readers(host.cluster().vocabulary());
  }

  /** Answers {@code GET /v1/schema}. */
  void show(Request request) throws IOException {
    boolean confirm = "true".equals(request.parameters().get("confirm"));
    String partition = request.parameters().get("partition");
    Readers readers =
        partition != null
            ? ofPartition(partition, request)
            : confirm ? confirmed(request) : likeliest();
    if (readers.fingerprint().equals(request.parameters().get("unless"))) {
      request.send(204, "application/json", "");
    } else {
      showing.json(request, () -> SchemaJson.toText(readers.vocabulary()));
    }
  }

  /** Reads what does not depend on any added declaration, such as a request's node. */
  <T> T read(Request request, Function<Readers, T> reading) {
    return read(request, reading, _ -> false);
  }

  /** Takes an added event, or refuses one, only on the word of the log. */
  <T> T read(Request request, Function<Readers, T> reading, Predicate<T> hasAddedEvents) {
    Readers readers = known;
    try {
      T read;
      try {
        read = reading.apply(readers);
      } catch (NotDeclared _) {
        // It may have been declared since. If not, the second reading throws the same.
        readers = heardOf();
        read = reading.apply(readers);
      }
      if (!hasAddedEvents.test(read) || useLease(readers, request.token())) {
        return read;
      }
    } catch (NotDeclared _) {
      // The log may know events that this process has not heard of.
    } catch (BadInput bad) {
      if (!addsEvents(readers) || isLeased(readers)) {
        throw bad;
      }
    }
    Readers confirmed = confirmed(request);
    try {
      return reading.apply(confirmed);
    } catch (NotDeclared refusal) {
      requireNoPartitionDeclaresMore(confirmed, request.token());
      throw refusal;
    }
  }

  /** Whether this process may have saved an event that none of its monitors has heard of. */
  boolean isAheadOfTheMonitors(Request request) {
    int heard = host.newestRules().schema().types().size();
    // What it knows may have been undone since, and then only the log can say so.
    return known.schema().types().size() > heard
        && askTheLog(true, request.token())
            .map(now -> now.schema().types().size() > heard)
            .orElse(true);
  }

  /** A refusal is final, and partition 0 cannot tell if it was put back with its memory. */
  private void requireNoPartitionDeclaresMore(Readers confirmed, String token) {
    List<Integer> others =
        IntStream.range(1, host.cluster().layout().partitions()).boxed().toList();
    Map<Integer, Schema> answers = leaders.askEach(others, it -> ask(it, confirmed, token));
    for (int partition : others) {
      Schema theirs = answers.get(partition);
      if (theirs == null || theirs.types().size() > confirmed.schema().types().size()) {
        throw Problem.unavailable(
            "partition 0 of the verdict log does not declare an event of this request, but partition "
                + partition
                + " does not confirm that yet");
      }
    }
  }

  private boolean addsEvents(Readers readers) {
    return readers.schema().types().size() > host.cluster().vocabulary().schema().types().size();
  }

  private boolean isLeased(Readers readers) {
    SchemaLease last = lease;
    return last != null && last.isHeld(Moment.now()) && last.schema().equals(readers.schema());
  }

  /** Returns whether the lease is held. It is renewed early, so that no batch waits for that. */
  private boolean useLease(Readers readers, String token) {
    SchemaLease last = lease;
    if (last == null || !isLeased(readers)) {
      return false;
    }
    if (last.isDue(Moment.now()) && isRenewing.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> renew(token));
    }
    return true;
  }

  private void renew(String token) {
    try {
      // If there is no answer, the next batch tries again.
      var _ = askTheLog(true, token);
    } finally {
      isRenewing.set(false);
    }
  }

  /** The best that can be told without the log. What a lease no longer covers may be undone. */
  private Readers likeliest() {
    Readers readers = heardOf();
    Schema heard = host.newestRules().schema();
    return isLeased(readers) || heard.equals(readers.schema()) ? readers : readersOf(heard);
  }

  private Readers heardOf() {
    Schema heard = host.newestRules().schema();
    Readers before = known;
    boolean isNews =
        heard.agreesWith(before.schema())
            ? heard.types().size() > before.schema().types().size()
            : !isLeased(before);
    return isNews ? adopt(heard) : before;
  }

  private Readers confirmed(Request request) {
    return askTheLog(!request.relayed(), request.token())
        .orElseThrow(
            () ->
                Problem.unavailable(
                    "partition 0 of the verdict log does not say which events are declared now."
                        + " Until it does, only those that the cluster started with are taken"));
  }

  /** Takes a new lease. Empty if no leader answers. */
  private Optional<Readers> askTheLog(boolean mayPassOn, String token) {
    Moment askedAt = Moment.now();
    Optional<Readers> answer =
        declaredIn(0)
            .or(() -> mayPassOn ? askTheLeader(0, known, token) : Optional.empty())
            .map(this::adopt);
    answer.ifPresent(readers -> lease = new SchemaLease(readers.schema(), askedAt));
    return answer;
  }

  /** Empty unless this process leads that partition. */
  private Optional<Schema> declaredIn(int partition) {
    return host.partition(partition)
        .filter(PartitionReplica::confirmLead)
        .map(leader -> leader.log().rulebook().versions().getLast().ruleSet().schema());
  }

  private Readers ofPartition(String number, Request request) {
    Readers mine = known;
    int partition =
        IntStream.range(0, host.cluster().layout().partitions())
            .filter(each -> number.equals(Integer.toString(each)))
            .findAny()
            .orElseThrow(() -> Problem.badRequest("the verdict log has no such partition"));
    return (request.relayed() ? declaredIn(partition) : ask(partition, mine, request.token()))
        .map(schema -> schema.equals(mine.schema()) ? mine : readersOf(schema))
        .orElseThrow(() -> Problem.unavailable("no leader of that partition answers"));
  }

  private Optional<Schema> ask(int partition, Readers mine, String token) {
    return declaredIn(partition).or(() -> askTheLeader(partition, mine, token));
  }

  private Optional<Schema> askTheLeader(int partition, Readers mine, String token) {
    String path = "/v1/schema?partition=" + partition + "&unless=" + mine.fingerprint();
    return leaders
        .getUnlessSame(host.cluster().layout().hub(partition), path, token)
        .map(text -> text.isEmpty() ? mine.schema() : SchemaJson.fromText(text).schema());
  }

  private synchronized Readers adopt(Schema schema) {
    if (!schema.equals(known.schema())) {
      known = readersOf(schema);
    }
    return known;
  }

  private Readers readersOf(Schema schema) {
    return new Readers(host.cluster().vocabulary().widened(schema));
  }
}
