<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.obligo</groupId>
    <artifactId>obligo</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>obligo-model</artifactId>
  <description>The words that every other module shares: events, batches, topologies and verdicts.</description>

  <properties>
    <!-- Applications embed this module, and may run on Java 17. -->
    <maven.compiler.release>17</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>
</project>
