package obligo.storage.disk;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.UUID;
import obligo.formats.UnreadableData;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** The snapshot ends at entry 10, which the leader 100 wrote. */
class LeaderChainTest {
  private final LeaderChain chain =
      new LeaderChain(
          new Snapshot(TermIndex.valueOf(1, 10), Catalog.EMPTY, new byte[0])
              .endingWith(entry(10, 0, 100)));

  @Test
  void itsLeaderGoesOnAndIsSucceededInANewTerm() {
    chain.addApplied(entry(11, 0, 100));

    assertThatCode(() -> chain.addApplied(entry(13, 100, 200))).doesNotThrowAnyException();
  }

  @Test
  void aSuccessorWhoseTermBeganBeforeTheSnapshotIsOfAnotherHistory() {
    assertThatThrownBy(() -> chain.add(entry(11, 100, 200))).isInstanceOf(UnreadableData.class);
  }

  @Test
  void soIsTheSuccessorOfAnotherLeader() {
    assertThatThrownBy(() -> chain.addApplied(entry(12, 150, 200)))
        .isInstanceOf(UnreadableData.class);
  }

  private static LogEntryProto entry(long index, long predecessor, long leader) {
    var id = ClientId.valueOf(new UUID(predecessor, leader)).toByteString();
    return LogEntryProto.newBuilder()
        .setIndex(index)
        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setClientId(id))
        .build();
  }
}
