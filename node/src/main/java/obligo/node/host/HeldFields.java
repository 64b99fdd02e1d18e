package obligo.node.host;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import obligo.formats.AddedTypes;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Schema;
import obligo.storage.KnownFields;
import obligo.storage.journal.Admission;

/**
 * Reads one request's events by the fields that their epochs are known to hold. It looks at the
 * rules only once two repeats differ or an event's form is unknown, which is rare.
 */
public final class HeldFields implements Admission.AddedFields {
  private static final Schema NO_FIELDS = new Schema(List.of());

  private final KnownFields noted;
  private final Rulebook rulebook;
  private final Schema ofTheRequest;
  private final Map<Long, Schema> schemas = new HashMap<>();
  private final IdentityHashMap<Schema, AddedTypes> readers = new IdentityHashMap<>();

  public HeldFields(KnownFields noted, Rulebook rulebook, Schema ofTheRequest) {
    this.noted = noted;
    this.rulebook = rulebook;
    this.ofTheRequest = ofTheRequest;
  }

  @Override
  public boolean tellApart(long epoch, Event one, Event other) {
    return heldIn(epoch)
        .map(schema -> readers.computeIfAbsent(schema, _ -> new AddedTypes(() -> schema)))
        .map(reader -> reader.numbered(Batch.sealed(epoch, List.of(one, other))).events())
        .filter(both -> !both.getFirst().equals(both.getLast()))
        .isPresent();
  }

  /** Gives stored batches in the request's schema, with no undone value under another name. */
  public UnaryOperator<Batch> forInquiries() {
    var types = new AddedTypes(() -> ofTheRequest);
    return batch -> types.numbered(batch, () -> heldIn(batch.epoch()).orElse(NO_FIELDS));
  }

  private Optional<Schema> heldIn(long epoch) {
    if (schemas.isEmpty()) {
      rulebook.versions().forEach(version -> add(version.summary().schema()));
      add(ofTheRequest);
    }
    return noted.steps().reversed().stream()
        .filter(step -> step.fromEpoch() <= epoch)
        .flatMap(step -> Stream.ofNullable(schemas.get(step.digest())))
        .findFirst();
  }

  private void add(Schema schema) {
    schemas.put(AddedTypes.digestOfFields(schema), schema);
  }
}
