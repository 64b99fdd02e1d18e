package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.formats.ByteWriter;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.storage.Group;
import obligo.storage.ReplicaStatus;
import obligo.storage.Settings;
import obligo.storage.Transport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class GoldenReplicationTest {
  @Test
  void requestsAndRepliesAreWrittenAsTheyWere() throws IOException {
    var said = new ByteWriter();
    Transport recorder =
        (_, _, request) -> {
          said.writeBytes(request);
          return CompletableFuture.completedFuture(new byte[] {1, 9});
        };
    var peers =
        new Peers(
            new Group(7, List.of("a", "b", "c")),
            Settings.defaults("a", Path.of("unused")),
            recorder);
    TermIndex last = TermIndex.valueOf(3, 200);
    var entry =
        LogEntryProto.newBuilder()
            .setTerm(4)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder()
                    .setClientId(ByteString.copyFromUtf8("a leader's id 16"))
                    .setLogData(ByteString.copyFromUtf8("data")))
            .build();

    var append = new Append(5, last, 199, true, List.of(entry, entry));
    var _ =
        peers.send(
            1, Peers.Call.APPEND, out -> append.write(out, peers.entries().newWriter(5, () -> 1)));
    assertThat(new Ballot(5, last, true).putTo(peers, 1)).isEqualTo(new Ballot.Vote(true, 9));
    new Ballot.Vote(true, 9).write(said);
    new Append.Refusal(AppendResult.NOT_LEADER, 6, 150, 140).write(said);
    new Append.Success(Room.NONE).write(said);
    new Standing(5, last, ReplicaStatus.Phase.FOLLOWING, 190, true).write(said);
    new Pulse(3, false, true, 5).write(said);
    new Offer(last, 4096, true).write(said);
    // Both travel as their positions.
    said.writeText(
        Arrays.toString(Peers.Call.values()) + Arrays.toString(ReplicaStatus.Phase.values()));

    Golden.of(Format.REPLICATION.id()).pin("messages", said.toByteArray());
  }
}
