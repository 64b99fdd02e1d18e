package obligo.storage.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import obligo.storage.disk.TermIndexes;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;

/** Where Ratis would have its sockets. What it sends here, a {@link Receiver} gets. */
final class RatisTransport implements ServerFactory, RaftServerRpc {
  /** Ratis makes this from its name. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), RatisTransport.class);
    }
  }

  private final Member member;
  private final Peers peers;

  RatisTransport(Member member, Peers peers) {
    this.member = member;
    this.peers = peers;
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(getRpcType().name(), this, RatisTransport.class);
    return parameters;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    TermIndex last =
        request.getCandidateLastEntry().getTerm() == 0
            ? TermIndex.INITIAL_VALUE
            : TermIndex.valueOf(request.getCandidateLastEntry());
    Ballot ballot = new Ballot(request.getCandidateTerm(), last, request.getPreVote());
    if (!member.mayStand(ballot)) {
      throw new IOException("this replica may not stand yet");
    }
    if (!ballot.preVote()) {
      peers.floor().raise(ballot.term());
    }
    Ballot.Vote vote =
        ballot.putTo(
            peers,
            addressee(request.getServerRequest()),
            ballot.preVote() ? _ -> {} : member.timeout()::noteVote);
    // With no last entry in it, Ratis counts the vote of an empty replica, as the barrier allows.
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(reply(request.getServerRequest(), vote.granted()))
        .setTerm(vote.term())
        .build();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return peers.ask(
        addressee(request.getServerRequest()),
        Peers.Call.TAKE_OVER,
        out -> TermIndexes.write(TermIndex.valueOf(request.getLeaderLastEntry()), out),
        in ->
            StartLeaderElectionReplyProto.newBuilder()
                .setServerReply(reply(request.getServerRequest(), in.readBool()))
                .build());
  }

  private static int addressee(RaftRpcRequestProto header) {
    return Peers.seatOf(RaftPeerId.valueOf(header.getReplyId()));
  }

  private static RaftRpcReplyProto.Builder reply(RaftRpcRequestProto header, boolean success) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(header.getRequestorId())
        .setReplyId(header.getReplyId())
        .setSuccess(success);
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    Sender sender = new Sender(member, peers, server, leader, follower);
    member.sendsWith(Peers.seatOf(follower.getId()), sender);
    return sender;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("a Sender does this");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("followers fetch snapshots");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("none", 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception problem, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
