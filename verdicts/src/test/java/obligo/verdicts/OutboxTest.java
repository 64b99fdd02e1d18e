package obligo.verdicts;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutboxTest {
  @Test
  void aVerdictBehindMegabytesOfEvidenceWaitsForNoAcknowledgement() {
    var outbox = new Outbox();
    outbox.add(new byte[5 << 19], 0, 0);
    outbox.add(new byte[10], 0, 0);
    long[] sent = {0};

    outbox.send(
        1, 0, message -> sent[0] += ((Message.Segment) Message.parse(message)).bytes().length);

    assertThat(sent[0]).isEqualTo((5 << 19) + 10);
  }
}
