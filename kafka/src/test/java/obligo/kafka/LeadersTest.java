package obligo.kafka;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.kafka.BrokerView.Leadership;
import obligo.kafka.BrokerView.Replicas;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** One partition has a replica at each of three brokers. */
class LeadersTest {
  private static final Uuid ID = new Uuid(1, 1);
  private static final List<Integer> ALL = List.of(1, 2, 3);
  private static final List<Integer> OTHERS = List.of(2, 3);
  private static final Leadership OLD = new Leadership(ID, 4, 1);

  @Test
  void aLeadersOwnWordIsNotEnoughWhileAReplicaInSyncIsSilent() {
    Leaders leaders =
        Leaders.of(List.of(view(1, OLD, ALL), view(2, OLD, ALL), view(3, OLD, ALL)), Set.of(1, 2));
    assertThat(leaders.silent()).containsExactly(3);
    assertThat(leaders.isSure()).isFalse();
  }

  @Test
  void theLeaderSaysWhichReplicasAreInSync() {
    var now = new Leadership(ID, 4, 2);
    assertThat(Leaders.of(List.of(view(1, now, ALL), view(2, now, List.of(2))), Set.of(2)).isSure())
        .isTrue();
  }

  @Test
  void butMayNotHaveHeardThatOneInServiceIsBackInSync() {
    var alone =
        new BrokerView(1, view(1, OLD, ALL).listed(), view(1, OLD, List.of(1)).partitions());
    assertThat(Leaders.of(List.of(alone), Set.of(1)).silent()).isEqualTo(Set.of(2, 3));
  }

  @Test
  void aLeaderIsDeposedByALaterEpoch() {
    assertDeposedBy(new Leadership(ID, 5, 2));
  }

  @Test
  void orByATopicThatWasMadeAgainWhileItWasOutOfService() {
    assertDeposedBy(new Leadership(new Uuid(2, 2), 0, 2));
  }

  @Test
  void brokersInServiceThatDisagreeAboutTheTopicLeaveDoubt() {
    var remade = new Leadership(new Uuid(2, 2), 0, 2);
    var views = List.of(view(1, OLD, ALL), view(2, remade, ALL), view(3, remade, ALL));
    assertThat(Leaders.of(views, Set.copyOf(ALL)).isSure()).isFalse();
  }

  @Test
  void aFollowerThatIsBehindIsAvoidedButMisleadsNoProducer() {
    var now = new Leadership(ID, 5, 2);
    var views =
        List.of(view(1, new Leadership(ID, 4, 3), ALL), view(2, now, OTHERS), view(3, now, OTHERS));
    Leaders leaders = Leaders.of(views, Set.copyOf(ALL));
    assertThat(leaders.deposed()).isEmpty();
    assertThat(leaders.current()).map(Node::id).isEqualTo(OTHERS);
  }

  private static void assertDeposedBy(Leadership now) {
    var views = List.of(view(1, OLD, ALL), view(2, now, OTHERS), view(3, now, OTHERS));
    Leaders leaders = Leaders.of(views, Set.copyOf(OTHERS));
    assertThat(leaders.deposed()).containsExactly(1);
    assertThat(leaders.current()).map(Node::id).isEqualTo(OTHERS);
    assertThat(leaders.isSure()).isTrue();
    assertThat(leaders.isAnyAway()).isTrue();
  }

  /** The brokers in sync are those in service. */
  private static BrokerView view(int broker, Leadership leadership, List<Integer> inSync) {
    return new BrokerView(
        broker,
        inSync.stream().collect(toMap(it -> it, it -> new Node(it, "broker-" + it, 9092))),
        Map.of(new TopicPartition("t", 0), new Replicas(leadership, ALL, inSync)));
  }
}
