package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import obligo.model.Batch;
import obligo.node.deployment.IngestLimits;
import obligo.storage.journal.Admission;
import org.junit.jupiter.api.Test;

class IngestQuotaTest {
  /** A lone replica that loses its log goes back to where it was trimmed. */
  @Test
  void anOpenEpochWhoseBeginningIsTrimmedCanBeEnded() throws IOException {
    var trimmed =
        new Admission.Saved() {
          @Override
          public long first() {
            return 60;
          }

          @Override
          public List<Batch> batchesOf(long epoch) throws IOException {
            throw new IOException("epoch " + epoch + " is purged");
          }
        };
    var quota =
        new IngestQuota(
            IngestLimits.DEFAULT,
            () -> 0,
            _ -> {
              throw new AssertionError("there are no events to trigger anything");
            },
            () -> true);
    var end = new Batch(59, 1, List.of(), Batch.End.SEAL, 59, false, false);

    assertThat(quota.judge(List.of(end), trimmed)).isEmpty();
  }
}
