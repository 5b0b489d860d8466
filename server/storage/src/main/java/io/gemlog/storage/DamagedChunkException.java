package io.gemlog.storage;

/**
 * A chunk is unreadable or fails a checksum. Unlike other disk errors, it does not stop the node.
 */
final class DamagedChunkException extends Exception {
  private static final long serialVersionUID = 1;

  final transient Chunk chunk;

  DamagedChunkException(Chunk chunk, Exception cause) {
    super("damaged data in file=" + chunk.run().name() + ": " + cause.getMessage(), cause);
    this.chunk = chunk;
  }

  String getReason() {
    return String.valueOf(getMessage());
  }
}
