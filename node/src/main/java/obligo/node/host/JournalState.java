package obligo.node.host;

import java.util.Optional;

/**
 * Whether a replica of a journal may answer for its node, and if not, why. A journal is <b>checked
 * </b> once the verdict log has shown that it lacks no epochs ({@link JournalLoss}). That holds for
 * the life of the process, and a local journal needs no check.
 *
 * <pre>
 * from \ to     Starting  Unchecked  Following  Sound  HandingOver  Lost
 * Starting         x          x          x        x         x         x
 * Unchecked        x          x          x        x         x         x
 * Following                              x        x         x         x
 * Sound                                  x        x         x         x
 * HandingOver      x          x          x        x         x         x
 * Lost             x          x          x        x         x         x
 * </pre>
 */
sealed interface JournalState {
  /** It is neither elected nor checked. Storage sends a request on to the leader. */
  record Starting() implements JournalState {}

  /** It is elected, and the verdict log has yet to speak. */
  record Unchecked() implements Refusing {
    @Override
    public String why() {
      return "it has just started, and is asking the verdict log how far it had come. If that lasts, ./obligo status says why";
    }
  }

  /** It is checked, and not elected. */
  record Following() implements JournalState {}

  /** It is elected and checked. */
  record Sound() implements JournalState {}

  /** It follows a lost site's journal, and has steps of {@link AfterStandIn} to take. */
  record HandingOver(String why) implements Refusing {}

  /** It lacks epochs that the verdict log has, and no operator has accepted that. */
  record Lost(String why) implements Refusing {}

  /** A state in which it gives no position, and a source seals nothing. */
  sealed interface Refusing extends JournalState {
    String why();
  }

  /** The state that these facts add up to. The earlier ones weigh more. */
  static JournalState of(
      Optional<String> handover, boolean isElected, Optional<String> loss, boolean isChecked) {
    if (handover.isPresent()) {
      return new HandingOver(handover.get());
    } else if (!isElected) {
      return isChecked ? new Following() : new Starting();
    } else if (loss.isPresent()) {
      return new Lost(loss.get());
    }
    return isChecked ? new Sound() : new Unchecked();
  }

  /** Returns the next state, or throws if the table has no such move. */
  default JournalState moveTo(JournalState next) {
    boolean isLegal =
        switch (this) {
          case Following _, Sound _ -> !(next instanceof Starting || next instanceof Unchecked);
          case Starting _, Unchecked _, HandingOver _, Lost _ -> true;
        };
    if (!isLegal) {
      throw new IllegalStateException("a journal cannot go from " + this + " to " + next);
    }
    return next;
  }

  /** For a client or an operator. */
  default Optional<String> refusal() {
    return this instanceof Refusing refusing ? Optional.of(refusing.why()) : Optional.empty();
  }
}
