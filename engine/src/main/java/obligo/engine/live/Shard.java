package obligo.engine.live;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Some of a node's slabs, with all that fills them and brings them their news. A quiet node has
 * one. Shards share nothing that changes but through their {@link Effects}, so a busy node gives
 * each to a worker.
 */
final class Shard {
  final Effects effects;
  final Inbox inbox;
  final SlabOpener opener;
  final SlabJudge judge;
  final Queue<Slab> withNews = new ArrayDeque<>();

  /** The work of the last {@link #sift}. */
  int sifted;

  Shard(LiveContext context, CatchUp catchUp, int mostEvaluations, int fewMatches) {
    effects = new Effects(context, catchUp);
    inbox = new Inbox(context, catchUp, effects, fewMatches);
    opener = new SlabOpener(context, inbox);
    judge = new SlabJudge(context, catchUp, effects, mostEvaluations);
  }

  boolean hasNews() {
    return !withNews.isEmpty() || !inbox.isEmpty();
  }

  /**
   * Opens the inbox, and judges what it wakes as far as outlooks go. Slabs that had news before are
   * left alone, or a backlog for the evaluator would be sifted in every step.
   */
  void sift() {
    List<Slab> earlier = new ArrayList<>(withNews);
    withNews.clear();
    inbox.open();
    List<Slab> woken = new ArrayList<>(withNews);
    withNews.clear();
    withNews.addAll(earlier);
    sifted = woken.stream().mapToInt(judge::sift).sum();
    woken.stream().filter(slab -> !slab.hasNews() && slab.isFlooded()).forEach(withNews::add);
  }
}
