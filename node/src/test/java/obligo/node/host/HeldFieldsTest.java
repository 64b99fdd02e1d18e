package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.formats.AddedTypes;
import obligo.formats.EventBuilder;
import obligo.language.Rulebook;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.storage.KnownFields;
import org.junit.jupiter.api.Test;

class HeldFieldsTest {
  private static final Topology NODES = new Topology(List.of("till"), Map.of());
  private static final Rulebook FIRST = Rulebook.of(Rules.compile("event sale(id: int)", NODES));

  @Test
  void anInquiryShowsNoUndoneValueUnderANewFieldsName() {
    EventType undone = sale("fee: int?, tax: int?");
    EventType later = sale("toll: int?");
    Event sale =
        new EventBuilder(undone, NODES).set("id", 1L).set("fee", 2L).set("tax", 3L).build();
    Event stored = AddedTypes.storing(undone, FIRST.firstSchema()).apply(sale);
    stored.words()[stored.words().length - 1] &= Integer.MAX_VALUE; // 0.2.0 stored no filter.
    KnownFields noted = KnownFields.NONE.then(step(undone, 3)).then(step(later, 10));

    var fields = new HeldFields(noted, FIRST, new Schema(List.of(later)));

    assertThat(fields.forInquiries().apply(Batch.sealed(5, List.of(stored))).events())
        .containsExactly(new EventBuilder(later, NODES).set("id", 1L).build());
  }

  private static KnownFields.Step step(EventType type, long fromEpoch) {
    return new KnownFields.Step(AddedTypes.digestOfFields(new Schema(List.of(type))), fromEpoch);
  }

  private static EventType sale(String added) {
    return Rules.compile("event sale(id: int, " + added + ")", NODES)
        .schema()
        .type(0)
        .firstDeclaredWith(1);
  }
}
