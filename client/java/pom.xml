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

  <artifactId>gemlog-client</artifactId>
  <description>The Java client.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>io.gemlog</groupId>
      <artifactId>gemlog-simulation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <!-- An application's own Netty can have any version, so the published jar holds a renamed one. -->
    <profile>
      <id>publish</id>
      <dependencies>
        <!-- The renamed Netty cannot use an application's BoringSSL. -->
        <dependency>
          <groupId>io.netty</groupId>
          <artifactId>netty-tcnative-boringssl-static</artifactId>
          <scope>runtime</scope>
        </dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <version>3.6.2</version>
            <executions>
              <execution>
                <goals>
                  <goal>shade</goal>
                </goals>
                <configuration>
                  <artifactSet>
                    <includes>
                      <include>io.gemlog:gemlog-runtime</include>
                      <include>io.netty:*</include>
                    </includes>
                  </artifactSet>
                  <filters>
                    <filter>
                      <artifact>io.netty:*</artifact>
                      <includes>
                        <include>io/netty/**</include>
                        <include>META-INF/native/**</include>
                      </includes>
                    </filter>
                  </filters>
                  <relocations>
                    <relocation>
                      <pattern>io.netty</pattern>
                      <shadedPattern>io.gemlog.shaded.io.netty</shadedPattern>
                    </relocation>
                    <!-- Netty derives the name of its native library from that of its package. -->
                    <relocation>
                      <pattern>META-INF/native/libnetty</pattern>
                      <shadedPattern>META-INF/native/libio_gemlog_shaded_netty</shadedPattern>
                      <rawString>true</rawString>
                    </relocation>
                    <relocation>
                      <pattern>META-INF/native/netty</pattern>
                      <shadedPattern>META-INF/native/io_gemlog_shaded_netty</shadedPattern>
                      <rawString>true</rawString>
                    </relocation>
                  </relocations>
                  <promoteTransitiveDependencies>true</promoteTransitiveDependencies>
                  <dependencyReducedPomLocation>${project.build.directory}/published-pom.xml</dependencyReducedPomLocation>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
