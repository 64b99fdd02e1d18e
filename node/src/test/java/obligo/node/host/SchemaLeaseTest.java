package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.model.Schema;
import obligo.node.host.SchemaLease.Moment;
import org.junit.jupiter.api.Test;

class SchemaLeaseTest {
  private static final long TERM_MS = SchemaLease.TERM.toMillis();

  private final SchemaLease lease = new SchemaLease(new Schema(List.of()), new Moment(0, 0));

  @Test
  void itIsDueLongBeforeItEnds() {
    var halfway = new Moment(TERM_MS / 2, TERM_MS / 2);

    assertThat(lease.isDue(new Moment(1, 1))).isFalse();
    assertThat(lease.isDue(halfway)).isTrue();
    assertThat(lease.isHeld(halfway)).isTrue();
  }

  @Test
  void eitherClockEndsIt() {
    assertThat(lease.isHeld(new Moment(TERM_MS, 0))).as("the time of day was set back").isFalse();
    assertThat(lease.isHeld(new Moment(0, TERM_MS))).as("the machine was suspended").isFalse();
  }
}
