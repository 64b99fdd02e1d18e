package obligo.testbed.sources;

/** Delivers the lines of one instance of a service. No lines say that it has sent all it has. */
interface Shipper extends AutoCloseable {
  void post(String lines) throws InterruptedException;

  /** Returns once all that was posted is saved. */
  default void flush() {}

  @Override
  default void close() {}
}
