package obligo.client;

/** The client's threads, which never keep an application from exiting. */
final class Daemons {
  private Daemons() {}

  static void start(String name, Runnable task) {
    var thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
  }
}
