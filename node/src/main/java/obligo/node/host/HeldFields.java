package obligo.node.host;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.AddedTypes;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Schema;
import obligo.storage.KnownFields;
import obligo.storage.journal.Admission;

/**
 * Compares one request's repeats by the fields that their epochs are known to hold. It looks at the
 * rules only once two events differ, which is rare.
 */
final class HeldFields implements Admission.AddedFields {
  private final KnownFields noted;
  private final Rulebook rulebook;
  private final Schema ofTheRequest;
  private final Map<Long, AddedTypes> readers = new HashMap<>();

  HeldFields(KnownFields noted, Rulebook rulebook, Schema ofTheRequest) {
    this.noted = noted;
    this.rulebook = rulebook;
    this.ofTheRequest = ofTheRequest;
  }

  @Override
  public boolean tellApart(long epoch, Event one, Event other) {
    if (readers.isEmpty()) {
      rulebook.versions().forEach(version -> addReader(version.ruleSet().schema()));
      addReader(ofTheRequest);
    }
    for (KnownFields.Step step : noted.steps().reversed()) {
      AddedTypes reader = readers.get(step.digest());
      if (step.fromEpoch() <= epoch && reader != null) {
        List<Event> both = reader.numbered(Batch.sealed(epoch, List.of(one, other))).events();
        return !both.getFirst().equals(both.getLast());
      }
    }
    return false;
  }

  private void addReader(Schema schema) {
    readers.put(AddedTypes.digestOfFields(schema), new AddedTypes(() -> schema));
  }
}
