package obligo.transport;

import java.util.Optional;

/**
 * What a monitor tells each peer ahead of its next message. So whoever hears anything that follows
 * from it, by whatever way, has heard it too. News also spreads through the hubs when there are no
 * messages.
 */
public interface Gossip {
  Gossip NONE =
      new Gossip() {
        @Override
        public Optional<byte[]> takeNewsFor(int peer) {
          return Optional.empty();
        }

        @Override
        public boolean takeIsFresh() {
          return false;
        }

        @Override
        public void hear(byte[] news) {}

        @Override
        public void restarted(int peer) {}
      };

  Optional<byte[]> takeNewsFor(int peer);

  /** Whether it has learnt anything since the last call. */
  boolean takeIsFresh();

  void hear(byte[] news);

  /** The peer must be told everything again. */
  void restarted(int peer);
}
