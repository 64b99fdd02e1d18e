package obligo.node.host;

/**
 * The declarations by which a request has passed some records over.
 *
 * @param types how many events were declared
 * @param askedNanos the control log was asked no earlier than this {@link System#nanoTime}, and
 *     declared no others
 */
public record SchemaUsed(int types, long askedNanos) {
  /** More may be declared. Nothing is saved, and the request is to be read again. */
  public static final class Outdated extends RuntimeException {
    Outdated() {
      super("events are being declared; send the request again");
    }
  }
}
