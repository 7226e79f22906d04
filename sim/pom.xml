<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>gavel-sim</artifactId>
  <description>The simulator, and the checks of its invariants</description>

  <dependencies>
    <!-- For its dishonest validators, which lie in the same ways on real processes. -->
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>gavel-rehearsal</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer</artifactId>
      <version>0.30.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
