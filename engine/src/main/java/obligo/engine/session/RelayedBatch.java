package obligo.engine.session;

import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Matches;
import obligo.protocol.Peers;

/**
 * What another hub asks of one of this hub's nodes. It takes no part in the router's rounds, and
 * the node's answers go back as they are. So they stand if this hub is lost, as a node's do.
 */
final class RelayedBatch implements Peers.Listener {
  private final Answerer.Reply reply;
  private Peers.Inquiry inquiry = () -> {};

  RelayedBatch(Answerer.Reply reply) {
    this.reply = reply;
  }

  /** Notes that the node has been asked. */
  void begin(Peers.Inquiry ofTheNode) {
    inquiry = ofTheNode;
    reply.onCancel(inquiry::cancel);
  }

  @Override
  public void answered(Answers answers) {
    Matches matches = answers.matches();
    // This hub has verified them, and the asker sent it whole keys.
    for (int row = 0; row < matches.size(); row++) {
      matches.setWitness(row, Matches.NO_WITNESS);
    }
    var verified = new Answers(matches.byObligation(), answers.gaps(), answers.coverage());
    if (reply.hasCredit() || answers.isLast()) {
      reply.send(verified);
    } else {
      inquiry.cancel();
      var _ = reply.handBack(() -> verified);
    }
  }

  @Override
  public void heardSilence(Coverage coverage) {
    reply.sendSilence(coverage);
  }

  @Override
  public void voided() {
    throw new IllegalStateException("A node's answers are never void");
  }
}
