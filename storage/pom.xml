<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.obligo</groupId>
    <artifactId>obligo</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>obligo-storage</artifactId>
  <description>The journal and the verdict log, on Apache Ratis, and the state store, on RocksDB.</description>

  <dependencies>
    <dependency>
      <groupId>dev.obligo</groupId>
      <artifactId>obligo-golden</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.obligo</groupId>
      <artifactId>obligo-verdicts</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.obligo</groupId>
      <artifactId>obligo-state</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
      <version>3.3.0</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
