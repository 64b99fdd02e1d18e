package obligo.engine.settler;

import obligo.protocol.Answerer;
import obligo.protocol.Obligations;

/** The arguments of {@link Answerer#accept}. */
record Request(Obligations batch, long answeredThrough, Answerer.Reply reply) {}
