package io.gemlog.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.AdminMessage;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.ClientMessage.AwaitTakeover;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadFeed;
import io.gemlog.protocol.message.ClientMessage.ReadSnapshot;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.RequireHistory;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.ClientMessage.VerifyCursor;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PresenceMessage.SetPresence;
import io.gemlog.protocol.message.PresenceMessage.WatchPresence;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.TenantMessage;
import io.gemlog.protocol.message.TenantMessage.ChangeRules;
import io.gemlog.protocol.message.TenantMessage.FetchRules;
import io.gemlog.protocol.message.TenantMessage.GetPrefixStatus;
import io.gemlog.protocol.tenant.TenantCommand.DeletePrefix;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes to a node only those messages of a client that its token permits. A message type that is
 * not listed here closes the connection. Owned by the loop.
 */
public final class RequestAuthorizer implements ConnectionHandler {
  private final AccessToken token;
  private final Supplier<TokenKeys> keys;
  private final Predicate<Message> tokenConfirmation;
  private final Connection connection;
  private final ConnectionHandler node;

  /**
   * {@code tokenConfirmation} precedes each message that needs a permission. It returns false if it
   * has closed the connection.
   */
  public RequestAuthorizer(
      AccessToken token,
      Supplier<TokenKeys> keys,
      Predicate<Message> tokenConfirmation,
      Connection connection,
      ConnectionHandler node) {
    this.token = token;
    this.keys = keys;
    this.tokenConfirmation = tokenConfirmation;
    this.connection = connection;
    this.node = node;
  }

