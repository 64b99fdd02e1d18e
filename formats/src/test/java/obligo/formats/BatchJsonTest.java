package obligo.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchJsonTest {
  private static final String HOLD =
      """
      {"type": "hold", "id": "00000000-0000-0001-0000-00000000000a", "amount": -5, \
      "currency": "EUR", "settle": "s0", "wire": true}""";

  private final BatchJson json = new BatchJson(Samples.VOCABULARY);

  @Test
  void fillsInTheDefaults() {
    assertThat(read("{\"node\": \"r1\", \"epoch\": 7}"))
        .containsExactly(new NodeBatch(1, Batch.sealed(7, List.of())));
  }

  @Test
  void takesFieldsInAnyOrderAndSkipsPayload() {
    String shuffled =
        """
        {"wire": true, "memo": {"type": "tick", "amount": [1.5]}, "amount": -5, "text": 3, \
        "id": "00000000-0000-0001-0000-00000000000A", "type": "hold", "settle": "s0", \
        "more": [null, {}], "currency": "EUR"}""";
    Event expected = new Event(0, new long[] {1, 10, -5, 2, 1}, new String[] {"EUR"});

    assertThat(events(json, HOLD + "," + shuffled)).containsExactly(expected, expected);
  }

  @Test
  void findsTheNodeWithoutDecodingWhatComesBeforeIt() {
    byte[] body = "{\"events\": [7, {\"node\": \"r0\"}], \"node\": \"r1\", \"epo".getBytes(UTF_8);

    assertThat(json.nodeInPrefix(body)).hasValue(1);
    assertThat(json.nodeInPrefix(Arrays.copyOf(body, body.length - 8))).isEmpty();
  }

  @Test
  void stopsDecodingWhenItIsRefusedMemory() {
    // Had it read on to the end, it would have complained of the 7.
    String batch = "{\"node\": \"r1\", \"events\": [" + (HOLD + ",").repeat(100) + "7]}";
    var eventsLeft = new AtomicInteger(50);

    assertThatThrownBy(
            () ->
                json.read(
                    batch.getBytes(UTF_8),
                    _ -> {
                      if (eventsLeft.decrementAndGet() < 0) {
                        throw new IllegalStateException("no room");
                      }
                    }))
        .hasMessage("no room");
  }

  @Test
  void refusesANameTooLongForTheParserToRemember() {
    String event = HOLD.replace("{", "{\"" + "n".repeat(2000) + "\": 1, ");

    assertThatThrownBy(() -> events(json, event))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("1024");
  }

  @Test
  void keepsTextsWithLoneSurrogatesApart() {
    List<Event> notes =
        events(
            json,
            """
            {"type": "note", "text": "\\ud800"}, {"type": "note", "text": "\\ud801"}, \
            {"type": "note", "text": "?"}""");
    BatchBytes bytes = new BatchBytes(Samples.VOCABULARY);

    assertThat(bytes.decode(bytes.encode(Batch.sealed(0, notes))).events())
        .isEqualTo(notes)
        .doesNotHaveDuplicates();
  }

  @Test
  void givesAnUndeclaredTypeAnIndexIfAllowed() {
    assertThat(events(new BatchJson(Samples.LENIENT), "{\"a\": [], \"type\": \"x\", \"b\": {}}"))
        .containsExactly(Event.UNDECLARED);
  }

  @Test
  void readsBackWhatItWrites() {
    BatchJson lenient = new BatchJson(Samples.LENIENT);
    for (int seed = 0; seed < 500; seed++) {
      Batch batch = Samples.batch(new Random(seed));
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      lenient.write(2, batch, lines);
      lenient.write(0, batch, lines);

      try (var reader = lenient.open(new ByteArrayInputStream(lines.toByteArray()))) {
        assertThat(reader.next()).as("seed %d", seed).contains(new NodeBatch(2, batch));
        assertThat(reader.next()).as("seed %d", seed).contains(new NodeBatch(0, batch));
        assertThat(reader.line()).isEqualTo(2);
        assertThat(reader.next()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          []                                                      | a batch must be an object
          {"epoch": 0}                                            | "node" is missing
          {"node": "r0"}                                          | "epoch" is missing
          {"node": "zz", "epoch": 0}                              | must name a node, but is "zz"
          {"node": "r0", "epoch": 0, "epoch": 0}                  | "epoch" is given twice
          {"node": "r0", "epoch": -1}                             | "epoch" must be from 0
          {"node": "r0", "epoch": 1000000000001}                  | "epoch" must be from 0
          {"node": "r0", "epoch": 1.0}                            | "epoch" must be a whole number
          {"node": "r0", "epoch": 99999999999999999999}           | "epoch" must be a whole number
          {"node": "r0", "epoch": 0, "offset": 4294967296}        | "offset" must be from 0
          {"node": "r0", "epoch": 0, "end": "done"}               | "end" must be "seal"
          {"node": "r0", "epoch": 0, "ends": "gap"}               | has no field "ends"
          {"node": "r0", "epoch": 0, "close": 1}                  | "close" must be true or false
          {"node": "r0", "epoch": 0, "events": {}}                | "events" must be a list
          {"node": "r0", "epoch": 5, "through": 4}                | "through" must be from 5 to 100005
          {"node": "r0", "epoch": 5, "through": 100006}           | "through" must be from 5 to 100005
          {"node": "r0", "epoch": 5, "through": 6, "end": "more"} | "through" needs an "end"
          {"node": "r0", "epoch": 0, "events": [                  | not JSON
          nonsense                                                | not JSON
          """)
  void saysWhichLineHoldsABadBatch(String line, String complaint) {
    assertThatThrownBy(() -> read("{\"node\": \"r0\", \"epoch\": 0}\n\n" + line))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith("line 3: ")
        .hasMessageContaining(complaint);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "type": "hold", | "a": 1,                 | field "type" is missing
          "hold"          | "held"                  | the type "held" is not declared
          "hold"          | 7                       | field "type" must be a string
          "wire": true    | "type": "hold"          | field "type" is given twice
          "wire": true    | "fire": true            | field "wire" of hold is missing
          "wire": true    | "wire": null            | field "wire" of hold must be true or false
          "type": "hold"  | "amount":1,"type":"hold" | field "amount" of hold is given twice
          -5              | "5"                     | field "amount" of hold must be a whole number
          -5              | 5e-1                    | field "amount" of hold must be a whole number
          -5              | 9223372036854775808     | field "amount" of hold must be a whole number
          "EUR"           | ["EUR"]                 | field "currency" of hold must be a string
          "s0"            | "all"                   | field "settle" of hold must name a node
          00000000000a    | a                       | field "id" of hold must be a uuid
          00000000000a    | +0000000000a            | field "id" of hold must be a uuid
          """)
  void saysWhichEventAndFieldIsBad(String good, String bad, String complaint) {
    assertThatThrownBy(() -> events(json, HOLD + "," + HOLD.replace(good, bad)))
        .isInstanceOf(BadInput.class)
        .hasMessageStartingWith("line 1: events[1]: " + complaint);
  }

  @Test
  void refusesDeepNestingHugeTextsAndAnEmptyBody() {
    String deep = "{\"type\": \"tick\", \"memo\": " + "[".repeat(100_000);
    String huge = "{\"type\": \"note\", \"text\": \"" + "x".repeat((1 << 20) + 1) + "\"}";

    assertThatThrownBy(() -> events(json, deep)).hasMessageContaining("nesting depth");
    assertThatThrownBy(() -> events(json, huge)).hasMessageContaining("at most 1048576 characters");
    assertThatThrownBy(() -> read(" \n")).hasMessageContaining("found nothing");
  }

  private List<NodeBatch> read(String body) {
    return json.read(body.getBytes(UTF_8));
  }

  private static List<Event> events(BatchJson json, String events) {
    String line = "{\"events\": [" + events + "], \"epoch\": 0, \"node\": \"r0\"}";
    return json.read(line.getBytes(UTF_8)).getFirst().batch().events();
  }
}
