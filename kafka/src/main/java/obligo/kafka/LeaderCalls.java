package obligo.kafka;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;

/** Sends requests that Kafka's usual clients do not offer to the leaders that were last seen. */
final class LeaderCalls implements AutoCloseable {
  private final Supplier<Leaders> leaders;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final long patienceMs;

  LeaderCalls(AdminClientConfig settings, Supplier<Leaders> leaders) {
    this.leaders = leaders;
    patienceMs = settings.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    client = Clients.network(settings, metrics);
  }

  Optional<Node> leaderOf(TopicPartition partition) {
    BrokerView view = leaders.get().newest();
    return Optional.ofNullable(view.partitions().get(partition))
        .map(it -> view.listed().get(it.leadership().leader()));
  }

  /** Empty if the broker does not answer. */
  Optional<AbstractResponse> ask(Node broker, AbstractRequest.Builder<?> request) {
    try {
      if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, patienceMs)) {
        return Optional.empty();
      }
      var call =
          client.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true);
      return Optional.of(
          NetworkClientUtils.sendAndReceive(client, call, Time.SYSTEM).responseBody());
    } catch (IOException _) {
      // The next description of the topic reports a broker that does not answer.
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
