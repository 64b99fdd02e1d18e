# H109: a noexec temporary folder stopped a node's rules

Found by a model that tested faults of the machine at e2d2d397.

**How it showed.** On the new core, all of a node's rules stopped once it first needed its state store, and the temporary folder filled.

**Cause.** Native code was unpacked into the temporary folder if that could be written, whether or not it could be loaded from there.

**Fix.** `NativeLibraries` chooses the folder for RocksDB, Netty, zstd and Snappy, in processes and in the connector. It takes the data folder if the temporary one runs no code, and refuses to start if neither does.

**Tests.** `RocksLibraryTest`.
