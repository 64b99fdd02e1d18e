package obligo.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import obligo.golden.Golden;
import obligo.model.Batch;
import org.junit.jupiter.api.Test;

class GoldenFormatsTest {
  @Test
  void aStreamOfVerdictsIsWrittenAndReadAsItWas() throws IOException {
    List<Samples.Given> verdicts = Samples.verdicts(new Random(1));
    var written = new ByteArrayOutputStream();
    List<VerdictFrame> frames =
        List.of(
            new VerdictFrame.Start(2, Samples.VOCABULARY),
            new VerdictFrame.Version(2, 300, List.of("a", "b"), Samples.VOCABULARY.schema()),
            new VerdictFrame.Verdicts(
                1, 500, 77, Samples.blockOf(verdicts, new VerdictBlock.Builder())),
            new VerdictFrame.KeepAlive(),
            new VerdictFrame.Missing(1, "away"),
            new VerdictFrame.Refusal("why"),
            new VerdictFrame.End());
    frames.forEach(frame -> written.writeBytes(frame.encode()));
    Golden.of(Format.VERDICT_STREAM.id()).pin("frames", written.toByteArray());

    var in = new ByteArrayInputStream(written.toByteArray());
    for (VerdictFrame frame : frames) {
      VerdictFrame read = VerdictFrame.read(in);
      assertThat(read.encode()).isEqualTo(frame.encode());
      if (read instanceof VerdictFrame.Verdicts logged) {
        assertThat(Samples.verdictsOf(logged.block())).isNotEmpty().isEqualTo(verdicts);
      }
    }
  }

  @Test
  void aCursorIsWrittenAndReadAsItWas() {
    Cursor cursor =
        Cursor.of(
            new LogPosition(1L << 40, Integer.MAX_VALUE), LogPosition.START, new LogPosition(1, 0));

    Golden.of(Format.CURSOR.id()).pin("cursor.txt", cursor.toString());
    assertThat(Cursor.parse(cursor.toString())).isEqualTo(cursor);
  }

  @Test
  void aBatchRequestIsWrittenAndReadAsItWas() {
    var random = new Random(1);
    List<Batch> batches = Stream.generate(() -> Samples.batch(random)).limit(20).toList();
    var request = new BatchRequest(Samples.LENIENT);
    byte[] body =
        request.write(2, batches.stream().map(new BatchBytes(Samples.LENIENT)::encode).toList());

    Golden.of("batch-request.1").pin("body", body);
    assertThat(request.read(body)).map(NodeBatch::batch).isEqualTo(batches);

    body[1] = (byte) (Format.BATCH_REQUEST.version() + 1);
    assertThatThrownBy(() -> request.read(body)).hasMessageContaining("batch-request format");
  }

  @Test
  void soIsARestatementThatSaysWhatItKnows() {
    Batch batch = new Batch(7, 0, List.of(), Batch.End.SEAL, 7, true, false).knowing(1);
    var request = new BatchRequest(Samples.LENIENT);
    byte[] body = request.write(2, List.of(new BatchBytes(Samples.LENIENT).encode(batch)));

    Golden.of(Format.BATCH_REQUEST.id()).pin("restatement", body);
    assertThat(request.read(body)).map(NodeBatch::batch).containsExactly(batch);

    var json = new BatchJson(Samples.LENIENT);
    var line = new ByteArrayOutputStream();
    json.write(2, batch, line);
    assertThat(json.read(line.toByteArray())).map(NodeBatch::batch).containsExactly(batch);
  }
}
