package io.gemlog.controller.state;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.TenantMessage.ChangeRules;
import io.gemlog.protocol.message.TenantMessage.RulesChanged;
import io.gemlog.protocol.tenant.TenantCommand;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The latest applied changes of quotas and prefixes, by id. A compare-and-set alone cannot tell a
 * retry that its own first attempt has outdated it. See journal/write-ids.md.
 */
final class ChangeReceipts {
  private static final int MAX_RECEIPT_COUNT = 4096;

  /** In a draft, the receipts of the committed state. */
  private final @Nullable ChangeReceipts base;

  /** Oldest first; in a draft, only its own. */
  private final SequencedMap<Long, Long> viewIndexesById = new LinkedHashMap<>();

  /** A change up to this view index may lack its receipt. */
  private long forgottenIndex;

  ChangeReceipts(@Nullable ChangeReceipts base) {
    this.base = base;
    this.forgottenIndex = base == null ? 0 : base.forgottenIndex;
  }

  /** Returns the reply of {@code rules} to {@code request}, unless that has been applied before. */
  Message applyOnce(ChangeRules request, Function<TenantCommand, Message> rules) {
    long id = request.changeId();
    if (id == ChangeRules.NO_ID) {
      return rules.apply(request.command());
    }
    Long viewIndex = findViewIndex(id);
    if (viewIndex != null) {
      return new RulesChanged(/* applied= */ true, viewIndex, "an earlier attempt made the change");
    }
    Message reply = rules.apply(request.command());
    if (reply instanceof RulesChanged changed && changed.applied()) {
      viewIndexesById.put(id, changed.viewIndex());
    } else if (reply instanceof RulesChanged outdated && mayBeForgotten(request.command())) {
      return new RulesChanged(
          /* applied= */ false,
          outdated.viewIndex(),
          "the outcomes of changes through viewIndex=%d are forgotten".formatted(forgottenIndex));
    }
    return reply;
  }

  private @Nullable Long findViewIndex(long id) {
    Long viewIndex = viewIndexesById.get(id);
    return viewIndex != null || base == null ? viewIndex : base.findViewIndex(id);
  }

  private boolean mayBeForgotten(TenantCommand command) {
    return switch (command) {
      case TenantCommand.SetQuota set -> set.expectedIndex() <= forgottenIndex;
      case TenantCommand.DeletePrefix delete -> delete.expectedIndex() <= forgottenIndex;
      default -> false;
    };
  }

  void forgetThrough(long viewIndex) {
    forgottenIndex = Math.max(forgottenIndex, viewIndex);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(forgottenIndex).writeVarLong(viewIndexesById.size());
    viewIndexesById.forEach((id, viewIndex) -> writer.writeLong(id).writeVarLong(viewIndex));
  }

  /** Adds the receipts of a decision or a snapshot. */
  void readFrom(ByteReader reader) {
    if (reader.getVersion() < 4) {
      return;
    }
    forgetThrough(reader.readVarLong());
    for (int count = reader.readCount(); count > 0; count--) {
      viewIndexesById.put(reader.readLong(), reader.readVarLong());
    }
    while (viewIndexesById.size() > MAX_RECEIPT_COUNT) {
      forgetThrough(viewIndexesById.pollFirstEntry().getValue());
    }
  }
}
