<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.gemlog</groupId>
    <artifactId>gemlog-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>gemlog-verification</artifactId>
  <description>Whole-cluster simulation and its invariants.</description>

  <properties>
    <!-- A simulation has one thread, and leaves some time to its JVM's compilers. -->
    <tests.forkCount>0.75C</tests.forkCount>
    <!-- Starts ClusterSimulationTest, the longest class, first. -->
    <surefire.runOrder>alphabetical</surefire.runOrder>
    <!-- CI raises it for the JVM of the seeds, whose collections each stop all cores. -->
    <simulation.minHeap>256m</simulation.minHeap>
    <simulation.skipTests>${skipTests}</simulation.skipTests>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-check</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The parallel seeds of ClusterSimulationTest need 3 GiB on 32 cores. With this ratio,
               the other JVMs collect more often instead of growing that far. Huge pages and
               compact headers save a sixth of the CPU time. Only Linux knows the former. -->
          <argLine>${tests.jvmOptions} -Xms${simulation.minHeap} -Xmx8g -XX:GCTimeRatio=6 -XX:+UseCompactObjectHeaders -XX:+IgnoreUnrecognizedVMOptions -XX:+UseTransparentHugePages</argLine>
          <skipTests>${simulation.skipTests}</skipTests>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
