<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>gavel-rehearsal</artifactId>
  <description>Workloads, local clusters, faults, dishonest validators and the record checker</description>

  <properties>
    <!-- It looks only at files that it has made itself. -->
    <forbiddenapis.skip>true</forbiddenapis.skip>
    <!-- Two on 32 cores, since each day's validators take the machine for their own, and the days are short. -->
    <forks>0.0625C</forks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>gavel-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>gavel-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
