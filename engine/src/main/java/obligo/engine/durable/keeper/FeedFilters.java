package obligo.engine.durable.keeper;

import java.util.HashMap;
import java.util.Map;
import obligo.engine.durable.rows.DurableContext;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Answerer.Watermark;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Feed;
import obligo.protocol.Lasting;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/**
 * A member's side of each {@link ShareFilter}: it withholds the keys that a keeper has no row for.
 * A filter lasts for one session, and a feed that has none is sent every key.
 */
public final class FeedFilters {
  private record Name(int keeper, int number) {}

  private static final class Filter {
    @Nullable KeyCells cells;
    long withheld;
  }

  private final DurableContext context;
  private final Map<Name, Filter> filters = new HashMap<>();

  public FeedFilters(DurableContext context) {
    this.context = context;
  }

  public void receive(int keeper, Lasting.Filter frame) {
    Filter filter = filterOf(keeper, frame.number());
    KeyCells cells =
        switch (frame.change()) {
          case ADD -> filter.cells;
          case REPLACE -> new KeyCells();
          case DROP -> null;
        };
    if (cells != null) {
      frame.cells().forEach(cells::add);
    }
    filter.cells = cells;
    long ended = context.journal().next() - 1;
    context.sender().accept(new Lasting.Filtering(frame.number(), ended, filter.withheld), keeper);
    filter.withheld = 0;
  }

  public void restarted(int keeper) {
    filters.keySet().removeIf(name -> name.keeper() == keeper);
  }

  /** The way back for a batch, which is another only for a feed that names a filter. */
  public Reply replyTo(int asker, Obligations batch, Reply reply) {
    int number = Feed.filterOf(batch);
    return number == Feed.NO_FILTER ? reply : new FilteredReply(filterOf(asker, number), reply);
  }

  private Filter filterOf(int keeper, int number) {
    return filters.computeIfAbsent(new Name(keeper, number), _ -> new Filter());
  }

  private final class FilteredReply implements Reply {
    private final Filter filter;
    private final Reply reply;

    FilteredReply(Filter filter, Reply reply) {
      this.filter = filter;
      this.reply = reply;
    }

    @Override
    public void send(Answers answers) {
      KeyCells cells = filter.cells;
      if (cells == null) {
        reply.send(answers);
        return;
      }
      Matches all = answers.matches();
      Matches wanted = all.onlyKeys(key -> cells.contains(KeyCells.of(key, context.durability())));
      filter.withheld += all.size() - wanted.size();
      reply.send(new Answers(wanted, answers.gaps(), answers.coverage()));
    }

    @Override
    public void sendSilence(Coverage coverage) {
      reply.sendSilence(coverage);
    }

    @Override
    public @Nullable Watermark follow(boolean isWorthOne) {
      return reply.follow(isWorthOne);
    }

    @Override
    public void stopFollowing() {
      reply.stopFollowing();
    }

    @Override
    public boolean hasCredit() {
      return reply.hasCredit();
    }

    @Override
    public boolean isCancelled() {
      return reply.isCancelled();
    }

    @Override
    public void onCancel(Runnable action) {
      reply.onCancel(action);
    }
  }
}
