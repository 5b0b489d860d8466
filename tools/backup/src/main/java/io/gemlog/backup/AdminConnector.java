package io.gemlog.backup;

import io.gemlog.client.admin.AdminClient;
import java.io.IOException;

/** Connects to the cluster's controllers. */
public interface AdminConnector {
  AdminClient connectAdmin() throws IOException;
}
