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

  <artifactId>gemlog-check</artifactId>
  <description>Black-box check of the documented promises, on real processes under faults.</description>

  <dependencies>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http2</artifactId>
    </dependency>
  </dependencies>
</project>
