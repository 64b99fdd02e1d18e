/** A node's state store on RocksDB. No other package touches that library. */
package obligo.storage.state;
