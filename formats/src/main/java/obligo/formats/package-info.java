/**
 * The JSON and binary forms of topologies, batches and verdicts. Every reader here takes bytes from
 * a stranger: it returns something valid or throws {@link obligo.model.BadInput}, and its memory
 * follows the bytes that arrived, never a length that they claim.
 */
package obligo.formats;
