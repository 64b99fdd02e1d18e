<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.obligo</groupId>
    <artifactId>obligo</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>obligo-engine</artifactId>
  <description>The monitors of nodes and hubs. No I/O, threads or clocks.</description>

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
      <artifactId>obligo-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.obligo</groupId>
      <artifactId>obligo-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.obligo</groupId>
      <artifactId>obligo-migration</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.obligo</groupId>
      <artifactId>obligo-state</artifactId>
    </dependency>
  </dependencies>
</project>
