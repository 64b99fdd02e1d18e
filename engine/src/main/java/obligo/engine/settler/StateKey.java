package obligo.engine.settler;

/** 96 bits of a digest, which is what the checkpoints of format level 1 hold. */
record StateKey(long high, int low) {}
