package io.gemlog.client;

import io.gemlog.protocol.Address;
import java.util.List;

/** The values of a {@link ClientBuilder}, which documents them. */
record ClientOptions(
    List<Address> bootstrapAddresses,
    String clusterId,
    String token,
    int maxPendingRequests,
    long maxPendingBytes,
    int maxResultBytes,
    int maxSubscriptions,
    int subscriptionBufferBytes) {}
