package io.gemlog.controller;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The servers that reach this leader only through their peers. They still follow the targets of
 * their shards, so placement must keep planning those. It is local to one term.
 */
final class RelayedContacts {
  private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Contact(Member sender, long receivedNanos) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final Map<Integer, Contact> contactsByServerId = new HashMap<>();

  RelayedContacts(EventLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
  }

  void recordContact(Member sender) {
    if (state.isReady(sender)) {
      contactsByServerId.put(sender.serverId(), new Contact(sender, loop.getNanoTime()));
    }
  }

  boolean isRunning(Member member) {
    Contact contact = contactsByServerId.get(member.serverId());
    return contact != null
        && contact.sender().equals(member)
        && loop.getNanoTime() - contact.receivedNanos() < CONTACT_TIMEOUT_NANOS;
  }
}
