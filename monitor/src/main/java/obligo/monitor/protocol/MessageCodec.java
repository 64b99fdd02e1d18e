package obligo.monitor.protocol;

import static obligo.model.Epochs.FOREVER;

import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Plans;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/** The codecs of one direction of a session. The reader's learn exactly what the writer's did. */
final class MessageCodec {
  final MessageModel model;
  final AskCodec asks;
  final AnswerCodec answers;
  final FeedCodec feeds;
  final FetchCodec fetches;
  final WatermarkCodec watermarks;

  /** {@code receiver} is the node at which the messages arrive, or null if that is a hub. */
  MessageCodec(Plans plans, NodeSet[] singletons, @Nullable NodeSet receiver) {
    model = new MessageModel(singletons.length);
    var values = new ValueCodec(model, plans);
    var spelling = new TemplateCodec(model, plans);
    feeds = new FeedCodec(model, spelling);
    asks = new AskCodec(model, values, spelling, feeds, plans.digests(), singletons, receiver);
    answers = new AnswerCodec(model, values);
    fetches = new FetchCodec(model, values);
    watermarks = new WatermarkCodec(model);
  }

  /** An epoch that the matches and fed keys of a message are near: mostly its watermark. */
  long codeNow(Watermarks told, long lastEnded) {
    return told.epoch() < FOREVER
        ? told.epoch()
        : model.epoch(MessageModel.Field.LOW_WATERMARK, 0, lastEnded);
  }

  /** Codes the age of news, and returns its origin on this machine's clock. */
  long codeOrigin(MessageModel.Field field, long originMs, FlushPolicy policy) {
    return policy.originAt(model.atMost(field, 0, FlushPolicy.OLDEST_AGE, policy.ageOf(originMs)));
  }
}
