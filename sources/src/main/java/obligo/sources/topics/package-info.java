/** What a source of Kafka adds: offsets, outages of the brokers, and reading a topic again. */
package obligo.sources.topics;
