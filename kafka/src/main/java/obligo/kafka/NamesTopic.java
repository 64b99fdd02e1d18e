package obligo.kafka;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a sink keeps the names of the instances that it has written. They outlast the verdicts,
 * which their topic may drop before a restore needs them.
 */
record NamesTopic(WrittenTopic topic, String id) {
  private static final Logger LOG = LoggerFactory.getLogger(NamesTopic.class);
  private static final String SUFFIX = ".names";
  private static final Map<String, String> SETTINGS =
      Map.of(
          "cleanup.policy", "delete",
          "retention.ms", "-1",
          "retention.bytes", "1073741824",
          "segment.bytes", "67108864",
          "compression.type", "zstd");

  static String nameFor(String verdicts) {
    return verdicts + SUFFIX;
  }

  /** Makes it if it is missing. Empty if the brokers do not let this sink have one. */
  static Optional<NamesTopic> among(SinkTopics topics) throws InterruptedException {
    WrittenTopic verdicts = topics.verdicts();
    try {
      SinkTopics.Made made = topics.provide(nameFor(verdicts.name()), SETTINGS);
      return Optional.of(new NamesTopic(made.topic(), made.id()));
    } catch (InvalidConfigurationException | PolicyViolationException | TopicExistsException e) {
      // The first includes a lack of rights, and the last is a topic that it may not see.
      warn(verdicts.name(), e);
      return Optional.empty();
    }
  }

  /** Returns whether a sink has failed for want of the right to read or write it. */
  static boolean warnIfRefused(String verdicts, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof TopicAuthorizationException refusal
          && refusal.unauthorizedTopics().equals(Set.of(verdicts + SUFFIX))) {
        warn(verdicts, refusal);
        return true;
      }
    }
    return false;
  }

  private static void warn(String verdicts, Exception refusal) {
    LOG.warn(
        "The sink may not have the topic {}, so it will stop after a restore if {} has dropped verdicts from after the backup: {}",
        verdicts + SUFFIX,
        verdicts,
        refusal.getMessage());
  }
}
