/** Reads posts, messages and tables into records, and maps those to events. */
package obligo.sources.records;
