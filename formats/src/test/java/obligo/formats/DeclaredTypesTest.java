package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.DeclaredType;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Decimal, optional and nested fields in each form of an event. A single quote stands for a double
 * one.
 */
class DeclaredTypesTest {
  private static final EventType SALE =
      declare(
          0,
          "shop.sale",
          "price:decimal(2) >= 0",
          "n:int?",
          "shop.name:text?",
          "shop.geo.id:uuid?");
  private static final Vocabulary VOCABULARY =
      new Vocabulary(
          new Schema(List.of(SALE, declare(1, "visit", "shop:text"))),
          new Topology(List.of("a"), Map.of()));

  private final EventJson json = new EventJson(VOCABULARY);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'price': 1.5                          | price=1.50
          'price': '1.500'                      | price=1.50
          'price': 15e-1, 'n': null             | price=1.50
          'price': 92233720368547758.07         | price=92233720368547758.07
          'price': -0.0, 'shop': null           | price=0.00
          'price': 2, 'n': 1200.0               | price=2.00, n=1200
          'price': 2, 'n': 5e0                  | price=2.00, n=5
          'price': 2, 'n': 0, 'shop.name': 'x'  | price=2.00, n=0
          'price': 2, 'shop': {'type': 1, 'name': '', 'geo': {}} | price=2.00, shop.name=
          """)
  void readsValuesExactlyWhereverTheTypeStands(String members, String expected) {
    for (String event : orders(members)) {
      assertThat(json.members(read(event))).hasToString("{type=shop.sale, " + expected + "}");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'price': 1.505                           | at most 2 digits after the point
          'price': 92233720368547758.08            | 64 bits
          'price': 1e999999999                     | 64 bits
          'price': 1e-999999999                    | 64 bits
          'price': 1e99999999999                   | 64 bits
          'price': '1e2'                           | must be a number
          'price': '1,50'                          | must be a number
          'price': null                            | must be a number
          'price': -0.01                           | must not be negative
          'n': 1                                   | "price" of shop.sale is missing
          'price': 1, 'n': 1.5                     | whole number
          'price': 1, 'n': 1.2345678901234568e18   | may have been rounded
          'price': 1, 'shop': 'x'                  | "shop" of shop.sale must be an object
          'price': 1, 'shop': {'geo': []}          | "shop.geo" of shop.sale must be an object
          'price': 1, 'shop': {'name': {}}         | "shop.name" of shop.sale must be a string
          'price': 1, 'shop': {}, 'shop': null     | is given twice
          """)
  void namesTheFieldThatIsWrong(String members, String complaint) {
    for (String event : orders(members)) {
      assertThatThrownBy(() -> read(event))
          .isInstanceOf(BadInput.class)
          .hasMessageContaining(complaint);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'price': 0.01",
        "'price': 7, 'n': 0, 'shop': {'name': ''}",
        "'price': 7, 'n': -3, 'shop': {'geo': {'id': '6f1c2a4e-8d1b-4c57-9a63-0b7e5d2f9c10'}}"
      })
  void everyFormGivesTheEventBack(String members) {
    Event event = read(orders(members).getFirst());
    Batch batch = Batch.sealed(0, List.of(event));

    assertThat(read(Json.write(out -> json.write(event, out)))).isEqualTo(event);
    assertThat(json.of(json.members(event))).isEqualTo(event);
    for (var bytes :
        List.of(new BatchBytes(VOCABULARY), BatchBytes.stored(new Schema(List.of())))) {
      assertThat(bytes.decode(bytes.encode(batch))).isEqualTo(batch);
    }
  }

  @Test
  void anEmptyCellLeavesAnOptionalFieldOut() {
    Event event =
        json.ofTexts(SALE, Map.of("price", "1.5", "n", "9007199254740993", "shop.name", "")::get);

    assertThat(json.members(event)).hasToString("{type=shop.sale, price=1.50, n=9007199254740993}");
  }

  @Test
  void theBinaryFormCannotCarryANegativeValuePastItsDeclaration() {
    Event event = read(orders("'price': 1").getFirst());
    event.words()[SALE.field("price").orElseThrow().slot()] = -1;
    var bytes = new BatchBytes(VOCABULARY);
    byte[] sent = bytes.encode(Batch.sealed(0, List.of(event)));

    assertThatThrownBy(() -> bytes.decode(sent)).hasMessageContaining("must not be negative");
  }

  @Test
  void theSchemaKeepsEachDeclaration() {
    assertThat(SchemaJson.fromText(SchemaJson.toText(VOCABULARY)).schema())
        .isEqualTo(VOCABULARY.schema());
  }

  @Test
  void payloadMayReachTheLimitsInTheManual() {
    String payload = "'memo': " + "[".repeat(256) + "]".repeat(256) + ", 'n': " + "9".repeat(1000);

    assertThat(json.members(read("{" + payload + ", 'type': 'visit', 'shop': 'x'}")))
        .hasToString("{type=visit, shop=x}");
  }

  private static List<String> orders(String members) {
    return List.of(
        "{'type': 'shop.sale', " + members + "}", "{" + members + ", 'type': 'shop.sale'}");
  }

  private static Event read(String event) {
    String line = "{'node': 'a', 'epoch': 0, 'events': [" + event + "]}";
    byte[] body = line.replace('\'', '"').getBytes(UTF_8);
    return new BatchJson(VOCABULARY).read(body).getFirst().batch().events().getFirst();
  }

  private static EventType declare(int id, String name, String... fields) {
    var declared = new LinkedHashMap<String, DeclaredType>();
    for (String field : fields) {
      String[] parts = field.split(":", 2);
      declared.put(parts[0], DeclaredType.parse(parts[1]).orElseThrow());
    }
    return EventType.declare(id, name, declared);
  }
}
