package obligo.formats;

import obligo.model.Batch;

/** A batch, and the number of the node that it names. */
public record NodeBatch(int node, Batch batch) {}
