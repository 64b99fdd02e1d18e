package obligo.node.http;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import obligo.formats.AddedTypes;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.node.deployment.Directory;
import obligo.node.host.Host;
import obligo.node.host.SchemaUsed;
import obligo.sources.records.RecordJson;
import obligo.sources.records.RecordMaker;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.SourceSettings;
import obligo.sources.settings.Sources;

/**
 * Reads sources' records. One is passed over, or refused for an unknown node, only on the control
 * log's recent word.
 */
final class RecordFormats {
  /** The means to read a node's records, and what they were made from. */
  private record Format(
      long settingsId,
      Sources sources,
      Vocabulary known,
      List<State> states,
      long notedFields,
      RecordJson json) {}

  private record Read<T>(T records, Vocabulary under) {}

  /** Each waits up to a second for the control log to decide on a change. */
  private static final int MOST_READINGS = 4;

  private final Host host;
  private final Schemas schemas;
  private final long secret;
  private final Map<Integer, Format> formats = new ConcurrentHashMap<>();

  RecordFormats(Host host, Directory directory, Schemas schemas) {
    this.host = host;
    this.schemas = schemas;
    this.secret = HexFormat.fromHexDigitsToLong(directory.deployment().digestSecret());
  }

  SourceRecord.Id idOfPost(String key, byte[] body) {
    return SourceRecord.Id.ofPost(key, body, secret);
  }

  static boolean anyIsPassedOver(List<SourceRecord> records) {
    return records.stream().anyMatch(record -> record.event() == null);
  }

  /**
   * Reads a request and gives it to its source. Both are repeated if it passed something over, and
   * more may be declared.
   */
  <T, A> A readAndSave(
      Request request,
      int node,
      SourceSettings settings,
      Function<RecordJson, T> reading,
      Predicate<T> passesOver,
      BiFunction<T, Optional<SchemaUsed>, A> saving) {
    RequestMemory memory = request.memory();
    long undecoded = memory.reserved();
    host.journal(node).ifPresent(journal -> schemas.requireFieldsOf(journal, request));
    var _ = schemas.heardOf();
    for (int readings = 1; ; readings++) {
      Read<T> read =
          schemas.read(
              request,
              readers -> {
                memory.shrinkTo(undecoded);
                Vocabulary known = readers.vocabulary();
                return new Read<>(reading.apply(format(node, settings, known)), known);
              });
      if (!passesOver.test(read.records)) {
        return saving.apply(read.records, Optional.empty());
      }
      Schemas.Confirmed lately = schemas.lately(request.token());
      Vocabulary confirmed = lately.vocabulary();
      host.journal(node).orElseThrow().noteDeclared(confirmed.schema());
      if (read.under.lacksAnyOf(confirmed.schema(), confirmed.topology())) {
        continue;
      }
      var used = new SchemaUsed(read.under.schema().types().size(), lately.askedNanos());
      try {
        return saving.apply(read.records, Optional.of(used));
      } catch (SchemaUsed.Outdated outdated) {
        if (readings >= MOST_READINGS) {
          throw Problem.unavailable(String.valueOf(outdated.getMessage()));
        }
        var _ = schemas.refresh(request.token());
      }
    }
  }

  RefusedPost salvage(int node, byte[] body) {
    Vocabulary known = schemas.heardOf().vocabulary();
    RefusedPost post =
        format(node, host.newestSources().at(node).orElseThrow(), known)
            .salvage(body, host.clock().nowMs());
    post.wasReadWith(known.schema().types().size());
    return post;
  }

  @SuppressWarnings("ReferenceEquality") // To compare them is to read every declaration.
  private RecordJson format(int node, SourceSettings settings, Vocabulary known) {
    RuleSet rules = host.newestSources().rulebook().newest();
    long noted = host.journal(node).map(journal -> journal.knownFields().digest()).orElse(0L);
    Sources sources = host.newestSources().sources();
    Format format = formats.get(node);
    if (format == null
        || format.settingsId != settings.versionId()
        || format.sources != sources
        || format.known != known
        || format.states != rules.states()
        || format.notedFields != noted) {

      Vocabulary first = host.cluster().vocabulary();
      boolean areNoted = noted == AddedTypes.digestOfFields(known.schema());
      RecordJson json =
          RecordJson.of(
              settings,
              it ->
                  new RecordMaker(
                      sources.withFellowReaders(it),
                      known,
                      rules.states(),
                      first.schema(),
                      secret,
                      areNoted));
      format = new Format(settings.versionId(), sources, known, rules.states(), noted, json);
      formats.put(node, format);
    }
    return format.json;
  }
}