  /**
   * Returns the {@link Hello} that the node sees. It has no token, and its id depends on the
   * token's subject, so that a client cannot reach the receipts of another subject by using its id.
   */
  public static Hello bindClientId(Hello hello, AccessToken token) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(hello.id()).array());
    long id = ByteBuffer.wrap(digest.digest(token.getSubject().getBytes(UTF_8))).getLong();
    return new Hello(
        hello.protocolVersion(), hello.clusterId(), hello.role(), id, 0, hello.clockMillis(), "");
  }

  @Override
  public void onMessage(Message message) {
    if (!(message instanceof SessionMessage) && !tokenConfirmation.test(message)) {
      return;
    }
    Message denial = findDenial(message);
    if (denial == null) {
      node.onMessage(restrictRequest(message));
      return;
    }
    connection.send(denial);
    if (denial instanceof Goodbye goodbye) {
      connection.close();
      node.onClose(false, goodbye.reason());
    }
  }

  /** Adds to a permitted request what only the token knows. */
  private Message restrictRequest(Message message) {
    if (message instanceof Write write
        && write.operation() instanceof WriteOperation.Append
        && !token.permits(Operation.APPEND, write.name())) {
      return requireExistingLog(write);
    }
    return message instanceof SetPresence set ? stampSubject(set) : message;
  }

  private static Write requireExistingLog(Write write) {
    WriteCondition condition = write.condition();
    return new Write(
        write.requestId(),
        write.previousId(),
        write.predecessorId(),
        write.oldestRetainedId(),
        write.createdMillis(),
        write.name(),
        new WriteCondition(
            condition.expectedLastEntryNumber(),
            WriteCondition.Existence.PRESENT,
            condition.expectedProperties(),
            condition.identity()),
        write.operation(),
        write.order(),
        write.writeId(),
        write.token());
  }

  private SetPresence stampSubject(SetPresence request) {
    return new SetPresence(
        request.requestId(),
        request.changes().stream().map(change -> change.withSubject(token.getSubject())).toList());
  }

  private @Nullable Message findDenial(Message message) {
    if (message instanceof Write write) {
      return findWriteDenial(write);
    } else if (message instanceof Read read) {
      return findLogDenial(read.requestId(), Operation.READ, read.name());
    } else if (message instanceof ReadSnapshot read) {
      return findLogDenial(read.requestId(), Operation.READ, read.name());
    } else if (message instanceof VerifyCursor verification) {
      return findLogDenial(verification.requestId(), Operation.READ, verification.name());
    } else if (message instanceof Subscribe subscribe) {
      return findLogDenial(subscribe.requestId(), Operation.READ, subscribe.name());
    } else if (message instanceof WatchPresence watch) {
      return findLogDenial(watch.requestId(), Operation.READ, watch.name());
    } else if (message instanceof ListLogs list) {
      return findPrefixDenial(list.requestId(), list.prefix());
    } else if (message instanceof ReadFeed read) {
      return findPrefixDenial(read.requestId(), read.prefix());

    } else if (message instanceof EraseData erase) {
      return findAdministrationDenial(erase.requestId());
    } else if (message instanceof FetchStatistics fetch) {
      return findAdministrationDenial(fetch.requestId());
    } else if (message instanceof AdminMessage || message instanceof TenantMessage) {
      return findCommandDenial(message);
    }
    return isPermittedToAll(message)
        ? null
        : new Goodbye("a client may not send " + message.getClass().getSimpleName());
  }

  /** Deleting a prefix needs manage on it, and a backup reads the rules with read on every log. */
  private @Nullable AdminResult findCommandDenial(Message request) {
    if (request instanceof ChangeRules change && change.command() instanceof DeletePrefix delete) {
      return token.permitsPrefix(Operation.MANAGE, delete.prefix())
          ? null
          : AdminResult.ofRefusal(
              token.describeDenial(Operation.MANAGE, "prefix=\"" + delete.prefix() + "\""));
    }
    boolean permitted =
        token.permitsAdministration()
            || (request instanceof FetchRules && token.permitsPrefix(Operation.READ, ""))
            || (request instanceof GetPrefixStatus status
                && token.permitsPrefix(Operation.MANAGE, status.prefix()));
    if (permitted) {
      return null;
    }
    return AdminResult.ofRefusal(
        request instanceof GetPrefixStatus status
            ? token.describeDenial(Operation.MANAGE, "prefix=\"" + status.prefix() + "\"")
            : token.describeDenial(Operation.ADMIN, "the cluster"));
  }

  private static boolean isPermittedToAll(Message message) {
    return message instanceof GrantCredit
        || message instanceof AwaitTakeover
        || message instanceof RequireHistory
        || message instanceof SetPresence
        || message instanceof Unsubscribe
        || message instanceof Ping
        || message instanceof FetchView
        || message instanceof Goodbye;
  }

  /**
   * An append that also updates properties, as one with an order does, needs both operations. An
   * update alone needs append only to create its log. An import needs admin and manage. A snapshot
   * needs append, or manage if it is confirmed. A fork needs append, and manage for properties that
   * it cannot inherit.
   */
  private @Nullable Refusal findWriteDenial(Write write) {
    boolean imports =
        write.operation() instanceof WriteOperation.Import
            || (write.operation() instanceof WriteOperation.PutSnapshot put && put.imported());
    // Only a gateway binds a write id to the subject, so one could name another subject's receipts.
    if ((imports || write.writeId() != null) && !token.permitsAdministration()) {
      return findAdministrationDenial(write.requestId());
    }
    if (write.operation() instanceof WriteOperation.PutSnapshot put
        && !put.confirmed()
        && !imports) {
      return findLogDenial(write.requestId(), Operation.APPEND, write.name());
    }
    if (write.operation() instanceof WriteOperation.Delete
        && ForkProperties.identifiesCopy(write.condition().expectedProperties())) {
      // An append would discard that copy too.
      return findLogDenial(write.requestId(), Operation.APPEND, write.name());
    }
    if (write.operation() instanceof WriteOperation.Fork fork) {
      Refusal denial = findLogDenial(write.requestId(), Operation.APPEND, write.name());
      if (denial != null || isInheritable(fork)) {
        return denial;
      }
    }
    if (write.operation() instanceof WriteOperation.Append append) {
      boolean hasUpdates = !append.propertyUpdates().isEmpty() || !write.order().isEmpty();
      Refusal denial =
          hasUpdates
                  && append.entries().count() == 0
                  && write.condition().existence() != WriteCondition.Existence.ABSENT
              ? null
              : findLogDenial(write.requestId(), Operation.APPEND, write.name());
      if (denial != null || !hasUpdates) {
        return denial;
      }
    }
    return findLogDenial(write.requestId(), Operation.MANAGE, write.name());
  }

  private boolean isInheritable(WriteOperation.Fork fork) {
    LogProperties updates = fork.propertyUpdates();
    LogProperties expiry = updates.selectKeys(ForkProperties.EXPIRY_KEYS);
    return updates.selectKeys(ForkProperties.INHERITED_KEYS).addUpdates(expiry).equals(updates)
        && (expiry.isEmpty()
            || new ExpiryProofs(keys.get()).verifyProof(expiry, fork.expiryProof()));
  }

  private @Nullable Refusal findLogDenial(long requestId, Operation operation, LogName name) {
    return token.permits(operation, name)
        ? null
        : createRefusal(requestId, operation, "log=" + name);
  }

  private @Nullable Refusal findPrefixDenial(long requestId, String prefix) {
    return token.permitsPrefix(Operation.READ, prefix)
        ? null
        : createRefusal(requestId, Operation.READ, "prefix=\"" + prefix + "\"");
  }

  private @Nullable Refusal findAdministrationDenial(long requestId) {
    return token.permitsAdministration()
        ? null
        : createRefusal(requestId, Operation.ADMIN, "the cluster");
  }

  private Refusal createRefusal(long requestId, Operation operation, String target) {
    return new Refusal(
        requestId, RefusalCode.FORBIDDEN, 0, token.describeDenial(operation, target));
  }

  @Override
  public void onDrained() {
    node.onDrained();
  }

  @Override
  public void onClose(boolean refused, String reason) {
    node.onClose(refused, reason);
  }
}
