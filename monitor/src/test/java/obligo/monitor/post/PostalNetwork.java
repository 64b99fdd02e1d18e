package obligo.monitor.post;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.monitor.Address;
import obligo.monitor.time.Pace;

/** Posts that all know each other, on a network that takes a millisecond. */
final class PostalNetwork {
  private final Pace pace = new Pace(100, 100);
  private final Layout layout;
  private final List<Post> posts = new ArrayList<>();
  private final List<List<String>> read = new ArrayList<>();
  private final Set<String> linksUsed = new HashSet<>();
  private BiPredicate<Integer, Integer> lost = (_, _) -> false;

  PostalNetwork(Integer... partitionOfNode) {
    layout = new Layout(Arrays.asList(partitionOfNode), 2);
    for (int i = 0; i < layout.participants(); i++) {
      read.add(new ArrayList<>());
      posts.add(open(i, 1));
    }
  }

  /** Gives a participant its second monitor, and tells everybody. */
  void replace(int participant) {
    posts.set(participant, open(participant, 2));
    posts.forEach(post -> post.meet(participant, 2, 0));
  }

  private Post open(int self, int incarnation) {
    Post post =
        new Post(layout, self, true, (to, packet) -> carry(self, to, packet), pace, new Desk(self));
    post.open(incarnation);
    for (int other = 0; other < layout.participants(); other++) {
      post.meet(other, 1, 0);
    }
    return post;
  }

  Post post(int participant) {
    return posts.get(participant);
  }

  void lose(BiPredicate<Integer, Integer> fromAndTo) {
    lost = fromAndTo;
  }

  void write(int from, int to, String letter) {
    ((Desk) post(from).correspondent(to)).unsent.add(letter);
    post(from).hurry(to, pace.nowMs());
  }

  void run(int ms) {
    for (int i = 0; i < ms; i++) {
      pace.tick(pace.nowMs() + 1);
      posts.forEach(Post::deliver);
      posts.forEach(Post::flush);
    }
  }

  boolean isQuiet() {
    return posts.stream().allMatch(post -> post.flush() == Peer.NEVER);
  }

  List<String> readBy(int participant) {
    return read.get(participant);
  }

  Set<String> linksUsed() {
    return linksUsed;
  }

  private void carry(int from, Address address, byte[] packet) {
    int to = address.participant();
    linksUsed.add(Math.min(from, to) + "-" + Math.max(from, to));
    if (!lost.test(from, to)) {
      post(to).receive(new Address(from, 0), packet);
    }
  }

  private final class Desk implements Post.Office, Correspondent {
    private final int self;
    private final Queue<String> unsent = new ArrayDeque<>();

    Desk(int self) {
      this.self = self;
    }

    @Override
    public Correspondent correspondent(int participant) {
      return new Desk(self);
    }

    @Override
    public boolean read(byte[] letter) {
      if (Arrays.equals(letter, new byte[] {'9'})) {
        throw new BadInput("no letter says 9");
      }
      return readBy(self).add(new String(letter, UTF_8));
    }

    @Override
    public boolean hasLetter() {
      return !unsent.isEmpty();
    }

    @Override
    public byte[] write() {
      return unsent.remove().getBytes(UTF_8);
    }

    @Override
    public void restart() {}

    @Override
    public void logMessage(Address from, byte[] message) {
      if (message.length == 0) {
        throw new BadInput("it is empty");
      }
    }

    @Override
    public void enclose(int participant, Consumer<byte[]> logMessages) {}
  }
}
