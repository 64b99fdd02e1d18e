package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import obligo.node.host.JournalReplica;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;

/** A topic of one partition, which it posts to a node as the connector would. */
final class FakeTopic {
  private final LocalServers cluster;
  private final List<TopicPost.Message> messages = new ArrayList<>();

  FakeTopic(LocalServers cluster) {
    this.cluster = cluster;
  }

  void add(String record) {
    add(record, System.currentTimeMillis());
  }

  void add(String record, long timestampMs) {
    byte[] value = record.replace('\'', '"').getBytes(UTF_8);
    messages.add(new TopicPost.Message(messages.size(), 0, timestampMs, false, value));
  }

  void feed(String node, List<String> seats) {
    int number = cluster.deployment().names().number(node).orElseThrow();
    for (String seat : seats) {
      var request = cluster.request(seat, "/v1/nodes/" + node + "/topic", cluster.token);
      cluster
          .server(seat)
          .host()
          .journal(number)
          .flatMap(JournalReplica::source)
          .flatMap(source -> source.change((_, _) -> {}))
          .map(position -> BodyPublishers.ofByteArray(postFrom(position, node).toBytes()))
          .ifPresent(body -> cluster.send(request.POST(body)));
    }
  }

  private TopicPost postFrom(TopicPosition position, String node) {
    List<TopicPost.Part> parts = new ArrayList<>();
    for (TopicPosition.Partition known : position.partitions()) {
      var rest = messages.subList((int) Math.max(0, known.offset()), messages.size());
      parts.add(new TopicPost.Part(0, known.offset(), messages.size(), 0, false, 0, rest));
    }
    return new TopicPost(
        "",
        position.id(),
        new TopicPost.Description(node, "id", 1, false),
        0,
        0,
        0,
        List.of(),
        parts);
  }
}
