package obligo.kafka;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;

/**
 * Asks each broker that has a replica of some topics for its {@link BrokerView}. Kafka's usual
 * clients ask any one broker, and do not let their callers choose it.
 */
final class MetadataClient implements AutoCloseable {
  private static final long POLL_MS = 50;

  /** It has then had time to connect again, as after a restart or an idle connection's end. */
  private static final long REFUSAL_COUNTS_AFTER_MS = 200;

  /** A deposed broker is out of sync, and its first answer needs a new connection. */
  private static final long FIRST_ANSWERS_WITHIN_MS = 2000;

  /** So many brokers are asked, if there are, though fewer have replicas. */
  private static final int LEAST_ASKED = 3;

  private final List<String> topics;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final long patienceMs;

  /** The addresses of the settings that have yet to answer, which have negative ids. */
  private final Map<Integer, Node> seeds = new HashMap<>();

  /** Also of brokers that are no longer listed, since such a one may be deposed. */
  private final Map<Integer, Node> addresses = new HashMap<>();

  /** Each lasts as long as its connection. */
  private final Map<Integer, BrokerView> views = new HashMap<>();

  MetadataClient(AdminClientConfig settings, List<String> topics) {
    this.topics = topics;
    patienceMs = settings.getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
    List<String> servers = settings.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
    String lookup = settings.getString(AdminClientConfig.CLIENT_DNS_LOOKUP_CONFIG);
    for (InetSocketAddress it : ClientUtils.parseAndValidateAddresses(servers, lookup)) {
      int id = -1 - seeds.size();
      seeds.put(id, new Node(id, it.getHostString(), it.getPort()));
    }
    client = Clients.network(settings, metrics);
  }

  /**
   * Waits for the replicas in service, and at first briefly for the others, unless they refuse to
   * connect. Throws if none answers.
   */
  Leaders ask() throws InterruptedException {
    long beganNanos = System.nanoTime();
    Set<Integer> asked = new HashSet<>();
    Set<Integer> fresh = new HashSet<>();
    List<Node> wanted = wanted(fresh);
    Set<Integer> awaited = views.isEmpty() ? Set.of() : Leaders.of(views.values(), fresh).silent();
    long forAllMs = views.isEmpty() ? Math.min(FIRST_ANSWERS_WITHIN_MS, patienceMs) : 0;
    while (true) {
      wanted.stream().filter(it -> !asked.contains(it.id())).forEach(it -> send(it, asked));
      boolean hasNews = false;
      for (ClientResponse response : client.poll(POLL_MS, Time.SYSTEM.milliseconds())) {
        hasNews |= receive(response, asked, fresh);
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      wanted = hasNews ? wanted(fresh) : wanted;
      long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
      if (waitedMs < forAllMs && mayAnyAnswer(wanted, fresh)) {
        continue;
      }
      if (!fresh.isEmpty() && (waitedMs > patienceMs || isOver(awaited, fresh, waitedMs))) {
        Leaders leaders = Leaders.of(views.values(), fresh);
        awaited =
            leaders.newest().partitions().isEmpty()
                ? leaders.newest().listed().keySet()
                : leaders.silent();
        if (waitedMs > patienceMs || isOver(awaited, fresh, waitedMs)) {
          return leaders;
        }
      } else if (waitedMs > patienceMs) {
        throw new TimeoutException("none has said who leads " + String.join(", ", topics));
      }
    }
  }

  private boolean mayAnyAnswer(List<Node> brokers, Set<Integer> fresh) {
    return brokers.stream()
        .anyMatch(it -> !fresh.contains(it.id()) && !client.connectionFailed(it));
  }

  private boolean isOver(Set<Integer> awaited, Set<Integer> fresh, long waitedMs) {
    return awaited.stream()
        .allMatch(it -> fresh.contains(it) || (waitedMs > REFUSAL_COUNTS_AFTER_MS && isDown(it)));
  }

  private boolean isDown(int broker) {
    Node address = addresses.get(broker);
    return address == null || client.connectionFailed(address);
  }

  /**
   * The replicas, or all brokers until one knows of any. Earlier views of others are dropped. Only
   * another broker can tell that a sole replica has been put out of service, so a few are added.
   */
  private List<Node> wanted(Set<Integer> fresh) {
    Set<Integer> replicas = new HashSet<>();
    views
        .values()
        .forEach(view -> view.partitions().values().forEach(it -> replicas.addAll(it.all())));
    if (replicas.isEmpty()) {
      replicas.addAll(addresses.keySet());
    }
    views.values().stream()
        .flatMap(it -> it.listed().keySet().stream())
        .sorted()
        .takeWhile(_ -> replicas.size() < LEAST_ASKED)
        .forEachOrdered(replicas::add);
    views.keySet().removeIf(it -> !replicas.contains(it) && !fresh.contains(it));
    List<Node> nodes = new ArrayList<>(seeds.values());
    addresses.values().stream().filter(it -> replicas.contains(it.id())).forEach(nodes::add);
    return nodes;
  }

  private void send(Node broker, Set<Integer> asked) {
    long nowMs = Time.SYSTEM.milliseconds();
    if (client.authenticationException(broker) != null) {
      throw client.authenticationException(broker);
    } else if (client.connectionFailed(broker)) {
      views.remove(broker.id());
    }
    if (client.inFlightRequestCount(broker.idString()) == 0 && client.ready(broker, nowMs)) {
      var request = new MetadataRequest.Builder(topics, false);
      client.send(client.newClientRequest(broker.idString(), request, nowMs, true), nowMs);
      asked.add(broker.id());
    }
  }

  /** Returns whether other brokers may have to be asked now. */
  private boolean receive(ClientResponse response, Set<Integer> asked, Set<Integer> fresh) {
    int broker = Integer.parseInt(response.destination());
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    if (!(response.responseBody() instanceof MetadataResponse answer)) {
      views.remove(broker);
      asked.remove(broker);
      fresh.remove(broker);
      return true;
    }
    BrokerView view = BrokerView.of(broker, answer);
    view.listed()
        .forEach(
            (id, address) ->
                addresses.merge(id, address, (old, _) -> views.containsKey(id) ? old : address));
    if (seeds.remove(broker) != null) {
      client.close(response.destination());
      return true;
    }
    if (asked.contains(broker)) {
      fresh.add(broker);
    }
    return !view.equals(views.put(broker, view));
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
