package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Batch;
import obligo.model.DeclaredType;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.model.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer and a reader that have heard of different numbers of added fields. */
class EventFormsTest {
  private static final Topology NODES = new Topology(List.of("till"), Map.of());
  private static final List<String> FIELDS = List.of("id", "fee", "tax", "tip");
  private static final int ALL = 3;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aReaderKeepsTheFieldsThatItKnowsOfALaterForm(int known) {
    Batch stored = AddedTypes.coded(batch(ALL), schema(0), schema(ALL));

    assertThat(new AddedTypes(() -> schema(known)).numbered(stored)).isEqualTo(batch(known));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSenderNeedNotHaveHeardOfEveryField(int known) {
    var its = new Vocabulary(schema(known), NODES);
    byte[] body =
        new BatchRequest(its).write(0, List.of(new BatchBytes(its).encode(batch(known))), 1);

    Batch read = new BatchRequest(new Vocabulary(schema(ALL), NODES)).read(body).get(0).batch();

    assertThat(read.events()).containsExactly(schema(ALL).type(0).fit(sale(known)));
  }

  /** The fields after the first were undone, and others were declared. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void ofAnUndoneFormOnlyTheCommonFieldsAreRead(int added) {
    Batch stored = AddedTypes.coded(batch(ALL), schema(0), schema(ALL));
    Schema other = schema(List.of("id", "fee", "toll", "fare"), added);

    assertThat(new AddedTypes(() -> other).numbered(stored).events())
        .containsExactly(other.type(0).fit(sale(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void withNoFilterTheFieldsThatItsEpochHoldsAreTheCommonOnes(int added) {
    Batch stored = AddedTypes.coded(batch(ALL), schema(0), schema(ALL));
    long[] words = stored.events().getFirst().words();
    words[words.length - 1] &= Integer.MAX_VALUE;
    Schema other = schema(List.of("id", "fee", "toll", "fare"), added);

    assertThat(new AddedTypes(() -> other).numbered(stored, () -> schema(1)).events())
        .containsExactly(other.type(0).fit(sale(1)));
  }

  private static Schema schema(int added) {
    return schema(FIELDS, added);
  }

  private static Schema schema(List<String> names, int added) {
    Map<String, DeclaredType> fields = new LinkedHashMap<>();
    names.forEach(name -> fields.put(name, DeclaredType.parse("int?").orElseThrow()));
    return new Schema(
        List.of(EventType.declare(0, "sale", fields).firstDeclaredWith(1).form(added)));
  }

  private static Event sale(int added) {
    var sale = new EventBuilder(schema(added).type(0), NODES);
    for (int field = 0; field <= added; field++) {
      sale.set(FIELDS.get(field), 7L + field);
    }
    return sale.build();
  }

  private static Batch batch(int added) {
    return Batch.sealed(0, List.of(sale(added)));
  }
}
