<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.tallyhouse</groupId>
    <artifactId>tallyhouse</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>tallyhouse-backup</artifactId>
  <description>Backups of a serving cluster, and restores from them</description>

  <dependencies>
    <dependency>
      <groupId>io.tallyhouse</groupId>
      <artifactId>tallyhouse-catalog</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tallyhouse</groupId>
      <artifactId>tallyhouse-membership</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tallyhouse</groupId>
      <artifactId>tallyhouse-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.7-3</version>
    </dependency>
    <dependency>
      <groupId>io.tallyhouse</groupId>
      <artifactId>tallyhouse-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tallyhouse</groupId>
      <artifactId>tallyhouse-model</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallyhouse</groupId>
      <artifactId>tallyhouse-catalog</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallyhouse</groupId>
      <artifactId>tallyhouse-replication</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${maven.multiModuleProjectDirectory}/base/model/src/main/protobuf</importPath>
            <importPath>${maven.multiModuleProjectDirectory}/catalog/src/main/protobuf</importPath>
            <importPath>${maven.multiModuleProjectDirectory}/cluster/replication/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
