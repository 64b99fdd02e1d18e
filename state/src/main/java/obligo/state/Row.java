package obligo.state;

/** A key and its value. Nobody may change either array. */
@SuppressWarnings("ArrayRecordComponent") // They are never compared, and must not be copied.
public record Row(byte[] key, byte[] value) {}
