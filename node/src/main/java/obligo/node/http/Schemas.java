package obligo.node.http;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import obligo.formats.BatchJson;
import obligo.formats.BatchRequest;
import obligo.formats.NotDeclared;
import obligo.formats.SchemaJson;
import obligo.formats.Vocabulary;
import obligo.language.Rulebook;
import obligo.model.Schema;
import obligo.node.host.Host;
import obligo.node.host.PartitionReplica;

/**
 * The declared events, as far as this process knows. Each version of the rules can only add to
 * them, so what it has learnt stays true, and it asks the log only about a type that it has not
 * heard of. Only a restore takes events back, and then it goes by what its replicas have now.
 */
final class Schemas {
  private static final String CONFIRMED = "/v1/schema?confirm=true";

  /** The means to read batches, under one schema. */
  record Readers(Vocabulary vocabulary, BatchJson json, BatchRequest binary) {
    Readers(Vocabulary vocabulary) {
      this(vocabulary, new BatchJson(vocabulary), new BatchRequest(vocabulary));
    }
  }

  private final Host host;
  private final Leaders leaders;
  private final AnswerLimit showing = AnswerLimit.of("the schema");
  private volatile Readers known;

  /** The id of the last version that {@link #known} was set by. */
  private volatile long followed;

  Schemas(Host host, Leaders leaders) {
    this.host = host;
    this.leaders = leaders;
    known = new Readers(host.cluster().vocabulary());
  }

  /** Answers {@code GET /v1/schema}. */
  void show(Request request) throws IOException {
    boolean confirm = "true".equals(request.parameters().get("confirm"));
    Vocabulary vocabulary = (confirm ? confirmed(request) : heardOf()).vocabulary();
    showing.json(request, () -> SchemaJson.toText(vocabulary));
  }

  /** Throws {@link NotDeclared} only if the log says so. */
  <T> T read(Request request, Function<Readers, T> reading) {
    forgetWhatIsUndone();
    try {
      return reading.apply(known);
    } catch (NotDeclared _) {
      try {
        return reading.apply(heardOf());
      } catch (NotDeclared _) {
        // The log may know events that this process has not heard of. If not, this throws.
        return reading.apply(confirmed(request));
      }
    }
  }

  /** It waits for no compilation, since that would hold up batches at every change of rules. */
  private void forgetWhatIsUndone() {
    if (known.vocabulary().schema().types().size()
        > host.cluster().vocabulary().schema().types().size()) {
      host.loggedVersion()
          .filter(version -> version.id() != followed && version.compilation().isReady())
          .ifPresent(this::follow);
    }
  }

  private synchronized void follow(Rulebook.Version version) {
    followed = version.id();
    if (!version.ruleSet().schema().equals(known.vocabulary().schema())) {
      known = readersOf(version.ruleSet().schema());
    }
  }

  private Readers readersOf(Schema schema) {
    return new Readers(host.cluster().vocabulary().widened(schema));
  }

  private Readers heardOf() {
    forgetWhatIsUndone();
    return learn(host.newestRules().schema());
  }

  private Readers confirmed(Request request) {
    if (host.partition(0).filter(PartitionReplica::confirmLead).isPresent()) {
      return heardOf();
    }
    Optional<String> answer =
        request.relayed()
            ? Optional.empty()
            : leaders.get(host.cluster().layout().hub(0), CONFIRMED, request);
    return answer
        .map(text -> learn(SchemaJson.fromText(text).schema()))
        .orElseThrow(
            () ->
                Problem.unavailable(
                    "partition 0 of the verdict log does not say whether more events have been"
                        + " declared than this process knows"));
  }

  private synchronized Readers learn(Schema schema) {
    Schema before = known.vocabulary().schema();
    if (schema.types().size() > before.types().size() || !schema.agreesWith(before)) {
      known = readersOf(schema);
    }
    return known;
  }
}
