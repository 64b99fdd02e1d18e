package obligo.verdicts.pending;

import java.util.HashMap;
import java.util.Map;
import obligo.formats.EvidenceTexts;
import obligo.model.Event;
import obligo.model.Evidence;
import org.jspecify.annotations.Nullable;

/** Makes evidence small enough to wait for a record: long texts are cut, and reasons shared. */
public final class BoundedEvidence {
  private static final int MAX_SHARED_REASONS = 1024;

  /** Millions of failures may wait for one record, and most give the same few reasons. */
  private final Map<String, String> reasons = new HashMap<>();

  /** An event's rules are mostly decided in a row, and then its long texts are hashed only once. */
  private Event lastTrigger = Event.UNDECLARED;

  private Event lastTriggerCut = Event.UNDECLARED;

  @SuppressWarnings("ReferenceEquality") // To compare long texts would cost as much as to cut them.
  public @Nullable Evidence of(@Nullable Evidence evidence) {
    if (evidence == null) {
      return null;
    }
    Event trigger = evidence.trigger();
    if (trigger != null && trigger != lastTrigger) {
      lastTrigger = trigger;
      lastTriggerCut = EvidenceTexts.cut(trigger);
    }
    if (reasons.size() > MAX_SHARED_REASONS) {
      reasons.clear();
    }
    return new Evidence(
        trigger == null ? null : lastTriggerCut,
        reasons.computeIfAbsent(evidence.reason(), same -> same),
        evidence.delay());
  }
}
