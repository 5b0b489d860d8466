<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.gemlog</groupId>
    <artifactId>gemlog-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>gemlog-cli</artifactId>
  <description>The gemlog command and the local cluster.</description>

  <dependencies>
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
      <artifactId>gemlog-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Collects this jar and its dependencies in target/lib, the launch script's class path. -->
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <configuration>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
        </configuration>
        <executions>
          <execution>
            <id>lib</id>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <finalName>lib</finalName>
              <descriptors>
                <descriptor>src/assembly/lib.xml</descriptor>
              </descriptors>
            </configuration>
          </execution>
          <execution>
            <id>distribution</id>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <skipAssembly>${distribution.skip}</skipAssembly>
              <finalName>gemlog-${project.version}</finalName>
              <outputDirectory>${project.basedir}/../target</outputDirectory>
              <tarLongFileMode>posix</tarLongFileMode>
              <descriptors>
                <descriptor>src/assembly/distribution.xml</descriptor>
              </descriptors>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
