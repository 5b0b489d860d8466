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

  <artifactId>gemlog-simulation</artifactId>
  <description>Seeded implementations of the event loop, network and disk.</description>

  <dependencies>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-runtime</artifactId>
    </dependency>
  </dependencies>
</project>
