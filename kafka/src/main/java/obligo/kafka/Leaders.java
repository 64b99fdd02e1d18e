package obligo.kafka;

import static java.util.stream.Collectors.toCollection;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import obligo.kafka.BrokerView.Replicas;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Who leads some topics' partitions, by the word of all their replicas. A leader's own word is not
 * enough: one that has been deposed may not have heard of it, and then goes on answering with its
 * old end. But its successor was in sync with it. So a partition has had no other leader up to some
 * moment if each replica in sync has said so since. The leader may not have heard that the
 * controller took a replica back into sync, but it asks for that only if the broker is in service.
 * So every replica in service counts.
 *
 * @param newest the view of a broker that is behind no other
 * @param current all such brokers
 * @param silent the replicas in sync or in service that have not answered since the question was
 *     asked
 * @param deposed the brokers that take themselves for the leader of a partition, and are not
 * @param isAgreed whether the current brokers all say the same
 */
record Leaders(
    BrokerView newest,
    List<Node> current,
    Set<Integer> silent,
    Set<Integer> deposed,
    boolean isAgreed) {
  /** {@code fresh} are the brokers whose views answer the present question. One must be given. */
  static Leaders of(Collection<BrokerView> views, Set<Integer> fresh) {
    Collection<BrokerView> kinds = distinct(views);
    Map<Integer, BrokerView> ahead = new TreeMap<>();
    for (BrokerView view : views) {
      if (kinds.size() == 1 || kinds.stream().noneMatch(view::isBehind)) {
        ahead.put(view.broker(), view);
      }
    }
    BrokerView newest = (ahead.isEmpty() ? views : ahead.values()).iterator().next();
    Map<TopicPartition, Replicas> byTheirLeaders = new HashMap<>(newest.partitions());
    byTheirLeaders.replaceAll(
        (partition, it) ->
            ahead
                .getOrDefault(it.leadership().leader(), newest)
                .partitions()
                .getOrDefault(partition, it));
    return new Leaders(
        new BrokerView(newest.broker(), newest.listed(), byTheirLeaders),
        ahead.keySet().stream().flatMap(it -> Stream.ofNullable(newest.listed().get(it))).toList(),
        byTheirLeaders.values().stream()
            .flatMap(it -> maySucceed(it, ahead.getOrDefault(it.leadership().leader(), newest)))
            .filter(it -> !fresh.contains(it))
            .collect(toCollection(TreeSet::new)),
        views.stream()
            .filter(it -> !ahead.containsKey(it.broker()) && it.isDeposedBy(newest))
            .map(BrokerView::broker)
            .collect(toCollection(TreeSet::new)),
        kinds.size() == 1 || distinct(ahead.values()).size() == 1);
  }

  private static Stream<Integer> maySucceed(Replicas replicas, BrokerView leader) {
    return replicas.all().stream()
        .filter(it -> replicas.inSync().contains(it) || leader.listed().containsKey(it));
  }

  private static Collection<BrokerView> distinct(Collection<BrokerView> views) {
    Map<Object, BrokerView> byLeaderships = new HashMap<>();
    views.forEach(it -> byLeaderships.putIfAbsent(it.leaderships(), it));
    return byLeaderships.values();
  }

  /** Whether these were the leaders when the question was asked, beyond doubt. */
  boolean isSure() {
    return isAgreed && silent.isEmpty();
  }

  boolean areThoseOf(Leaders earlier) {
    return newest.leaderships().equals(earlier.newest.leaderships());
  }

  /** Whether a broker with a replica is out of service. */
  boolean isAnyAway() {
    return newest.partitions().values().stream()
        .anyMatch(it -> !newest.listed().keySet().containsAll(it.all()));
  }

  /** It grows with each election. */
  long sumOfEpochs() {
    return newest.partitions().values().stream().mapToLong(it -> it.leadership().epoch()).sum();
  }
}
