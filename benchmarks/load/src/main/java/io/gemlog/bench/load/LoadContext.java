package io.gemlog.bench.load;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.bench.check.Checker;
import io.gemlog.bench.driver.Driver;
import io.gemlog.bench.driver.FullDriver;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.workload.Workload;

/** What all threads of a generator share. */
record LoadContext(Workload workload, Driver driver, Checker checker, Metrics metrics) {
  FullDriver getFullDriver() {
    return (FullDriver) driver;
  }

  LoadContext {
    checkArgument(
        driver instanceof FullDriver || workload.isAppendOnly(),
        "workload=%s needs more than the plain appends that this system's driver supports",
        workload.name());
  }

  int getClientCount() {
    return workload.generator().clients();
  }
}
