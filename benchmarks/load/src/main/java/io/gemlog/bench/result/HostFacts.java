package io.gemlog.bench.result;

import org.jspecify.annotations.Nullable;

/**
 * The conditions of a run, as seen from the generator's machine.
 *
 * @param pinnedServerCores the cores reserved for a temporary cluster's servers, or 0
 * @param syncMillis the median of a 4 KiB write and sync; null if the servers' disk is unknown
 * @param fileSystem the type of that disk's file system, or null
 * @param roundTripMillis the median TCP round trip
 */
public record HostFacts(
    int machineCores,
    int pinnedServerCores,
    @Nullable Double syncMillis,
    @Nullable String fileSystem,
    double roundTripMillis) {}
