/**
 * The JSON and binary forms of topologies, batches and verdicts. Every reader here takes bytes from
 * a stranger: it returns something valid or throws {@link obligo.model.BadInput}, and its memory
 * follows the bytes that arrived, never a length that they claim. The module also holds what
 * several others need to write such forms: a digest, and the durable replacement of a file.
 */
package obligo.formats;
