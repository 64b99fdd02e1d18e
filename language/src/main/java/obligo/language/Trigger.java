package obligo.language;

import java.util.List;
import obligo.model.EventType;

/** What starts an instance of a rule. */
public sealed interface Trigger {
  record OnStart() implements Trigger {}

  record OnEpoch() implements Trigger {}

  /** No test of a trigger names a bound event. */
  record OnEvent(String variable, EventType type, List<FieldTest> tests, Place.Named place)
      implements Trigger {}
}
