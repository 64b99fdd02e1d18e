package obligo.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.formats.DurableFiles;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.sources.settings.Source;
import obligo.sources.settings.Sources;
import obligo.sources.topics.OffsetsAtBirth;
import obligo.sources.topics.ReadMessages;
import obligo.sources.topics.TopicPost;
import org.apache.kafka.common.KafkaException;

/** A program that writes a new cluster's {@link OffsetsAtBirth}. Commands lack Kafka's jars. */
public final class BirthSurvey {
  private BirthSurvey() {}

  /** The argument is the cluster's copy of its workload. It may be killed at any time. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path folder = Path.of(arguments[0]);
    write(Sources.of(WorkloadFolder.loadStored(folder)).all(), folder);
  }

  static void write(List<Source> sources, Path folder) throws IOException, InterruptedException {
    List<Source> withTopics = sources.stream().filter(Source::isOfATopic).toList();
    long nowMs = System.currentTimeMillis();
    long oldUntilMs =
        withTopics.stream()
            .mapToLong(it -> ReadMessages.olderThanTheCluster(it, nowMs).newestMs())
            .reduce(nowMs, Math::min);
    Map<String, List<Long>> byTopicId = new TreeMap<>();
    for (Source source : withTopics) {
      var clients = new Clients(source.requireKafka().topic(), folder);
      try (var facts = new TopicFacts(clients)) {
        TopicPost.Description topic = facts.describe().topic();
        List<Integer> all = IntStream.range(0, topic.partitions()).boxed().toList();
        byTopicId.put(topic.id(), List.copyOf(facts.firstsAfter(all, oldUntilMs).values()));
        DurableFiles.replace(
            folder.resolve(OffsetsAtBirth.FILE),
            new OffsetsAtBirth(System.currentTimeMillis(), byTopicId).toBytes());
      } catch (KafkaException | BadInput e) {
        System.err.printf(
            "the topic %s cannot be read yet: %s%n", clients.topic().name(), clients.describe(e));
      }
    }
  }
}
