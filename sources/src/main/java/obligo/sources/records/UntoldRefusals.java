package obligo.sources.records;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import obligo.model.BadInput;

/**
 * The posts for one node that a process has refused, until a leader has saved what is known of
 * them. A writer may drop such a post, and nobody else has seen it. Any thread may call it.
 */
public final class UntoldRefusals {
  private static final int MOST_OF_A_NOTICE = 256;

  /** What to tell the leader in one request. */
  public record Notice(String why, List<String> lines) {
    public String body() {
      return String.join("\n", lines);
    }

    /** The posts of a notice's body. No record of theirs can be later than {@code latestMs}. */
    public static List<RefusedPost> parse(String body, long latestMs) {
      try {
        return body.lines().map(line -> RefusedPost.fromText(line, latestMs)).toList();
      } catch (IllegalArgumentException e) {
        throw new BadInput("this is no notice of refused posts", e);
      }
    }
  }

  private final int mostPosts;
  private final SequencedSet<String> lines = new LinkedHashSet<>();
  private String why = "";
  private boolean isNews;

  /** Beyond {@code mostPosts}, the earlier half become one, which is a gap even if they return. */
  public UntoldRefusals(int mostPosts) {
    this.mostPosts = mostPosts;
  }

  public synchronized void add(String reason, RefusedPost post) {
    why = reason;
    isNews = true;
    if (!post.isEmpty()) {
      lines.add(post.toText());
    }
    if (lines.size() > mostPosts) {
      List<String> earliest = lines.stream().limit(mostPosts / 2 + 1).toList();
      earliest.forEach(lines::remove);
      List<RefusedPost> posts =
          earliest.stream().map(line -> RefusedPost.fromText(line, Long.MAX_VALUE)).toList();
      lines.addFirst(RefusedPost.spanning(posts).toText());
    }
  }

  /** Its posts come again until they are {@linkplain #told told}. A bare reason comes only once. */
  public synchronized Optional<Notice> next() {
    if (isEmpty()) {
      return Optional.empty();
    }
    isNews = false;
    return Optional.of(new Notice(why, lines.stream().limit(MOST_OF_A_NOTICE).toList()));
  }

  public synchronized void told(Notice notice) {
    notice.lines.forEach(lines::remove);
  }

  public synchronized boolean isEmpty() {
    return lines.isEmpty() && !isNews;
  }
}
