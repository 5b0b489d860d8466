package io.gemlog.client;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.security.ClientTls;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The values of a {@link ClientBuilder}, which documents them. */
record ClientOptions(
    List<Address> bootstrapAddresses,
    String clusterId,
    boolean mayHaveForeignCursors,
    @Nullable ClientTls tls,
    @Nullable Supplier<String> tokenSupplier,
    int maxPendingRequests,
    long maxPendingBytes,
    int maxResultBytes,
    int maxSubscriptions,
    int subscriptionBufferBytes,
    boolean chainConditionalWrites,
    boolean ordersMultiStepCalls,
    boolean isGateway,
    boolean shedsLoad) {}
