package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.golden.Mutations;
import obligo.model.BadInput;
import obligo.model.Position;
import obligo.storage.Group;
import obligo.storage.ReplicaStatus;
import obligo.storage.Settings;
import obligo.storage.journal.Frontier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** Whatever a replica says, the reader of its message throws nothing but {@link BadInput}. */
class ReplicationFuzzTest {
  private static final TermIndex LAST = TermIndex.valueOf(3, 200);

  private final Mutations mutations = new Mutations();
  private final Peers peers =
      new Peers(
          new Group(7, List.of("a", "b", "c")),
          Settings.defaults("a", Path.of("unused")),
          (_, _, _) -> new CompletableFuture<>());

  @Test
  void appends() {
    var data =
        StateMachineLogEntryProto.newBuilder()
            .setClientId(ByteString.copyFrom(new byte[16]))
            .setLogData(ByteString.copyFromUtf8("data"));
    var beginning = LogEntryProto.newBuilder().setTerm(4).build();
    var command = beginning.toBuilder().setStateMachineLogEntry(data).build();

    fuzz(
        out ->
            new Append(5, LAST, 199, false, List.of(beginning, command))
                .write(out, peers.entries().newWriter(5, () -> 1)),
        in -> Append.read(in, peers, new PackedEntries.Reader()).toRatis(peers, 1));
  }

  @Test
  void theOtherMessages() {
    fuzz(new Append.Refusal(AppendResult.NOT_LEADER, 6, 150, 140)::write, Append.Reply::read);
    fuzz(new Standing(5, LAST, ReplicaStatus.Phase.FOLLOWING, 190, true)::write, Standing::read);
    fuzz(new Frontier(new Position(300, 7), true)::write, Frontier::read);
    fuzz(new Ballot(5, LAST, true)::write, Ballot::read);
  }

  private void fuzz(Consumer<ByteWriter> message, Consumer<ByteReader> reader) {
    var good = new ByteWriter();
    message.accept(good);
    reader.accept(new ByteReader(good.toByteArray()));
    mutations.check(
        5000,
        () -> mutations.damage(good.toByteArray()),
        bytes -> {
          try {
            reader.accept(new ByteReader(bytes));
          } catch (BadInput refused) {
            assertThat(refused.getMessage()).isNotBlank();
          }
        });
  }
}
