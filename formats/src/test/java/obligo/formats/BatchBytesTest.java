package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchBytesTest {
  private final BatchBytes bytes = new BatchBytes(Samples.VOCABULARY);

  @Test
  void readsBackWhatItWritesButNoPartOfIt() {
    for (int seed = 0; seed < 200; seed++) {
      Batch batch = Samples.batch(new Random(seed));
      byte[] whole = bytes.encode(batch);
      byte[] part = Arrays.copyOf(whole, new Random(seed).nextInt(whole.length));

      assertThat(bytes.decode(whole)).as("seed %d", seed).isEqualTo(batch);
      assertThatThrownBy(() -> bytes.decode(part), "seed %d", seed).isInstanceOf(BadInput.class);
    }
  }

  @Test
  void sharesEqualTextsButNotThoseThatOnlyEndAlike() {
    List<Event> events =
        Stream.of("a-name", "a-name", "b-name", "é-name", "é-name", "", "", "a-name")
            .map(text -> new Event(0, new long[] {1, 2, -3, 2, 1}, new String[] {text}))
            .toList();

    List<Event> read = bytes.decode(bytes.encode(Batch.sealed(0, events))).events();

    assertThat(read).isEqualTo(events);
    assertThat(read.get(1).texts()[0]).isSameAs(read.getFirst().texts()[0]);
  }

  /** Journals on disk hold this layout, so it must not drift. */
  @Test
  void keepsItsLayout() {
    Event hold = new Event(0, new long[] {1, 2, -3, 2, 1}, new String[] {"EUR"});
    Batch batch = new Batch(300, 4, List.of(hold), Batch.End.GAP, 305, true, false);

    assertThat(HexFormat.of().formatHex(bytes.encode(batch)))
        .isEqualTo("06ac02040501" + "01" + "00000000000000010000000000000002" + "05034555520201");
  }

  @ParameterizedTest
  @CsvSource({
    "00000000ffffffff07, ends too soon", // two thousand million events
    "000000000103ffffffff07, ends too soon", // a text as long
    "000000000104, above the limit of 3", // no such type
    "0300000000, no batch ends that way",
    "0100000100, needs an \"end\"",
    "00ffffffffffffffffff7f000000, more than 64 bits",
    "000000000000, left over",
  })
  void refusesWhatNoWriterMakes(String hex, String complaint) {
    assertThatThrownBy(() -> bytes.decode(HexFormat.of().parseHex(hex)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(complaint);
  }

  @Test
  void aRequestCarriesSeveralBatches() {
    Batch first = Samples.batch(new Random(1));
    Batch second = Samples.batch(new Random(2));
    BatchRequest request = new BatchRequest(Samples.LENIENT);

    assertThat(request.read(request.write(2, List.of(bytes.encode(first), bytes.encode(second)))))
        .containsExactly(new NodeBatch(2, first), new NodeBatch(2, second));
  }

  @Test
  void aRequestThatNumbersTheNodesOtherwiseIsRefused() {
    Topology reordered = new Topology(List.of("r1", "r0", "s0"), Map.of());
    byte[] body =
        new BatchRequest(new Vocabulary(Samples.VOCABULARY.schema(), reordered))
            .write(0, List.of(bytes.encode(Batch.sealed(0, List.of()))));

    assertThatThrownBy(() -> new BatchRequest(Samples.VOCABULARY).read(body))
        .hasMessageContaining("other declarations or nodes");
  }

  @Test
  void aRequestHoldsUndeclaredEventsOnlyIfAllowed() {
    BatchRequest strict = new BatchRequest(Samples.VOCABULARY);
    byte[] body =
        strict.write(0, List.of(bytes.encode(Batch.sealed(0, List.of(Event.UNDECLARED)))));

    assertThatThrownBy(() -> strict.read(body)).hasMessageContaining("undeclared type");
  }
}
