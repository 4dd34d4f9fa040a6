<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.tallyhouse</groupId>
    <artifactId>tallyhouse-engines</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>tallyhouse-engines-trino</artifactId>
  <description>Stock Trino and its Iceberg plugin, unpacked under target/</description>
  <packaging>pom</packaging>

  <properties>
    <trino.version>476</trino.version>
  </properties>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>server</id>
            <phase>package</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}</outputDirectory>
              <artifactItems>
                <artifactItem>
                  <groupId>io.trino</groupId>
                  <artifactId>trino-server-core</artifactId>
                  <version>${trino.version}</version>
                  <type>tar.gz</type>
                </artifactItem>
                <artifactItem>
                  <groupId>io.trino</groupId>
                  <artifactId>trino-iceberg</artifactId>
                  <version>${trino.version}</version>
                  <type>zip</type>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
