package obligo.cli.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import obligo.sources.topics.OffsetsAtBirth;

/** A cluster that reads topics is born only once it has its {@link OffsetsAtBirth}, if it can. */
final class BirthTime {
  private static final Duration LONGEST_SURVEY = Duration.ofSeconds(10);

  private BirthTime() {}

  /** Asks the brokers, and gives a time after their answer. */
  static long afterASurveyMs(Path workload) throws IOException {
    Process survey =
        new ProcessBuilder(JavaCommand.birthSurvey(workload))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    try {
      if (!survey.waitFor(LONGEST_SURVEY)) {
        System.err.println(
            "Kafka does not answer from here. If a partition has been emptied, its node will begin with a gap");
      }
      return System.currentTimeMillis();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while Kafka was asked for its offsets");
    } finally {
      Processes.awaitEnd(survey.destroyForcibly());
    }
  }
}
