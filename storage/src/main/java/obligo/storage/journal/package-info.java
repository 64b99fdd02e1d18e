/** A node's journal: which batches it admits, and how the committed ones are read back by epoch. */
package obligo.storage.journal;
