package io.gemlog.bench.host;

import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The files of a local cluster's servers, which may create and delete some at any time. */
public record DataFiles(LocalCluster cluster) {
  /** Returns the mean size of a server's files. */
  public long getMibPerServer() {
    long sizeBytes = listFiles().stream().mapToLong(File::length).sum();
    return (sizeBytes >> 20) / cluster.getNodes(Role.SERVER).size();
  }

  /** Returns the mean number of a server's sorted runs. */
  public long countRunsPerServer() {
    long runCount = listFiles().stream().filter(file -> file.getName().startsWith("run-")).count();
    return runCount / cluster.getNodes(Role.SERVER).size();
  }

  /** Removes the files from the page cache. It needs GNU dd, and no privilege. */
  public void evictPageCache() throws IOException, InterruptedException {
    for (File file : listFiles()) {
      Process process =
          new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0")
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      if (process.waitFor() != 0 && file.exists()) {
        throw new IOException("dd iflag=nocache failed for file=" + file + "; it needs GNU dd");
      }
    }
  }

  private List<File> listFiles() {
    return cluster.getNodes(Role.SERVER).stream()
        .map(LocalNode::getDataDirectory)
        .map(directory -> directory.toFile().listFiles())
        .flatMap(Stream::ofNullable)
        .flatMap(Arrays::stream)
        .toList();
  }
}
