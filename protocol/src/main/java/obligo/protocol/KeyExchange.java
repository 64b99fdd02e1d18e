package obligo.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages of a session that has a hub at either end. Several nodes tell a hub of most
 * keys, so a message has only their fingerprints, and a {@link Check} of them whole. The hub
 * guesses them from its {@link KnownKeys}, and asks for those that it lacks, or for all if the
 * check fails. Messages are read in order, and none before its check has passed.
 *
 * <pre>
 * message  = envelopes, of which only the last may have frames
 * envelope = kind + 5 * messages with keys that have been read since the last envelope, and:
 * frames   = [count of keys, check, fingerprints], message
 * spelt    = count of keys, fingerprints, the other 64 bits of each, message
 * want     = which of the unread messages with keys, a bitmap of its keys
 * spelling = the other 64 bits of each key of the oldest want
 * receipt  = nothing
 * </pre>
 */
final class KeyExchange {
  private static final int FRAMES = 0;
  private static final int WANT = 1;
  private static final int SPELLING = 2;
  private static final int RECEIPT = 3;
  private static final int SPELT = 4;
  private static final int KINDS = 5;

  /** A hub that has nothing else to say lets the sender forget its keys after so many messages. */
  private static final int MOST_UNTOLD = 32;

  /** What is known of the wanted keys fades with each message, so guessing is tried again. */
  private static final double FADING = 0.98;

  private static final double LEAST_WANTED = 0.1;

  private record Want(HeldMessage message, BitSet keys) {}

  private final boolean sendsKeys;
  private final int mostSpelt;
  private final @Nullable KnownKeys known;

  /** The keys of each message that the hub may still ask about. */
  private final List<long[]> unread = new ArrayList<>();

  private final Queue<HeldMessage> held = new ArrayDeque<>();
  private final Queue<Want> wants = new ArrayDeque<>();
  private ByteWriter unsent = new ByteWriter();
  private int untold;

  /** The part of this monitor's keys that the hub has lately had to ask for. */
  private double wantedPart;

  private boolean isGuessing;
  private final FingerprintsCodec written = new FingerprintsCodec();
  private final FingerprintsCodec read = new FingerprintsCodec();

  /**
   * @param sendsKeys whether the peer is a hub
   * @param mostSpelt a message has its keys whole if the hub would guess no more than so many
   * @param known null unless this monitor is one
   */
  KeyExchange(boolean sendsKeys, int mostSpelt, @Nullable KnownKeys known) {
    this.sendsKeys = sendsKeys;
    this.mostSpelt = mostSpelt;
    this.known = known;
  }

  /** Whether it has an envelope that should leave at once. */
  boolean hasReply() {
    return unsent.size() > 0;
  }

  /** Whether the hub is being left to guess most keys. */
  boolean isGuessing() {
    return isGuessing;
  }

  byte[] takeMessage() {
    byte[] message = unsent.toByteArray();
    unsent = new ByteWriter();
    return message;
  }

  /** Adds the last envelope of the next message. */
  void enclose(MessageWriter message) {
    int count = message.keys.size() / 2;
    boolean isSpelt = count > 0 && count * (1 - wantedPart) <= mostSpelt;
    if (count + message.serialKeys > 0) {
      isGuessing = count > mostSpelt ? !isSpelt : isGuessing && wantedPart > LEAST_WANTED;
      isGuessing &= count > message.serialKeys;
      wantedPart *= FADING;
    }
    ByteWriter out = begin(isSpelt ? SPELT : FRAMES);
    if (sendsKeys) {
      out.writeVarint(count);
    }
    if (isSpelt) {
      long[] keys = message.keys.toLongArray();
      written.write(out, keys);
      HeldMessage.spell(out, keys, HeldMessage.all(count));
    } else if (count > 0) {
      unread.add(message.keys.toLongArray());
      HeldMessage.writeKeys(out, unread.getLast(), written);
    }
    message.finish(out);
  }

  private ByteWriter begin(int kind) {
    unsent.writeVarint(kind + (long) KINDS * untold);
    untold = 0;
    return unsent;
  }

  void receive(byte[] message) {
    for (var in = new ByteReader(message); in.hasMore(); ) {
      int head = in.readBelow(KINDS * (unread.size() + 1));
      unread.subList(0, head / KINDS).clear();
      switch (head % KINDS) {
        case FRAMES -> {
          held.add(HeldMessage.guessed(message, in, known == null ? 0 : in.readCount(), read));
          return;
        }
        case SPELT -> {
          if (known == null) {
            throw in.bad("keys are spelt to a node as to a hub");
          }
          synchronized (known) {
            held.add(HeldMessage.spelt(message, in, read, known));
          }
          return;
        }
        case WANT -> spell(in);
        case SPELLING -> takeSpelling(in);
        default -> {}
      }
    }
  }

  private void takeSpelling(ByteReader in) {
    Want want = wants.poll();
    if (want == null || known == null) {
      throw in.bad("keys are spelt that nobody wanted");
    }
    synchronized (known) {
      want.message.takeSpelling(in, want.keys, known);
    }
  }

  private void spell(ByteReader in) {
    long[] keys = unread.get(in.readBelow(unread.size()));
    BitSet wanted = BitSet.valueOf(in.readBytes());
    if (wanted.length() > keys.length / 2) {
      throw in.bad("a key is wanted that was never sent");
    }
    wantedPart += ((double) wanted.cardinality() * 2 / keys.length - wantedPart) / 2;
    HeldMessage.spell(begin(SPELLING), keys, wanted);
  }

  /** Guesses the keys of the messages that wait, and asks for those that it cannot. */
  void resolve(long nowMs) {
    int number = 0;
    for (HeldMessage message : held) {
      if (known != null && !message.isVerified()) {
        BitSet wanted;
        synchronized (known) {
          wanted = message.resolve(known, nowMs);
        }
        if (!wanted.isEmpty()) {
          ask(number, new Want(message, wanted));
        }
      }
      number += message.hasGuesses() ? 1 : 0;
    }
  }

  private void ask(int number, Want want) {
    begin(WANT).writeVarint(number);
    unsent.writeBytes(want.keys.toByteArray());
    wants.add(want);
  }

  /** The next message, if it can be read. */
  @Nullable MessageReader next() {
    if (held.isEmpty() || !held.element().isVerified()) {
      return null;
    }
    HeldMessage message = held.remove();
    if (message.hasGuesses() && ++untold == MOST_UNTOLD) {
      var _ = begin(RECEIPT);
    }
    return message.reader();
  }

  boolean holdsAny() {
    return !held.isEmpty();
  }

  /** When to {@link #resolve} again, if nothing arrives. */
  long dueMs() {
    long dueMs = Long.MAX_VALUE;
    for (HeldMessage message : held) {
      dueMs = Math.min(dueMs, message.dueMs());
    }
    return dueMs;
  }
}
