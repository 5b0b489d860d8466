/**
 * The link of a server to the controllers: registration, the view of the cluster, and proposals.
 */
package io.gemlog.replication.control;
