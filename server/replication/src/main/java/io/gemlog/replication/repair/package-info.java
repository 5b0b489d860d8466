/** The replacement of corrupt ranges of replicas and witness segments from other copies. */
package io.gemlog.replication.repair;
