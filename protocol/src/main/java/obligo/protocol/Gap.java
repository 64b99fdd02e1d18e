package obligo.protocol;

/** Epochs that will never be complete at a node. A close is a gap with no end. */
public record Gap(int node, long from, long to) {}
