package obligo.node.inquiry;

import obligo.model.BadInput;

/** What somebody wants explained does not exist. */
public final class NoSuchInstance extends BadInput {
  NoSuchInstance(String message) {
    super(message);
  }
}
