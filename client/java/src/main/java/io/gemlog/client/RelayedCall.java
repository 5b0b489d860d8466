package io.gemlog.client;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import org.jspecify.annotations.Nullable;

/** The arguments of {@link RelayClient#withWriteId}. */
record RelayedCall(LogName name, WriteId id, Class<? extends WriteOperation> completingType) {
  /** Returns the id of a write of the call, or null if it is to another log. */
  @Nullable WriteId findWriteId(LogName writtenName, WriteOperation operation) {
    if (!writtenName.equals(name)) {
      return null;
    }
    boolean completes =
        completingType.isInstance(operation)
            && !(operation instanceof WriteOperation.Fork fork && !fork.stagedChecksum().isEmpty());
    return id.withRole(completes ? WriteId.Role.COMPLETION : WriteId.Role.PREPARATION);
  }
}
