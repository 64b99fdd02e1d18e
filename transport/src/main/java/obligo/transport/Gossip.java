package obligo.transport;

import java.util.Optional;

/**
 * What a monitor tells each peer ahead of its next message. So whoever hears anything that follows
 * from it, by whatever way, has heard it too.
 */
public interface Gossip {
  Gossip NONE =
      new Gossip() {
        @Override
        public Optional<byte[]> takeNewsFor(int peer) {
          return Optional.empty();
        }

        @Override
        public void hear(byte[] news) {}

        @Override
        public void restarted(int peer) {}
      };

  Optional<byte[]> takeNewsFor(int peer);

  void hear(byte[] news);

  /** The peer must be told everything again. */
  void restarted(int peer);
}
