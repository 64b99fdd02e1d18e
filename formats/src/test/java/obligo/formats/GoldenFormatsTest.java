package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import obligo.golden.Golden;
import obligo.model.Batch;
import org.junit.jupiter.api.Test;

class GoldenFormatsTest {
  @Test
  void aBatchRequestIsWrittenAndReadAsItWas() {
    var random = new Random(1);
    List<Batch> batches = Stream.generate(() -> Samples.batch(random)).limit(20).toList();
    var request = new BatchRequest(Samples.LENIENT);
    byte[] body =
        request.write(2, batches.stream().map(new BatchBytes(Samples.LENIENT)::encode).toList());

    Golden.of(Format.BATCH_REQUEST.id()).pin("body", body);
    assertThat(request.read(body)).map(NodeBatch::batch).isEqualTo(batches);

    body[1]++;
    assertThatThrownBy(() -> request.read(body)).hasMessageContaining("batch-request format");
  }
}
