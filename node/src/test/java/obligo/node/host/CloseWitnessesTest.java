package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import obligo.formats.ByteReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CloseWitnessesTest {
  @Test
  void aCloseThatIsToldSeveralTimesAtOnceIsSavedAndEveryCallIsAnswered(@TempDir Path folder)
      throws Exception {
    byte[] close = {77};
    Callable<byte[]> tell = () -> CloseWitnesses.marksOf(2, new ByteReader(close), folder);

    try (var callers = Executors.newFixedThreadPool(8)) {
      for (Future<byte[]> answer : callers.invokeAll(Collections.nCopies(64, tell))) {
        assertThat(answer.get()).isEqualTo(close);
      }
    }
  }
}
